import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { FrequencyChart } from "../components/frequency_chart";
import { Panel } from "../components/panel";
import { formatTimeOfDay } from "../format";
import { usePoll } from "../polling";
import { useSession, useStatus } from "../session";
import { appendTrace, type Sample } from "../trace";

/** The duration that a coordinator retains. */
const WINDOW_S = 120;
/** Recent samples are requested again, because a late concentrator can still change them. */
const OVERLAP_S = 1;

function MissingMeasurement({ lastSample }: { lastSample?: Sample }) {
  const { status } = useStatus();
  if (status.island_count > 1)
    return <Badge severity="warning">Mean and range of all islands</Badge>;
  if (status.frequency_hz !== null || !lastSample) return null;
  return (
    <Badge severity="warning">
      Not live: the chart ends at {formatTimeOfDay(lastSample.timeS)}
    </Badge>
  );
}

export function FrequencyPanel() {
  const { client } = useSession();
  const poll = usePoll<Sample[]>(
    async (samples = []) => {
      const since_s = Math.max(0, (samples.at(-1)?.timeS ?? 0) - OVERLAP_S);
      return appendTrace(
        samples,
        await client.readJson<Schemas["FrequencyTrace"]>("/frequency", { since_s }),
        WINDOW_S,
      );
    },
    { periodMs: 200 },
  );
  return (
    <Panel
      title="Live frequency"
      poll={poll}
      controls={<MissingMeasurement lastSample={poll.data?.at(-1)} />}
    >
      <FrequencyChart samples={poll.data ?? []} />
    </Panel>
  );
}
