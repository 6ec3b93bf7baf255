import { formatDuration, formatTime } from "../format";
import { useClock } from "../polling";
import { useSession } from "../session";

/** A time on the sample clock, with its age. */
export function PastTime({ timeS }: { timeS: number }) {
  useClock(1_000);
  const nowS = useSession().client.getSampleTime() ?? timeS;
  return (
    <time>
      {formatTime(timeS)} ({formatDuration(nowS - timeS)} ago)
    </time>
  );
}
