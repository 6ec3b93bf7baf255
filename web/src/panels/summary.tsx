import type { Grid } from "../api/types";
import type { Severity } from "../components/badge";
import { formatCount, formatNumber } from "../format";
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
  frequencyHz: number | null,
  grid: Grid,
): Pick<TileProps, "detail" | "severity"> {
  if (frequencyHz === null) return { detail: "No measurement", severity: "warning" };
  if (frequencyHz <= grid.minimum_hz || frequencyHz >= grid.maximum_hz)
    return { detail: "Outside the limits", severity: "critical" };
  if (frequencyHz < grid.steady_minimum_hz || frequencyHz > grid.steady_maximum_hz)
    return { detail: "Outside the steady band", severity: "warning" };
  return { detail: "In the steady band" };
}

export function Summary() {
  const { grid } = useSession();
  const timedStatus = useStatus();
  const timeS = getGridTime(timedStatus, useClock());
  const { status } = timedStatus;
  const { fleet, table } = status;
  const activity =
    (status.is_restoring ? ", restoring" : "") + (status.is_shedding ? ", shedding" : "");
  const leader = status.leader === null ? "No leader" : `Leader ${status.leader}`;
  return (
    <div class="summary">
      <Tile
        label="Frequency"
        value={formatNumber(status.frequency_hz, 3, "Hz")}
        {...classifyFrequency(status.frequency_hz, grid)}
      />
      <Tile
        label={`Load shed${activity}`}
        value={formatNumber(fleet.shed_mw, 1, "MW")}
        detail={`${formatCount(fleet.open_count, "feeder")}, ${formatCount(fleet.shed_customer_count, "customer")}`}
        severity={fleet.open_count > 0 && "critical"}
      />
      <Tile
        label="Relays armed"
        value={`${formatCount(fleet.armed_count)} of ${formatCount(fleet.feeder_count)}`}
        detail={`${formatCount(fleet.feeder_count - fleet.reporting_count)} unreachable`}
        severity={fleet.armed_count < fleet.feeder_count && "warning"}
      />
      <Tile
        label="Shed table"
        value={table ? formatNumber(timeS - table.measured_s, 1, "s old") : "None"}
        detail={`Version ${formatNumber(table?.version, 0)}`}
        severity={isTableOverdue(status) && "critical"}
      />
      <Tile
        label="Event log"
        value={status.is_log_complete ? "Complete" : "Unconfirmed"}
        detail={`${formatCount(fleet.unknown_count, "breaker")} unknown`}
        severity={(!status.is_log_complete || fleet.unknown_count > 0) && "warning"}
      />
      <Tile
        label="Alarms"
        value={formatCount(status.alarm_count)}
        detail={`${status.unacknowledged_alarm_count} unacknowledged`}
        severity={status.unacknowledged_alarm_count > 0 && "warning"}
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
