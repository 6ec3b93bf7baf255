import { expect, test } from "vitest";
import type { Schemas } from "../src/api/types";
import { clickButton, expectNotice, getPanel, openPage, selectPage, signIn } from "./browser";
import { readStatus, startStandIn, writeSmallIsland } from "./stand_in";

/** Runs in the page. Returns the time from the notice "Sending" to "Outcome unknown". */
function measureTimeoutMs() {
  return new Promise<number>((resolve) => {
    let startMs: number | undefined;
    new MutationObserver(() => {
      const text = document.querySelector("[role=log]")?.textContent ?? "";
      if (text.includes("Sending")) startMs ??= performance.now();
      if (text.includes("Outcome unknown")) resolve(performance.now() - startMs!);
    }).observe(document.body, { childList: true, characterData: true, subtree: true });
  });
}

test("reports an unknown outcome after 20 s with paused coordinators, and applies a retry once", async () => {
  const page = await openPage();
  const standIn = await startStandIn(writeSmallIsland);
  await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(3);
  await signIn(page, standIn.urls[0]!, standIn.token);
  await selectPage(page, "Restore");
  const tags = getPanel(page, "Do-not-close tags");
  await tags.getByLabel("Feeders").fill("Mill1");

  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGSTOP"));
  const [timeoutMs] = await Promise.all([
    page.evaluate(measureTimeoutMs),
    clickButton(tags, "Add tag"),
  ]);
  // A second pass over three coordinators, at 4 s each, would end after 24 s.
  expect(timeoutMs).toBeGreaterThan(19_000);
  expect(timeoutMs).toBeLessThan(23_500);

  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGCONT"));
  await clickButton(page, "Retry");
  await expectNotice(page, "Accepted");
  const entries: Schemas["AuditEntry"][] = standIn.runCommand("audit").items;
  expect(entries.map((entry) => entry.accepted)).toEqual([true]);
});
