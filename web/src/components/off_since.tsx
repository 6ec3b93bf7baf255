import { formatDuration, formatTime, formatTimeOfDay } from "../format";
import { useClock } from "../polling";
import { useSession } from "../session";
import { Badge } from "./badge";

/** When an open feeder opened. `timeS` is null if the log lacks that time. */
export function OffSince({ timeS }: { timeS: number | null }) {
  useClock(1_000);
  const nowS = useSession().client.getSampleTime();
  if (timeS === null) return <Badge severity="warning">missing</Badge>;
  return (
    <time title={formatTime(timeS)}>
      {formatTimeOfDay(timeS)} ({formatDuration((nowS ?? timeS) - timeS)})
    </time>
  );
}
