import type { Page } from "playwright-core";
import { test } from "vitest";
import { expectText, getPanel, selectPage } from "../tests/browser";
import { openMockedConsole } from "../tests/mock_cluster";

const DURATION_MS = 5_000;

/** Runs in the page. A frame is blank if the middle of the table's viewport has no row. */
async function recordFrames({
  durationMs,
  scrollPxPerS,
}: {
  durationMs: number;
  scrollPxPerS: number;
}) {
  const viewport = document.querySelector(".viewport");
  const box = viewport?.getBoundingClientRect();
  const intervalsMs = [];
  let blankCount = 0;
  const startMs = await new Promise(requestAnimationFrame);
  for (let previousMs = startMs; previousMs < startMs + durationMs;) {
    const nowMs = await new Promise(requestAnimationFrame);
    intervalsMs.push(nowMs - previousMs);
    previousMs = nowMs;
    viewport?.scrollTo(0, (scrollPxPerS * (nowMs - startMs)) / 1000);
    if (box && !document.elementFromPoint(box.x + 10, box.y + box.height / 2)?.closest("td"))
      ++blankCount;
  }
  return { intervalsMs, blankCount };
}

async function measureFrames(page: Page, scrollPxPerS: number) {
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable");
  const readTaskDuration = async () =>
    (await session.send("Performance.getMetrics")).metrics.find(
      ({ name }) => name === "TaskDuration",
    )!.value;
  const initialTaskDurationS = await readTaskDuration();
  const { intervalsMs, blankCount } = await page.evaluate(recordFrames, {
    durationMs: DURATION_MS,
    scrollPxPerS,
  });
  const busyMs = 1000 * ((await readTaskDuration()) - initialTaskDurationS);
  intervalsMs.sort((left, right) => left - right);
  const getQuantile = (share: number) =>
    Number(intervalsMs[Math.ceil(share * intervalsMs.length) - 1]!.toFixed(1));
  return {
    frameCount: intervalsMs.length,
    p50Ms: getQuantile(0.5),
    p99Ms: getQuantile(0.99),
    maxMs: getQuantile(1),
    blankCount,
    busyPercent: Math.round((100 * busyMs) / DURATION_MS),
  };
}

test.each([400, 10_000])("measures frame intervals at %i relays", async (feederCount) => {
  const { cluster, page } = await openMockedConsole({ feederCount });
  const feeders = cluster.grid.feeders.map((feeder) => feeder.name);
  cluster.responses.set("/alarms", {
    items: [
      {
        id: "all",
        severity: "warning",
        message: "Every relay",
        feeders: feeders.slice(0, 100),
        feeder_count: feederCount,
        raised_s: 0,
        cleared_s: null,
        acknowledged_by: null,
      },
    ],
  });
  await expectText(getPanel(page, "Alarms"), "Every relay");
  const overview = await measureFrames(page, 0);
  await selectPage(page, "Table");
  await expectText(getPanel(page, "Ranked table"), "Mill/1 #A");
  console.table({ overview, scrolling: await measureFrames(page, 2_000) });
});
