import type { Schemas } from "./api/types";

export interface Sample {
  timeS: number;
  frequencyHz: number | null;
}

export function listSamples({
  first_sample_s,
  sample_period_s,
  mean_hz,
}: Schemas["FrequencyTrace"]): Sample[] {
  if (first_sample_s === null) return [];
  return mean_hz.map((frequencyHz, index) => ({
    timeS: first_sample_s + index * sample_period_s,
    frequencyHz,
  }));
}

/** Returns the last `durationS` of both. `trace` replaces the samples that it overlaps. */
export function appendTrace(
  samples: Sample[],
  trace: Schemas["FrequencyTrace"],
  durationS: number,
) {
  const added = listSamples(trace);
  const [first, last] = [added[0], added.at(-1)];
  if (!first || !last) return samples;
  const periodS = trace.sample_period_s;
  const retained = samples.filter(
    ({ timeS }) => timeS >= last.timeS - durationS && timeS < first.timeS - periodS / 2,
  );
  // A null sample keeps the chart from drawing a line across an outage.
  if (first.timeS - (retained.at(-1)?.timeS ?? Infinity) > 1.5 * periodS) {
    retained.push({ timeS: first.timeS - periodS, frequencyHz: null });
  }
  return retained.concat(added);
}
