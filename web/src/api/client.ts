import { sleep } from "../time";
import type { Schemas, Status } from "./types";

/** Short enough to pass over a paused coordinator before the view is stale. */
const STATUS_TIMEOUT_MS = 700;
const READ_TIMEOUT_MS = 1_000;
const TRANSFER_TIMEOUT_MS = 30_000;
const COMMAND_ATTEMPT_TIMEOUT_MS = 4_000;
/** Longer than the 15 s that a restore can take to be refused. */
export const COMMAND_TIMEOUT_MS = 20_000;
/** The coordinator's own limit for a simulation, or for a wait for the identity provider. */
const SLOW_REQUEST_TIMEOUT_MS = 15_000;
const COMMAND_RETRY_DELAY_MS = 200;

export type Query = Record<string, string | number>;

/** A response that every coordinator would repeat, such as status 400 or 401. */
export class RequestError extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }
}

interface Call<Result> {
  path: string;
  body?: object;
  /** The timeout for each coordinator's response header. */
  timeoutMs: number;
  /** The timeout for its response body. */
  transferTimeoutMs?: number;
  isSlow?: boolean;
  firstUrl?: string;
  /** The value of `performance.now()` at which every attempt is aborted. */
  deadlineMs?: number;
  /** Called after each attempt that may have delivered the request without an answer. */
  onUnanswered?: () => void;
  /** May throw to continue with the next coordinator. */
  parseResponse: (response: Response, sentMs: number) => Promise<Result>;
}

function parseJson<Result>(response: Response) {
  return response.json() as Promise<Result>;
}

/** Calls the operator API, and fails over to any coordinator that the last status listed. */
export class ApiClient {
  private currentUrl: string;
  private leaderUrl?: string;
  /** The sample clock minus `performance.now()`. It is low by the last response's delay. */
  private clockOffsetS?: number;
  /** Of that response, so an upper bound of its delay. */
  private roundTripS = 0;
  /** The coordinator of each slow request in progress. */
  private readonly slowRequestUrls = new Map<AbortController, string>();

  constructor(
    private readonly origin: string,
    private readonly token: string,
    private urls: string[] = [],
  ) {
    this.currentUrl = origin;
  }

  /** Prefers a coordinator with a current view. `sentMs` is when that one was asked. */
  async readStatus(): Promise<{ status: Status; sentMs: number }> {
    let fallback: { status: Status; sentMs: number } | undefined;
    try {
      return await this.sendWithFailover({
        path: "/status",
        timeoutMs: STATUS_TIMEOUT_MS,
        transferTimeoutMs: STATUS_TIMEOUT_MS,
        parseResponse: async (response, sentMs) => {
          const status = await parseJson<Status>(response);
          this.clockOffsetS = status.time_s - performance.now() / 1000;
          this.roundTripS = (performance.now() - sentMs) / 1000;
          this.urls = status.coordinator_urls;
          this.leaderUrl = status.leader === null ? undefined : this.urls[status.leader];
          if (status.as_of_s !== null || !fallback) fallback = { status, sentMs };
          if (status.as_of_s === null) throw new Error("The coordinator has no current view.");
          if (!status.is_synchronized && status.fleet.unknown_count > 0) {
            throw new Error("The coordinator may be on the minority side of a partition.");
          }
          return { status, sentMs };
        },
      });
    } catch (error) {
      if (fallback) return fallback;
      throw error;
    }
  }

  /** Returns the present time on the sample clock. */
  getSampleTime() {
    return this.clockOffsetS === undefined
      ? undefined
      : this.clockOffsetS + performance.now() / 1000;
  }

  /** In doubt an abort is the later command, and any other the earlier, so that switching stops. */
  getIssueTime(path: string) {
    const timeS = this.getSampleTime();
    return timeS !== undefined && path === "/abort" ? timeS + this.roundTripS : timeS;
  }

  readJson<Result>(path: string, query: Query = {}, body?: object) {
    const parameters = new URLSearchParams(
      Object.entries(query).map(([name, value]) => [name, String(value)]),
    );
    return this.sendWithFailover({
      path: `${path}?${parameters}`,
      body,
      timeoutMs: READ_TIMEOUT_MS,
      parseResponse: parseJson<Result>,
    });
  }

  /** It moves to the next coordinator as soon as another request finds this one unresponsive. */
  sendSlowRequest<Result>(path: string, body: object) {
    return this.sendWithFailover({
      path,
      body,
      timeoutMs: SLOW_REQUEST_TIMEOUT_MS,
      isSlow: true,
      parseResponse: parseJson<Result>,
    });
  }

  readFile(path: string) {
    return this.sendWithFailover({
      path,
      timeoutMs: COMMAND_ATTEMPT_TIMEOUT_MS,
      parseResponse: (response) => response.blob(),
    });
  }

  /**
   * Retries with the same `request_id`. After any error but `RequestError`, the outcome is unknown.
   * `isRepeated` is true if an earlier call with that `request_id` had an unknown outcome.
   */
  async sendCommand(path: string, body: Schemas["Command"], isRepeated = false) {
    const deadlineMs = performance.now() + COMMAND_TIMEOUT_MS;
    let isUnanswered = isRepeated;
    for (;;) {
      try {
        return await this.sendWithFailover({
          path,
          body,
          timeoutMs: COMMAND_ATTEMPT_TIMEOUT_MS,
          firstUrl: this.leaderUrl,
          deadlineMs,
          onUnanswered: () => (isUnanswered = true),
          parseResponse: parseJson<Schemas["CommandOutcome"]>,
        });
      } catch (error) {
        // While a revision is applied, another coordinator may have known the account's old role.
        if (error instanceof RequestError && error.status === 403 && isUnanswered)
          throw new Error(error.message);
        if (error instanceof RequestError || performance.now() >= deadlineMs) throw error;
      }
      await sleep(COMMAND_RETRY_DELAY_MS);
    }
  }

  private async sendWithFailover<Result>(call: Call<Result>) {
    let message = "No coordinator answered.";
    for (const url of new Set([call.firstUrl ?? this.currentUrl, ...this.urls, this.origin])) {
      const getRemainingMs = () => (call.deadlineMs ?? Infinity) - performance.now();
      if (getRemainingMs() <= 0) break;
      const controller = new AbortController();
      const startTimer = (timeoutMs: number) =>
        setTimeout(() => controller.abort(), Math.min(timeoutMs, getRemainingMs()));
      let timer = startTimer(call.timeoutMs);
      if (call.isSlow) this.slowRequestUrls.set(controller, url);
      try {
        const sentMs = performance.now();
        const response = await this.sendRequest(url, call, controller.signal);
        clearTimeout(timer);
        timer = startTimer(call.transferTimeoutMs ?? TRANSFER_TIMEOUT_MS);
        // Status 409 carries the outcome of a refused command.
        if (response.ok || response.status === 409) {
          const result = await call.parseResponse(response, sentMs);
          // Commands do not move reads to the leader.
          if (!call.firstUrl) this.currentUrl = url;
          return result;
        }
        message = (await parseJson<Schemas["Error"]>(response)).message;
        if (response.status < 500 && response.status !== 429)
          throw new RequestError(response.status, message);
      } catch (error) {
        if (error instanceof RequestError) throw error;
        if (controller.signal.aborted) this.abortSlowRequests(url);
      } finally {
        this.slowRequestUrls.delete(controller);
        clearTimeout(timer);
      }
      call.onUnanswered?.();
    }
    throw new Error(message);
  }

  private abortSlowRequests(url: string) {
    for (const [controller, requestUrl] of this.slowRequestUrls)
      if (requestUrl === url) controller.abort();
  }

  private sendRequest(url: string, { path, body }: Call<unknown>, signal: AbortSignal) {
    return fetch(`${url}/api/v1${path}`, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal,
    });
  }
}
