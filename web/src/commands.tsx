import { type ComponentChildren, createContext } from "preact";
import { useCallback, useLayoutEffect, useRef, useState } from "preact/hooks";
import { CommandNotice, type SentCommand } from "./command_notice";
import {
  findRepeatedCommand,
  loadPendingCommands,
  type PendingCommand,
  removePendingCommand,
  savePendingCommand,
} from "./pending_commands";
import { useRequiredContext, useSession } from "./session";

export interface Command {
  path: string;
  body?: object;
  title: string;
  /** If present, the operator must confirm this first, and complete its required fields. */
  confirmation?: ComponentChildren;
  onAccepted?: () => void;
  /** Called when sending ends, whatever the outcome. */
  onOutcome?: () => void;
  /** The pending command that it repeated when its confirmation dialog opened. */
  repeatedCommand?: PendingCommand;
}

const CommandContext = createContext<((command: Command) => void) | undefined>(undefined);

/** Returns a function that confirms a command, sends it and shows its outcome. */
export const useSubmitCommand = () => useRequiredContext(CommandContext);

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
      <form method="dialog">
        <h2>{command.title}</h2>
        {command.confirmation}
        <div class="controls">
          <button autofocus formNoValidate>
            Cancel
          </button>
          <button value="confirm" class="primary">
            Confirm
          </button>
        </div>
      </form>
    </dialog>
  );
}

export function CommandProvider({ children }: { children: ComponentChildren }) {
  const [unconfirmed, setUnconfirmed] = useState<Command>();
  const { client, account } = useSession();
  const [commands, setCommands] = useState<SentCommand[]>(() =>
    loadPendingCommands(account).map((command) => ({ ...command, isRestored: true })),
  );
  const submitCommand = useCallback(
    (command: Command) => {
      // The first command's outcome can arrive while the dialog is open.
      const repeatedCommand =
        command.repeatedCommand ?? findRepeatedCommand(account, command, commands);
      if (command.confirmation)
        return setUnconfirmed((displayed) => displayed ?? { ...command, repeatedCommand });
      const noticeId = crypto.randomUUID();
      const { body, requestId, issuedS } = repeatedCommand ?? {
        body: command.body,
        requestId: noticeId,
        issuedS: client.getIssueTime(command.path),
      };
      const isRepeated = requestId !== noticeId;
      const sent = { ...command, body, requestId, issuedS, noticeId, isRepeated };
      setCommands((previous) => [
        sent,
        ...previous.filter((other) => other.requestId !== requestId),
      ]);
      savePendingCommand(account, sent);
    },
    [client, account, commands],
  );
  const dismissCommand = useCallback(
    (command: SentCommand) => {
      removePendingCommand(account, command);
      setCommands((previous) => previous.filter((other) => other !== command));
    },
    [account],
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
          <CommandNotice
            key={command.noticeId ?? command.requestId}
            command={command}
            onDismiss={dismissCommand}
          />
        ))}
      </div>
    </CommandContext.Provider>
  );
}
