const MISSING_VALUE = "–";
const MAX_LISTED_NAME_COUNT = 6;
const countFormat = new Intl.NumberFormat("en-US");

type OptionalNumber = number | null | undefined;

export function formatNumber(value: OptionalNumber, decimalCount: number, unit = "") {
  return value == null ? MISSING_VALUE : `${value.toFixed(decimalCount)} ${unit}`.trimEnd();
}

/** With `noun`, returns a phrase such as "1 feeder" or "1,200 feeders". */
export function formatCount(count: number, noun?: string) {
  return countFormat.format(count) + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
}

/** Formats a time on the sample clock as UTC. */
export function formatTime(timeS: OptionalNumber, resolution: "s" | "ms" = "s") {
  if (timeS == null) return MISSING_VALUE;
  return new Date(Math.round(timeS * 1000))
    .toISOString()
    .replace("T", " ")
    .slice(0, resolution === "s" ? 19 : 23);
}

export function formatTimeOfDay(timeS: number) {
  return formatTime(timeS).slice(11);
}

/** Turns an API identifier such as "no_headroom" into words. */
export function formatIdentifier(identifier: string) {
  return identifier.replaceAll("_", " ");
}

export function formatNames(names: string[]) {
  const omittedCount = names.length - MAX_LISTED_NAME_COUNT;
  return (
    names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") +
    (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "")
  );
}

export function formatError(error: unknown) {
  return error instanceof Error ? error.message : String(error);
}

/** Splits a comma-separated list. A name may contain spaces. */
export function parseNames(text: string) {
  return text
    .split(",")
    .map((name) => name.trim())
    .filter(Boolean);
}
