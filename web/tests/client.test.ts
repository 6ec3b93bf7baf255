import { expect, onTestFinished, test, vi } from "vitest";
import { ApiClient, COMMAND_TIMEOUT_MS, RequestError } from "../src/api/client";

test("aborts a command's last attempt at the command timeout", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  vi.stubGlobal(
    "fetch",
    (_: string, { signal }: RequestInit) =>
      new Promise((_, reject) => signal!.addEventListener("abort", reject)),
  );
  const onError = vi.fn();
  new ApiClient("https://coordinator.test", "operator")
    .sendCommand("/abort", { request_id: "1" })
    .catch(onError);
  await vi.advanceTimersByTimeAsync(COMMAND_TIMEOUT_MS - 1);
  expect(onError).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(2);
  expect(onError).toHaveBeenCalled();
});

test("does not call a command refused if a role was rejected after an unanswered attempt", async () => {
  onTestFinished(() => void vi.unstubAllGlobals());
  const statuses = [504, 403, 403];
  vi.stubGlobal("fetch", async () => new Response("{}", { status: statuses.shift()! }));
  const client = new ApiClient("https://coordinator.test", "operator");
  const sendAbort = () => client.sendCommand("/abort", { request_id: "1" }).catch((error) => error);
  expect(await sendAbort()).not.toBeInstanceOf(RequestError);
  expect(await sendAbort()).toBeInstanceOf(RequestError);
});

test("dates an abort by the upper bound of the time, and other commands by the lower", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  const status = { time_s: 1000, coordinator_urls: [], leader: null, is_synchronized: true };
  vi.stubGlobal("fetch", async () => {
    vi.advanceTimersByTime(500);
    return new Response(JSON.stringify(status));
  });
  const client = new ApiClient("https://coordinator.test", "operator");
  await client.readStatus();
  expect(client.getIssueTime("/shed")).toBeCloseTo(1000);
  expect(client.getIssueTime("/abort")).toBeCloseTo(1000.5);
});
