import type { Schemas } from "./api/types";
import { HOUR_S, MINUTE_S } from "./time";
import { getZoneOffsetS } from "./time_zone";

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

/** Formats a time on the sample clock in the console's time zone. */
export function formatTime(timeS: OptionalNumber, resolution: "s" | "ms" = "s") {
  if (timeS == null) return MISSING_VALUE;
  return new Date(Math.round((timeS + getZoneOffsetS(timeS)) * 1000))
    .toISOString()
    .replace("T", " ")
    .slice(0, resolution === "s" ? 19 : 23);
}

export function formatTimeOfDay(timeS: number) {
  return formatTime(timeS).slice(11);
}

/** Rounds down to seconds, minutes or hours. */
export function formatDuration(durationS: number) {
  const [unitS, unit] =
    durationS < 2 * MINUTE_S
      ? [1, "s"]
      : durationS < 2 * HOUR_S
        ? [MINUTE_S, "min"]
        : [HOUR_S, "h"];
  return `${Math.max(0, Math.floor(durationS / unitS))} ${unit}`;
}

/** Turns an API identifier such as "no_headroom" into words. */
export function formatIdentifier(identifier: string) {
  return identifier.replaceAll("_", " ");
}

export function formatNames(
  names: string[],
  totalCount = names.length,
  maxCount = MAX_LISTED_NAME_COUNT,
) {
  const listed = names.slice(0, maxCount);
  const omittedCount = totalCount - listed.length;
  return listed.join(", ") + (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

export function formatChanges(changes: Schemas["ValueChange"][], maxNameCount?: number) {
  return changes
    .map(({ setting, old_value, new_value, feeders }) =>
      [
        `${formatIdentifier(setting)} ${old_value} → ${new_value}`,
        formatNames(feeders, feeders.length, maxNameCount),
      ]
        .filter(Boolean)
        .join(" for "),
    )
    .join("; ");
}

export function formatReason({ reason }: Pick<Schemas["LogEntry"], "reason">) {
  if (!reason) return "–";
  const formatLoad = (label: string, mw: number | null) =>
    mw !== null && `${label} ${formatNumber(mw, 1, "MW")}`;
  return [
    formatIdentifier(reason.rule),
    reason.unit && `${reason.unit} recognized`,
    formatLoad("bound", reason.bound_mw),
    reason.rank !== null && `rank ${reason.rank}`,
    formatLoad("preceding", reason.preceding_mw),
    formatLoad("unavailable", reason.unavailable_mw),
  ]
    .filter(Boolean)
    .join(", ");
}

export function formatError(error: unknown) {
  return error instanceof Error ? error.message : String(error);
}
