// The console shows the browser's time zone, unless the operator has chosen UTC.

const STORAGE_KEY = "shows_utc";

export const BROWSER_TIME_ZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
export const TIME_ZONE = globalThis.localStorage?.getItem(STORAGE_KEY) ? "UTC" : BROWSER_TIME_ZONE;
/** For headings. */
export const ZONE_LABEL = TIME_ZONE === "UTC" ? "UTC" : "local";

export function toggleTimeZone() {
  if (TIME_ZONE === "UTC") localStorage.removeItem(STORAGE_KEY);
  else localStorage.setItem(STORAGE_KEY, "true");
  location.reload();
}

/** Returns how far the shown time is ahead of UTC at `timeS`. */
export function getZoneOffsetS(timeS: number) {
  return TIME_ZONE === "UTC" ? 0 : -60 * new Date(timeS * 1000).getTimezoneOffset();
}

/** Parses the value of a `datetime-local` input. */
export function parseZonedTime(text: string) {
  return Date.parse(TIME_ZONE === "UTC" ? `${text}Z` : text) / 1000;
}
