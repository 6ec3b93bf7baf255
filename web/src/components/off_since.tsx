import { formatDuration, formatTime, formatTimeOfDay } from "../format";
import { useClock } from "../polling";
import { useSession } from "../session";
import { HOUR_S } from "../time";
import { Badge } from "./badge";

const DAY_S = 24 * HOUR_S;

/** When an open feeder opened: a time of day, or a date after 24 h. `timeS` is null if the log lacks that time. */
export function OffSince({ timeS }: { timeS: number | null }) {
  useClock(1_000);
  const nowS = useSession().client.getSampleTime();
  if (timeS === null) return <Badge severity="warning">missing</Badge>;
  const durationS = (nowS ?? timeS) - timeS;
  return (
    <time title={`${formatTime(timeS)}, for ${formatDuration(durationS)}`}>
      {durationS < DAY_S ? formatTimeOfDay(timeS) : formatTime(timeS).slice(5, 10)}
    </time>
  );
}
