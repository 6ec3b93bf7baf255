import { useEffect, useRef, useState } from "preact/hooks";
import type { Query } from "./api/client";
import { useSession } from "./session";
import { MAX_VIEW_AGE_S, sleep } from "./time";

const DEFAULT_PERIOD_MS = 500;
const MIN_REQUEST_INTERVAL_MS = 40;
const CLOCK_PERIOD_MS = 100;

export interface Poll<Data> {
  /** The last successful result. A failed request keeps it. */
  data?: Data;
  error?: unknown;
  /** When `data` was requested, or when polling began. */
  sentMs: number;
  maxAgeMs: number;
}

interface PollOptions {
  periodMs?: number;
  /** A new value starts the next request early. */
  key?: string;
}

/** Calls `load` periodically while the component is mounted, with one call in flight at most. */
export function usePoll<Data>(
  load: (previous?: Data) => Promise<Data>,
  { periodMs = DEFAULT_PERIOD_MS, key }: PollOptions = {},
) {
  const [poll, setPoll] = useState<Poll<Data>>({
    sentMs: performance.now(),
    maxAgeMs: Math.max(MAX_VIEW_AGE_S * 1000, 2 * periodMs),
  });
  const latest = useRef({ load, key });
  latest.current = { load, key };

  useEffect(() => {
    let isMounted = true;
    async function runLoop() {
      let data: Data | undefined;
      while (isMounted) {
        const request = latest.current;
        const sentMs = performance.now();
        try {
          data = await request.load(data);
          setPoll(({ maxAgeMs }) => ({ data, sentMs, maxAgeMs }));
        } catch (error) {
          setPoll((previous) => ({ ...previous, error }));
        }
        do {
          await sleep(MIN_REQUEST_INTERVAL_MS);
        } while (
          isMounted &&
          latest.current.key === request.key &&
          performance.now() < sentMs + periodMs
        );
      }
    }
    void runLoop();
    return () => {
      isMounted = false;
    };
  }, [periodMs]);
  return poll;
}

export function useResource<Data>(path: string, query: Query = {}, periodMs?: number) {
  const { client } = useSession();
  return usePoll(() => client.readJson<Data>(path, query), { periodMs });
}

/** Returns `performance.now()`, and renders the component periodically even without responses. */
export function useClock(periodMs = CLOCK_PERIOD_MS) {
  const [, setTickCount] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTickCount((count) => count + 1), periodMs);
    return () => clearInterval(timer);
  }, [periodMs]);
  return performance.now();
}

export function usePollAge({ sentMs, maxAgeMs }: Poll<unknown>) {
  const ageMs = useClock() - sentMs;
  return { ageS: ageMs / 1000, isStale: ageMs > maxAgeMs };
}
