import { Badge } from "../components/badge";
import { formatCount, formatDuration, formatError, formatNumber, formatTimeOfDay } from "../format";
import { useClock } from "../polling";
import { useStatus } from "../session";
import { getGridTime, MAX_VIEW_AGE_S } from "../time";
import { BROWSER_TIME_ZONE, TIME_ZONE, toggleTimeZone, ZONE_LABEL } from "../time_zone";

function useViewAge() {
  const timedStatus = useStatus();
  const nowMs = useClock();
  const ageS = timedStatus.viewMs === undefined ? undefined : (nowMs - timedStatus.viewMs) / 1000;
  return {
    ageS,
    isStale: ageS === undefined || ageS > MAX_VIEW_AGE_S,
    timeS: getGridTime(timedStatus, nowMs),
  };
}

export function DataAge() {
  const { ageS, isStale, timeS } = useViewAge();
  const { fleet } = useStatus().status;
  const clock = `${formatTimeOfDay(timeS)} ${ZONE_LABEL}`;
  const unknownAge =
    fleet.last_read_s === null ? "" : ` for ${formatDuration(timeS - fleet.last_read_s)}`;
  return (
    <>
      {fleet.unknown_count < fleet.feeder_count && (
        <Badge severity={isStale && "critical"}>Data age {formatNumber(ageS, 1, "s")}</Badge>
      )}
      {fleet.unknown_count > 0 && (
        <Badge severity={fleet.unknown_count < fleet.feeder_count ? "warning" : "critical"}>
          {formatCount(fleet.unknown_count, "breaker")} unread{unknownAge}
        </Badge>
      )}
      {BROWSER_TIME_ZONE === "UTC" ? (
        <span class="muted">{clock}</span>
      ) : (
        <button
          class="link muted"
          aria-label="Time zone"
          title={`${TIME_ZONE}. Click to switch between local time and UTC.`}
          onClick={toggleTimeZone}
        >
          {clock}
        </button>
      )}
    </>
  );
}

/** `error` is that of the last status request. */
export function StaleBanner({ error }: { error: unknown }) {
  if (!useViewAge().isStale) return null;
  return (
    <div class="stale-banner" role="alert">
      STALE: this view may not show the present state of the grid.{" "}
      {error ? formatError(error) : "No coordinator has delivered current readings."}
    </div>
  );
}
