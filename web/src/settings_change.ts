import type { Schemas } from "./api/types";
import type { FormValues } from "./components/form";
import { parseNames } from "./format";
import { HOUR_S, MINUTE_S } from "./time";

export type SettingsChange = Schemas["SettingsChange"];

/** An empty field leaves its setting unchanged; 0 is a value. */
export function parseChange(values: FormValues): SettingsChange {
  const parseNumber = (text?: string, scale = 1) =>
    text === undefined ? undefined : Number(text) * scale;
  return {
    feeders: values.feeders === undefined ? undefined : parseNames(values.feeders),
    continuity_price: parseNumber(values.price),
    is_protected: values.protection === undefined ? undefined : values.protection === "protect",
    inhibit_duration_s: parseNumber(values.inhibit_minutes, MINUTE_S),
    should_rotate: values.rotation === undefined ? undefined : true,
    rotation_period_s: parseNumber(values.rotation_hours, HOUR_S),
    reserve_credit: parseNumber(values.reserve_credit),
  };
}

export function describeRotation(periodS: number) {
  return periodS === 0
    ? "No periodic rotation."
    : `Rotation every ${Number((periodS / HOUR_S).toFixed(3))} h.`;
}

export function describeChange(change: SettingsChange) {
  const describeField = <Value>(value: Value | undefined, formatValue: (value: Value) => string) =>
    value === undefined ? [] : [formatValue(value)];
  return [
    describeField(change.feeders, (feeders) => `${feeders.join(", ")}:`),
    describeField(change.continuity_price, (price) => `Price ${price}.`),
    describeField(change.is_protected, (isProtected) =>
      isProtected ? "Protected." : "Not protected.",
    ),
    describeField(change.inhibit_duration_s, (durationS) =>
      durationS === 0 ? "Not inhibited." : `Inhibited for ${durationS / MINUTE_S} min.`,
    ),
    describeField(change.should_rotate, () => "One rotation within each price."),
    describeField(change.rotation_period_s, describeRotation),
    describeField(change.reserve_credit, (credit) => `Reserve credit ${credit}.`),
  ]
    .flat()
    .join(" ");
}
