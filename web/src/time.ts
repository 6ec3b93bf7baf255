import type { Status } from "./api/types";

export const MINUTE_S = 60;
export const HOUR_S = 3600;
export const MAX_VIEW_AGE_S = 2;
/** The longest interval between commits, across a server failure. */
const MAX_COMMIT_INTERVAL_S = 5;

/** A status, with times from `performance.now()`. The browser's wall clock is never used. */
export interface TimedStatus {
  status: Status;
  sentMs: number;
  /** The oldest reading of the newest view. Absent until a coordinator has had a view. */
  viewMs?: number;
}

export function sleep(durationMs: number) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Counts the whole round trip as age, so the view is never older than shown. */
export function addViewTime({ status, sentMs }: TimedStatus, previous?: TimedStatus): TimedStatus {
  const viewMs =
    status.as_of_s === null ? previous?.viewMs : sentMs - (status.time_s - status.as_of_s) * 1000;
  return { status, sentMs, viewMs };
}

/** Returns seconds since the Unix epoch on the sample clock. */
export function getGridTime({ status, sentMs }: TimedStatus, nowMs: number) {
  return status.time_s + (nowMs - sentMs) / 1000;
}

export function isTableOverdue({ table, time_s }: Status) {
  return !table || time_s - table.committed_s > MAX_COMMIT_INTERVAL_S;
}
