import { formatCount } from "./format";

export const MAX_NOTE_BYTES = 200;

/** The trimmed values of a form's fields. An empty field is absent. */
export type FormValues = Partial<Record<string, string>>;

export interface NumberSpecification {
  name: string;
  label: string;
  unit?: string;
  minimum: number;
  maximum: number;
  /** If present, 0 is valid even below `minimum`, with this effect. */
  zeroEffect?: string;
}

/** Accepts a decimal point or comma. An error names the field by its label, in its unit. */
export function parseNumber(values: FormValues, field: NumberSpecification) {
  const { name, label, unit, minimum, maximum, zeroEffect } = field;
  const text = values[name];
  if (text === undefined) return undefined;
  if (/^[+-]?[1-9]\d{0,2},\d{3}$/.test(text)) {
    throw new Error(
      `${label}: "${text}" is ambiguous. Enter ${text.replace(",", "")} or ${text.replace(",", ".")}.`,
    );
  }
  const value = /^[+-]?(\d+[.,]?\d*|[.,]\d+)$/.test(text) ? Number(text.replace(",", ".")) : NaN;
  if ((value >= minimum && value <= maximum) || (value === 0 && zeroEffect)) return value;
  const range = `${minimum} to ${formatCount(maximum)}${unit ? ` ${unit}` : ""}`;
  throw new Error(
    `${label} must be ${zeroEffect ? "0 or " : ""}a number from ${range}, got "${text}".`,
  );
}

export function parseRequiredNumber(values: FormValues, field: NumberSpecification) {
  return parseNumber({ [field.name]: "", ...values }, field)!;
}

/** Splits `list` at commas, semicolons and tabs, except in a double-quoted name. */
export function splitNames(list: string) {
  return [...list.matchAll(/ *"((?:[^"]|"")*)" *(?=[,;\t]|$)|[^,;\t]+/g)]
    .map(([text, quoted]) => (quoted?.replaceAll('""', '"') ?? text).trim())
    .filter(Boolean);
}

/** Returns nothing for an empty field. The API refuses a list with only separators. */
export function parseOptionalNames(list?: string) {
  return list === undefined ? undefined : splitNames(list);
}

export function parseFeeders({ feeders = "" }: FormValues) {
  const names = splitNames(feeders);
  if (names.length === 0) throw new Error("Feeders must name at least one feeder.");
  return names;
}

export function parseNote({ note }: FormValues) {
  const byteCount = new TextEncoder().encode(note).length;
  if (byteCount > MAX_NOTE_BYTES) {
    throw new Error(`Note has ${byteCount} bytes; the limit is ${MAX_NOTE_BYTES}.`);
  }
  return note;
}

export function makeAmountField(label: string): NumberSpecification {
  return { name: "mw", label, unit: "MW", minimum: 0.001, maximum: 100_000 };
}
