import type { Grid, Status } from "../api/types";
import type { Severity } from "../components/badge";
import { formatCount, formatNumber, formatTimeOfDay } from "../format";
import { useClock } from "../polling";
import { useSession, useStatus } from "../session";
import { getGridTime, isTableOverdue } from "../time";

interface TileProps {
  label: string;
  value: string;
  detail: string;
  severity?: Severity | false;
}

function Tile({ label, value, detail, severity }: TileProps) {
  return (
    <div class={`tile ${severity || ""}`} role="group" aria-label={label}>
      <span>{label}</span>
      <strong>{value}</strong>
      <span>{detail}</span>
    </div>
  );
}

function classifyFrequency(
  { frequency_hz: frequencyHz, frequency_state }: Status,
  grid: Grid,
): Pick<TileProps, "detail" | "severity"> {
  if (frequency_state === "no_voltage")
    return { detail: "No voltage: blackout", severity: "critical" };
  if (frequency_state === "wrong_nominal")
    return { detail: "Wrong nominal setting", severity: "critical" };
  if (frequencyHz === null) return { detail: "No measurement", severity: "warning" };
  if (frequencyHz <= grid.minimum_hz || frequencyHz >= grid.maximum_hz)
    return { detail: "Outside the limits", severity: "critical" };
  if (frequencyHz < grid.steady_minimum_hz || frequencyHz > grid.steady_maximum_hz)
    return { detail: "Outside the steady band", severity: "warning" };
  return { detail: "In the steady band" };
}

/** An unknown breaker counts in its last known position, which may have changed since. */
function ShedTile({ status: { fleet, is_restoring, is_shedding } }: { status: Status }) {
  const openCount = fleet.open_count + fleet.last_known_open_count;
  const isUncertain = fleet.unknown_count > 0;
  if (fleet.dead_count > 0)
    return (
      <Tile
        label={`Load shed or dead${is_restoring ? ", restoring" : ""}`}
        value={`about ${formatNumber(fleet.shed_mw + fleet.dead_mw, 1, "MW")}`}
        detail={`${formatCount(fleet.dark_customer_count, "customer")} without supply`}
        severity="critical"
      />
    );
  return (
    <Tile
      label={`Load shed${is_restoring ? ", restoring" : ""}${is_shedding ? ", shedding" : ""}`}
      value={
        (fleet.estimated_shed_count > 0 ? "about " : "") +
        formatNumber(fleet.shed_mw, 1, isUncertain ? "MW last known" : "MW")
      }
      detail={`${formatCount(openCount, "feeder")}, ${formatCount(fleet.shed_customer_count, "customer")}`}
      severity={openCount > 0 ? "critical" : isUncertain && "warning"}
    />
  );
}

/** Undervoltage blocks every relay, even one that holds a fresh table. */
function ArmedTile({ status: { fleet, frequency_state } }: { status: Status }) {
  const isBlackout = frequency_state === "no_voltage";
  const armedCount = isBlackout ? 0 : fleet.armed_count - fleet.shadowed_count;
  const detail =
    `${formatCount(fleet.feeder_count - fleet.reporting_count)} unreachable` +
    (fleet.shadowed_count > 0 ? `, ${formatCount(fleet.shadowed_count)} shadowed` : "");
  return (
    <Tile
      label="Relays armed"
      value={`${formatCount(armedCount)} of ${formatCount(fleet.feeder_count)}`}
      detail={isBlackout ? "Blocked: no voltage" : detail}
      severity={(isBlackout || fleet.armed_count < fleet.feeder_count) && "warning"}
    />
  );
}

/** An unknown breaker may have opened since it was read, even if restore is permitted. */
function LogTile({ status: { fleet, is_log_complete } }: { status: Status }) {
  const isComplete = is_log_complete && fleet.unknown_count === 0;
  return (
    <Tile
      label="Event log"
      value={isComplete ? "Complete" : "Unconfirmed"}
      detail={
        is_log_complete && fleet.last_known_s !== null
          ? `Confirmed to ${formatTimeOfDay(fleet.last_known_s)}`
          : `${formatCount(fleet.unknown_count, "breaker")} unknown`
      }
      severity={!isComplete && "warning"}
    />
  );
}

export function ShadowBanner() {
  const { fleet, table } = useStatus().status;
  if (!table || (table.shadowed_mw <= 0 && fleet.shadowed_count === 0)) return null;
  return (
    <a class="shadow-banner advisory" href="#shadow">
      Shadow mode: {formatNumber(table.shadowed_mw, 1, "MW")} of{" "}
      {formatNumber(table.shadowed_mw + table.sheddable_mw, 1, "MW")} will not be shed.
    </a>
  );
}

export function Summary() {
  const { grid } = useSession();
  const timedStatus = useStatus();
  const timeS = getGridTime(timedStatus, useClock());
  const { status } = timedStatus;
  const { table } = status;
  const unacknowledgedCount = status.unacknowledged_alarm_count + status.cleared_alarm_count;
  const leader = status.leader === null ? "No leader" : `Leader ${status.leader}`;
  return (
    <div class="summary">
      <Tile
        label={status.island_count > 1 ? "Frequency, main island" : "Frequency"}
        value={formatNumber(status.frequency_hz, 3, "Hz")}
        {...classifyFrequency(status, grid)}
      />
      <ShedTile status={status} />
      <ArmedTile status={status} />
      <Tile
        label="Shed table"
        value={table ? formatNumber(timeS - table.measured_s, 1, "s old") : "None"}
        detail={`Version ${formatNumber(table?.version, 0)}`}
        severity={isTableOverdue(status) && "critical"}
      />
      <LogTile status={status} />
      <Tile
        label="Alarms"
        value={`${formatCount(status.alarm_count)} active`}
        detail={`${unacknowledgedCount} unacknowledged`}
        severity={unacknowledgedCount > 0 && "warning"}
      />
      <Tile
        label="Connected to"
        value={`Coordinator ${status.coordinator}`}
        detail={status.is_synchronized ? leader : "Store not synchronized"}
        severity={(status.leader === null || !status.is_synchronized) && "warning"}
      />
    </div>
  );
}
