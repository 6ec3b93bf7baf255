import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Status } from "../src/api/types";
import {
  clickButton,
  confirmCommand,
  downloadFile,
  expectNotice,
  expectText,
  getGroup,
  getPanel,
  openPage,
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import { type StandIn, startStandIn } from "./stand_in";

const readStatus = (standIn: StandIn): Status => standIn.runCommand("status");

/** Compares the console with the command line, and returns the number of open breakers. */
async function checkOpenCount(page: Page, standIn: StandIn) {
  const openCount = readStatus(standIn).fleet.open_count;
  await expectText(getGroup(page, "Load shed"), `\n${openCount} feeders`);
  return openCount;
}

async function checkTrip(page: Page, standIn: StandIn) {
  await expectText(getGroup(page, "Relays armed"), "460 of 460");
  await expectText(getPanel(page, "Are we covered?"), /Yes.*G01/s);
  await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(8);
  await expectText(getPanel(page, "Alarms"), "No active alarm");
  await saveScreenshot(page, "normal");
  standIn.runCommand("fail", "feeder:F100,F200,F300");
  standIn.runCommand("trip", "G01");
  await expectText(getGroup(page, "Load shed"), /\b1[5-8]\d\.\d MW/);
  await clickButton(
    page.getByRole("listitem").filter({ hasText: "Relays unreachable: 3" }),
    "Acknowledge",
  );
  await expectText(getPanel(page, "Alarms"), /Feeders open.*Acknowledged by Ana/s);
}

async function checkRefusedRestore(page: Page) {
  await selectPage(page, "Restore");
  await expectText(page.getByLabel("Frequency steady"), "Blocking");
  await confirmCommand(page, "Restore");
  await expectNotice(page, /Refused: Restore all.*30 s are required/s);
  await saveScreenshot(page, "refused-restore");
  await clickButton(page, "Dismiss");
}

async function checkSettings(page: Page) {
  await selectPage(page, "Overview");
  await page.getByRole("link", { name: "S01" }).locator("circle").first().click({ force: true });
  await clickButton(page, "F002");
  await page.getByRole("link", { name: "Change settings" }).click();
  await page.getByLabel("Continuity price").fill("9.5");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), /F002\s+\d+\s+\d+\s+9\.5/);
  await saveScreenshot(page, "settings");
  await confirmCommand(page, "Apply");
  await expectText(getPanel(page, "Overrides"), /F002\s+9\.5/);
}

async function checkRecords(page: Page, standIn: StandIn) {
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), "G01");
  await clickButton(page, "Incident 1");
  expect(await downloadFile(page, "Download report")).toContain("Load-shedding incident 1");
  expect(await downloadFile(page, "Download COMTRADE")).toMatch(/file type: CFG/i);
  await saveScreenshot(page, "incident");
  await selectPage(page, "Log");
  const openCount = await checkOpenCount(page, standIn);
  await expectText(getPanel(page, "Event log"), `${openCount} rows`);
  await expectText(getPanel(page, "Operator commands"), /Ana.*refused/);
  expect((await downloadFile(page, "Download CSV")).trim().split("\n")).toHaveLength(openCount + 1);
  await saveScreenshot(page, "log");
}

async function checkRestore(page: Page, standIn: StandIn) {
  await selectPage(page, "Restore");
  const [openFeeders, tags] = [
    getPanel(page, "2. Review the open feeders"),
    getPanel(page, "Do-not-close tags"),
  ];
  const firstFeeder = await openFeeders.getByRole("cell").first().innerText();
  await tags.getByLabel("Feeders").fill(firstFeeder);
  await clickButton(tags, "Add tag");
  await expectNotice(page, `Accepted: Tag ${firstFeeder}`);

  await selectPage(page, "Overview");
  await expect
    .poll(() => readStatus(standIn).steady_duration_s, { timeout: 60_000, interval: 500 })
    .toBeGreaterThan(30);
  await saveScreenshot(page, "overview");
  await selectPage(page, "Restore");
  await expect.poll(() => page.getByText("✓ Met").count()).toBe(5);
  const openCount = await checkOpenCount(page, standIn);
  await confirmCommand(page, "Restore");
  await expectText(getGroup(page, "Progress"), /Restore running.*Switched [1-9]/s);
  await saveScreenshot(page, "restore");
  await clickButton(page, "Abort");
  await expectText(getGroup(page, "Progress"), "Restore aborted");
  expect(readStatus(standIn).fleet.open_count).toBeLessThan(openCount);
  await expectText(openFeeders.getByRole("row", { name: firstFeeder }), "tagged");
}

/** The paused leader is also the coordinator that served the page. */
async function checkFailover(page: Page, standIn: StandIn, leader: number) {
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("3");
  standIn.signalCoordinator(leader, "SIGSTOP");
  await confirmCommand(page, "Shed");
  await expectText(
    getGroup(page, "Connected to"),
    new RegExp(`Coordinator [^${leader}]\\s+Leader [^${leader}]`),
  );
  await expectNotice(page, "Accepted: Shed 3 MW");
  await expectText(getGroup(page, "Progress"), /Manual shed completed.* of 3\.0 MW/s);
  await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  await saveScreenshot(page, "failover");
}

async function checkStaleView(page: Page, standIn: StandIn) {
  await selectPage(page, "Overview");
  await expectText(getPanel(page, "Are we covered?"), "G02");
  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGSTOP"));
  await expectText(page.getByRole("alert"), /STALE.*No coordinator answered/);
  await saveScreenshot(page, "stale");
  // The supervisor restarts them.
  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGKILL"));
  await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  await checkOpenCount(page, standIn);
}

test(
  "operates the real cluster through a trip, a restore and coordinator failures",
  { timeout: 300_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn();
    await expect.poll(() => readStatus(standIn).leader).not.toBeNull();
    const leader = readStatus(standIn).leader!;
    await signIn(page, standIn.urls[leader]!, standIn.token);
    await checkTrip(page, standIn);
    await checkRefusedRestore(page);
    await checkSettings(page);
    await checkRecords(page, standIn);
    await checkRestore(page, standIn);
    await checkFailover(page, standIn, leader);
    await checkStaleView(page, standIn);
  },
);
