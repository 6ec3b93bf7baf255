// A command is stored from before it is sent until its outcome is known, so that a reload or a
// closed tab cannot hide it. Each has its own key, because tabs share the storage.

export interface PendingCommand {
  path: string;
  body?: object;
  title: string;
  requestId: string;
  issuedS?: number;
}

const getPrefix = (account: string) => `command/${encodeURIComponent(account)}/`;

export function savePendingCommand(account: string, command: PendingCommand) {
  localStorage.setItem(getPrefix(account) + command.requestId, JSON.stringify(command));
}

export function removePendingCommand(account: string, { requestId }: PendingCommand) {
  localStorage.removeItem(getPrefix(account) + requestId);
}

/** Returns the newest first. */
export function loadPendingCommands(account: string) {
  return Object.entries<string>(localStorage)
    .filter(([key]) => key.startsWith(getPrefix(account)))
    .map(([, text]) => JSON.parse(text) as PendingCommand)
    .sort((left, right) => (right.issuedS ?? 0) - (left.issuedS ?? 0));
}
