import type { Schemas } from "./api/types";
import {
  type FormValues,
  type NumberSpecification,
  parseFeeders,
  parseNumber,
} from "./form_values";
import { formatNames } from "./format";
import { HOUR_S, MINUTE_S } from "./time";

export type SettingsChange = Schemas["SettingsChange"];

const MAX_PERIOD_S = 366 * 24 * HOUR_S;

/** The ranges are within those of the API. */
export const numberFields = {
  price: { name: "price", label: "Continuity price", minimum: 0, maximum: 1e9 },
  inhibit: {
    name: "inhibit",
    label: "Inhibit",
    unit: "minutes",
    minimum: 1,
    maximum: MAX_PERIOD_S / MINUTE_S,
    zeroEffect: "removes it",
  },
  rotationPeriod: {
    name: "rotation_period",
    label: "Rotation period",
    unit: "hours",
    minimum: 0.02,
    maximum: MAX_PERIOD_S / HOUR_S,
    zeroEffect: "ends it",
  },
  reserveCredit: { name: "reserve_credit", label: "Reserve credit", minimum: 0, maximum: 1 },
} satisfies Record<string, NumberSpecification>;

const hasValue = (change: SettingsChange) =>
  Object.values(change).some((value) => value !== undefined);

/** An empty field leaves its setting unchanged; 0 is a value. */
export function parseChange(values: FormValues): SettingsChange {
  const parseDuration = (field: NumberSpecification, unitS: number) => {
    const value = parseNumber(values, field);
    return value === undefined ? undefined : Math.round(value * unitS);
  };
  const feederChange = {
    continuity_price: parseNumber(values, numberFields.price),
    is_protected: values.protection === undefined ? undefined : values.protection === "protect",
    inhibit_duration_s: parseDuration(numberFields.inhibit, MINUTE_S),
  };
  const systemChange = {
    should_rotate: values.rotation === undefined ? undefined : true,
    rotation_period_s: parseDuration(numberFields.rotationPeriod, HOUR_S),
    reserve_credit: parseNumber(values, numberFields.reserveCredit),
  };
  if (hasValue(feederChange))
    return { feeders: parseFeeders(values), ...feederChange, ...systemChange };
  if (values.feeders !== undefined)
    throw new Error('Set another field under "Named feeders", or clear Feeders.');
  if (!hasValue(systemChange)) throw new Error("Set at least one field.");
  return systemChange;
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
    describeField(change.feeders, (feeders) => `${formatNames(feeders)}:`),
    describeField(change.continuity_price, (price) => `Price ${price}.`),
    describeField(change.should_reset_price, () => "The price of the grid files."),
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
