import { expect, test } from "vitest";
import { placeLabels } from "../src/map_labels";

test("a label avoids another marker and another label", () => {
  const points = new Map([
    ["Harbour", { x: 0, y: 0 }],
    ["Mill", { x: 0, y: 24 }],
    ["Old Ridge", { x: 30, y: 24 }],
  ]);
  const offsets = placeLabels(points, 11);
  expect(offsets.get("Harbour")).toEqual({ x: 0, y: -12 });
  expect(offsets.get("Mill")).toEqual({ x: 0, y: 20 });
  expect(offsets.get("Old Ridge")?.x).toBeGreaterThan(11);
});
