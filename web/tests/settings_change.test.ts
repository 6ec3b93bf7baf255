import { expect, test } from "vitest";
import { parseChange } from "../src/settings_change";

test.each([
  ["2,5", 2.5],
  ["2.5", 2.5],
  ["0,125", 0.125],
  [",5", 0.5],
  ["1000", 1000],
])("parses %s as %f", (price, expected) => {
  expect(parseChange({ feeders: "A; B 1", price })).toEqual({
    feeders: ["A", "B 1"],
    continuity_price: expected,
  });
});

test.each([
  [{ price: "1,500" }, 'Continuity price: "1,500" is ambiguous. Enter 1500 or 1.500.'],
  [{ price: "1.000,5" }, "Continuity price must be a number"],
  [{ price: "0x10" }, "Continuity price must be a number"],
  [{ reserve_credit: "abc" }, 'Reserve credit must be a number from 0 to 1, got "abc".'],
  [{ inhibit: "0,5" }, 'Inhibit must be 0 or a number from 1 to 527,040 minutes, got "0,5".'],
  [{ price: "3" }, "Feeders must name at least one feeder."],
  [{ feeders: "A" }, "or clear Feeders"],
  [{}, "Set at least one field."],
])("rejects %o by its label", (values, expected) => {
  expect(() => parseChange(values)).toThrow(expected);
});
