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

/** The commands at these paths have a further effect each time that they are accepted. */
const CUMULATIVE_PATHS = ["/shed", "/restore", "/settings", "/rotating-outage"];

/**
 * Returns the pending command that `command` repeats, if a second acceptance would act again.
 * Only one of `displayed` counts: another tab's may have completed long ago, unseen by the operator.
 */
export function findRepeatedCommand(
  account: string,
  command: Pick<PendingCommand, "path" | "body">,
  displayed: PendingCommand[],
) {
  // The feeders of a preview and the present plan change once the first command has acted.
  const encodeCommand = ({ path, body }: typeof command) =>
    JSON.stringify([
      path,
      { ...body, previewed_feeders: undefined, plan_id: undefined, note: undefined },
    ]);
  if (!CUMULATIVE_PATHS.includes(command.path)) return undefined;
  return loadPendingCommands(account).find(
    (pending) =>
      displayed.some(({ requestId }) => requestId === pending.requestId) &&
      encodeCommand(pending) === encodeCommand(command),
  );
}

/** Returns the newest first. */
export function loadPendingCommands(account: string) {
  return Object.entries<string>(localStorage)
    .filter(([key]) => key.startsWith(getPrefix(account)))
    .map(([, text]) => JSON.parse(text) as PendingCommand)
    .sort((left, right) => (right.issuedS ?? 0) - (left.issuedS ?? 0));
}
