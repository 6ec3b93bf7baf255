import { expect, test } from "vitest";
import { appendTrace, listSamples } from "../src/trace";

function makeTrace(firstS: number, values: number[]) {
  return {
    first_sample_s: firstS,
    sample_period_s: 1,
    mean_hz: values,
    min_hz: values,
    max_hz: values,
  };
}

test.each([
  { name: "replaces overlapping samples", firstS: 12, values: [7, 8], expected: [1, 2, 7, 8] },
  { name: "marks a gap", firstS: 15, values: [7], expected: [1, 2, 3, null, 7] },
  {
    name: "drops samples older than the window",
    firstS: 13,
    values: [4, 5, 6, 7],
    expected: [2, 3, 4, 5, 6, 7],
  },
  { name: "ignores an empty trace", firstS: 11, values: [], expected: [1, 2, 3] },
])("appendTrace $name", ({ firstS, values, expected }) => {
  const samples = appendTrace(listSamples(makeTrace(10, [1, 2, 3])), makeTrace(firstS, values), 5);
  expect(samples.map((sample) => sample.frequencyHz)).toEqual(expected);
});
