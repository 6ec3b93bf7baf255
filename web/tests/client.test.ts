import { expect, onTestFinished, test, vi } from "vitest";
import { ApiClient, COMMAND_TIMEOUT_MS } from "../src/api/client";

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
