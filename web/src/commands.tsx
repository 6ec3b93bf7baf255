import { type ComponentChildren, createContext } from "preact";
import { useCallback, useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { type ApiClient, RequestError } from "./api/client";
import { NameList } from "./components/name_list";
import { formatError } from "./format";
import { useRequiredContext, useSession } from "./session";

const ACCEPTED_NOTICE_DURATION_MS = 8_000;

export interface Command {
  path: string;
  body?: object;
  title: string;
  /** If present, the operator must confirm this text first. */
  confirmation?: string;
  onAccepted?: () => void;
}

type IdentifiedCommand = Command & { requestId: string };

interface Outcome {
  state: "Accepted" | "Refused" | "Outcome unknown";
  message: string;
  feeders?: string[];
}

const CommandContext = createContext<((command: Command) => void) | undefined>(undefined);

/** Returns a function that confirms a command, sends it and shows its outcome. */
export const useSubmitCommand = () => useRequiredContext(CommandContext);

async function executeCommand(
  client: ApiClient,
  operator: string,
  { path, body, requestId }: IdentifiedCommand,
  issuedS: number | undefined,
): Promise<Outcome> {
  try {
    const { accepted, message, feeders } = await client.sendCommand(path, {
      ...body,
      operator,
      request_id: requestId,
      issued_s: issuedS,
    });
    return { state: accepted ? "Accepted" : "Refused", message, feeders };
  } catch (error) {
    if (error instanceof RequestError) return { state: "Refused", message: error.message };
    return {
      state: "Outcome unknown",
      message: `${formatError(error)} The command may have taken effect. Retry never applies it twice.`,
    };
  }
}

/** Sends `command` when it is mounted, and again on Retry. */
function CommandNotice({
  command,
  onDismiss,
}: {
  command: IdentifiedCommand;
  onDismiss: (command: IdentifiedCommand) => void;
}) {
  const { client, operator } = useSession();
  const [outcome, setOutcome] = useState<Outcome>();
  const [issuedS] = useState(() => client.getIssueTime());
  useEffect(() => {
    if (!outcome) void executeCommand(client, operator, command, issuedS).then(setOutcome);
    if (outcome?.state !== "Accepted") return;
    command.onAccepted?.();
    const timer = setTimeout(() => onDismiss(command), ACCEPTED_NOTICE_DURATION_MS);
    return () => clearTimeout(timer);
  }, [client, operator, command, issuedS, outcome, onDismiss]);

  if (!outcome) return <div class="notice">Sending: {command.title}</div>;
  return (
    <div class={outcome.state === "Accepted" ? "notice" : "notice warning"}>
      <strong>
        {outcome.state}: {command.title}
      </strong>
      <p>{outcome.message}</p>
      <NameList names={outcome.feeders ?? []} />
      <div class="controls">
        {outcome.state === "Outcome unknown" && (
          <button onClick={() => setOutcome(undefined)}>Retry</button>
        )}
        <button onClick={() => onDismiss(command)}>Dismiss</button>
      </div>
    </div>
  );
}

function ConfirmationDialog({
  command,
  onClose,
}: {
  command: Command;
  onClose: (isConfirmed: boolean) => void;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog
      ref={dialog}
      aria-label={command.title}
      onClose={(event) => onClose(event.currentTarget.returnValue === "confirm")}
    >
      <h2>{command.title}</h2>
      <p>{command.confirmation}</p>
      <form method="dialog" class="controls">
        <button autofocus>Cancel</button>
        <button value="confirm" class="primary">
          Confirm
        </button>
      </form>
    </dialog>
  );
}

export function CommandProvider({ children }: { children: ComponentChildren }) {
  const [unconfirmed, setUnconfirmed] = useState<Command>();
  const [commands, setCommands] = useState<IdentifiedCommand[]>([]);
  const submitCommand = useCallback((command: Command) => {
    if (command.confirmation) setUnconfirmed(command);
    else setCommands((previous) => [{ ...command, requestId: crypto.randomUUID() }, ...previous]);
  }, []);
  const dismissCommand = useCallback(
    (command: IdentifiedCommand) =>
      setCommands((previous) => previous.filter((other) => other !== command)),
    [],
  );

  function closeDialog(isConfirmed: boolean) {
    if (isConfirmed && unconfirmed) submitCommand({ ...unconfirmed, confirmation: undefined });
    setUnconfirmed(undefined);
  }

  return (
    <CommandContext.Provider value={submitCommand}>
      {children}
      {unconfirmed && <ConfirmationDialog command={unconfirmed} onClose={closeDialog} />}
      <div class="notices" role="log">
        {commands.map((command) => (
          <CommandNotice key={command.requestId} command={command} onDismiss={dismissCommand} />
        ))}
      </div>
    </CommandContext.Provider>
  );
}
