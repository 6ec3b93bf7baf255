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
import { MAX_NOTE_BYTES } from "./form_values";
import { useRequiredContext, useSession } from "./session";

export interface Command {
  path: string;
  body?: object;
  title: string;
  /** If present, the operator must confirm this first, and complete its required fields. */
  confirmation?: ComponentChildren;
  /** Also called when the change has become a proposal. */
  onAccepted?: () => void;
  /** Called when sending ends, whatever the outcome. */
  onOutcome?: () => void;
  /** The pending command that it repeated when its confirmation dialog opened. */
  repeatedCommand?: PendingCommand;
}

const NOTED_PATHS = /^\/(settings|shadow|proposals)/;

const CommandContext = createContext<((command: Command) => void) | undefined>(undefined);

/** Returns a function that confirms a command, sends it and shows its outcome. */
export const useSubmitCommand = () => useRequiredContext(CommandContext);

function ConfirmationDialog({
  command,
  onClose,
}: {
  command: Command;
  onClose: (isConfirmed: boolean, note?: string) => void;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  const { role } = useSession();
  const noteInput = useRef<HTMLInputElement>(null);
  useLayoutEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog
      ref={dialog}
      aria-label={command.title}
      onClose={(event) =>
        onClose(event.currentTarget.returnValue === "confirm", noteInput.current?.value.trim())
      }
    >
      <form method="dialog">
        <h2>{command.title}</h2>
        {command.confirmation}
        {NOTED_PATHS.test(command.path) && (
          <label class="field">
            Reason, for the audit trail
            <input
              ref={noteInput}
              autocomplete="off"
              maxLength={MAX_NOTE_BYTES}
              required={role === "engineer"}
            />
          </label>
        )}
        <div class="controls">
          {/* Enter in a field activates the first submit button. */}
          <button autofocus type="button" onClick={() => dialog.current?.close()}>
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

  function closeDialog(isConfirmed: boolean, note?: string) {
    if (isConfirmed && unconfirmed) {
      const body = note ? { ...unconfirmed.body, note } : unconfirmed.body;
      submitCommand({ ...unconfirmed, body, confirmation: undefined });
    }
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
