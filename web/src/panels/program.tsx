import type { ComponentChildren } from "preact";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { CommandButton } from "../components/form";
import { NameList } from "../components/name_list";
import { PastTime } from "../components/past_time";
import { formatCount, formatIdentifier, formatNames, formatNumber } from "../format";

const severities = {
  running: "advisory",
  stopped: "warning",
  completed: false,
  aborted: false,
} as const;

/** The progress of the newest restore or manual shed. Abort needs no confirmation. */
export function ProgramProgress({
  name,
  program,
  children,
}: {
  name: string;
  program?: Schemas["SwitchingProgram"] | null;
  children?: ComponentChildren;
}) {
  if (!program) return null;
  return (
    <div class="program" role="group" aria-label="Progress">
      <p>
        <Badge severity={severities[program.status]}>
          {name} {program.status}
          {program.stop_reason && `: ${formatIdentifier(program.stop_reason)}`}
        </Badge>{" "}
        <span class="muted">
          – started by {program.operator} at <PastTime timeS={program.started_s} />
        </span>
      </p>
      <p>
        Switched {formatCount(program.switched_count, "feeder")},{" "}
        {formatNumber(program.switched_mw, 1, "MW")}
        {program.requested_mw !== null && ` of ${formatNumber(program.requested_mw, 1, "MW")}`}.
        {program.status === "running" &&
          program.step_feeders.length > 0 &&
          ` Current step: ${formatNames(program.step_feeders)}.`}
      </p>
      {program.waiting && (
        <div>
          <Badge severity="advisory">{program.waiting.message}</Badge>
          <NameList names={program.waiting.feeders} />
        </div>
      )}
      {children}
      {program.failed_feeders.length > 0 && (
        <p>
          <Badge severity="warning">Did not operate</Badge> {program.failed_feeders.join(", ")}
        </p>
      )}
      {program.status === "running" && (
        <CommandButton label="Abort" command={{ path: "/abort", title: "Abort" }} />
      )}
    </div>
  );
}
