import { useState } from "preact/hooks";
import type uPlot from "uplot";
import type { Schemas } from "../api/types";
import { Chart, type ChartOptions, getColor } from "../components/chart";
import { SelectField } from "../components/form";
import { Panel } from "../components/panel";
import { usePoll } from "../polling";
import { useSession } from "../session";
import { HOUR_S, MINUTE_S } from "../time";

const durations: [string, string][] = [
  ["24", "24 hours"],
  ["1", "1 hour"],
  ["168", "7 days"],
];

/** Without markers, a minute between two gaps would be invisible. */
const markers = { show: true, size: 3, width: 1.5 };

const options: ChartOptions = {
  unit: "MW",
  series: [
    { label: "Measured", points: markers },
    { label: "Estimated", stroke: () => getColor("warning"), points: markers },
  ],
  // An exporting feeder has a negative load.
  getRange: (minimum, maximum) => [
    1.1 * Math.min(minimum ?? 0, 0),
    1.1 * Math.max(maximum ?? 1, 0.01),
  ],
};

/** Has an entry for every minute of the period, so that a missing minute is a gap. */
function makeSeries(
  points: Schemas["LoadPoint"][],
  sinceS: number,
  untilS: number,
): uPlot.AlignedData {
  const firstMinute = Math.ceil(sinceS / MINUTE_S);
  const times = Array.from(
    { length: Math.ceil(untilS / MINUTE_S) - firstMinute },
    (_, index) => (firstMinute + index) * MINUTE_S,
  );
  const selectLoads = (isEstimated: boolean) => {
    const loads = new Map(
      points
        .filter((point) => point.is_estimated === isEstimated)
        .map((point) => [point.start_s, point.load_mw]),
    );
    return times.map((timeS) => loads.get(timeS) ?? null);
  };
  return [times, selectLoads(false), selectLoads(true)];
}

export function LoadHistoryPanel({ feeder, onClose }: { feeder: string; onClose: () => void }) {
  const { client } = useSession();
  const [hourCount, setHourCount] = useState("24");
  const poll = usePoll(
    async () => {
      const { status } = await client.readStatus();
      const since_s = Math.max(0, status.time_s - Number(hourCount) * HOUR_S);
      const { items } = await client.readJson<Schemas["LoadHistory"]>(
        `/feeders/${encodeURIComponent(feeder)}/history`,
        { since_s },
      );
      return makeSeries(items, since_s, status.time_s);
    },
    { periodMs: 10_000, key: hourCount },
  );
  const controls = (
    <>
      <SelectField label="Period" options={durations} onSelect={setHourCount} />
      <a href={`#settings?${new URLSearchParams({ feeders: feeder })}`}>Change settings</a>
      <button onClick={onClose}>Hide</button>
    </>
  );
  return (
    <Panel title={`Load history of ${feeder}`} poll={poll} controls={controls}>
      {poll.data && <Chart options={options} data={poll.data} />}
    </Panel>
  );
}
