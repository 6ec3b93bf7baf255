import { useEffect, useRef, useState } from "preact/hooks";
import { type ApiClient, RequestError } from "./api/client";
import type { Schemas } from "./api/types";
import { NameList } from "./components/name_list";
import { PastTime } from "./components/past_time";
import { formatError } from "./format";
import { type PendingCommand, removePendingCommand } from "./pending_commands";
import { useResource } from "./polling";
import { useSession } from "./session";

const ACCEPTED_NOTICE_DURATION_MS = 8_000;
const AUDIT_PERIOD_MS = 2_000;

export interface SentCommand extends PendingCommand {
  onAccepted?: () => void;
  onOutcome?: () => void;
  /** Differs between submissions that share a `requestId`, so that each is sent. */
  noticeId?: string;
  /** An earlier page sent it. It is sent again only on Retry. */
  isRestored?: boolean;
  /** An earlier submission had the same `requestId`. */
  isRepeated?: boolean;
}

interface Outcome {
  state: "Accepted" | "Refused" | "Awaiting approval" | "Outcome unknown";
  message: string;
  feeders?: string[];
}

function makeUnknownOutcome(cause: string): Outcome {
  return {
    state: "Outcome unknown",
    message: `${cause} The command may have taken effect. Retry never applies it twice.`,
  };
}

function decodeOutcome({ accepted, reason, message, feeders }: Schemas["CommandOutcome"]): Outcome {
  if (reason === "awaiting_approval") return { state: "Awaiting approval", message, feeders };
  return { state: accepted ? "Accepted" : "Refused", message, feeders };
}

async function executeCommand(
  client: ApiClient,
  { path, body, requestId, issuedS }: PendingCommand,
  isRepeated: boolean,
): Promise<Outcome> {
  try {
    return decodeOutcome(
      await client.sendCommand(
        path,
        { ...body, request_id: requestId, issued_s: issuedS },
        isRepeated,
      ),
    );
  } catch (error) {
    // After status 401, an earlier attempt may have been accepted before the token was revoked.
    return error instanceof RequestError && error.status !== 401
      ? { state: "Refused", message: error.message }
      : makeUnknownOutcome(formatError(error));
  }
}

/** Polls the audit trail for the outcome of `requestId`. */
function AuditLookup({
  requestId,
  onFound,
}: {
  requestId: string;
  onFound: (outcome: Outcome) => void;
}) {
  const poll = useResource<Schemas["AuditPage"]>(
    "/audit",
    { request_id: requestId },
    AUDIT_PERIOD_MS,
  );
  const entry = poll.data?.items[0];
  useEffect(() => entry && onFound(decodeOutcome(entry)), [entry, onFound]);
  return null;
}

/** Sends `command` when it is mounted, and again on Retry. */
export function CommandNotice({
  command,
  onDismiss,
}: {
  command: SentCommand;
  onDismiss: (command: SentCommand) => void;
}) {
  const { client, account } = useSession();
  const [outcome, setOutcome] = useState(
    command.isRestored
      ? makeUnknownOutcome("No answer arrived before this page loaded.")
      : undefined,
  );
  const isRepeated = useRef(command.isRepeated ?? false);
  useEffect(() => {
    if (!outcome) return void executeCommand(client, command, isRepeated.current).then(setOutcome);
    isRepeated.current = true;
    command.onOutcome?.();
    if (outcome.state !== "Outcome unknown") removePendingCommand(account, command);
    if (outcome.state === "Accepted" || outcome.state === "Awaiting approval")
      command.onAccepted?.();
    if (outcome.state !== "Accepted") return;
    const timer = setTimeout(() => onDismiss(command), ACCEPTED_NOTICE_DURATION_MS);
    return () => clearTimeout(timer);
  }, [client, account, command, outcome, onDismiss]);

  if (!outcome) return <div class="notice">Sending: {command.title}</div>;
  return (
    <div class={outcome.state === "Accepted" ? "notice accepted" : "notice warning"}>
      <strong>
        {outcome.state}: {command.title}
      </strong>
      <p>{outcome.message}</p>
      <NameList names={outcome.feeders ?? []} />
      <div class="controls">
        {outcome.state === "Outcome unknown" && (
          <>
            <AuditLookup requestId={command.requestId} onFound={setOutcome} />
            <button onClick={() => setOutcome(undefined)}>Retry</button>
          </>
        )}
        <button onClick={() => onDismiss(command)}>Dismiss</button>
        {command.issuedS !== undefined && (
          <small>
            Sent <PastTime timeS={command.issuedS} />
          </small>
        )}
      </div>
    </div>
  );
}
