import type { Page } from "playwright-core";
import { expect, test } from "vitest";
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
import { readStatus, type StandIn, startStandIn, writeSmallIsland } from "./stand_in";

async function checkNumberFields(page: Page) {
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("abc");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("alert"), /^Amount must be a number from .* MW, got "abc"/);
  await selectPage(page, "Settings");
  await page.getByLabel("Feeders, separated").fill("Mill1");
  await page.getByLabel("Inhibit in minutes").fill("0,5");
  await clickButton(page, "Preview");
  await expectText(page.getByRole("alert"), /^Inhibit must be 0 or a number from 1 to .* minutes/);
  await saveScreenshot(page, "invalid-number");
}

/** Baía is cut off at the trip, and Harbour1's relay cannot record the load that it sheds. */
async function checkPartialIncident(page: Page, standIn: StandIn) {
  await selectPage(page, "Overview");
  standIn.fillRelayDisk(0);
  standIn.runCommand("fail", "substation:Baía", "--type", "isolate");
  await expectText(page.getByRole("banner"), "12 breakers unread");
  standIn.runCommand("trip", "Turbine");
  await expectText(getPanel(page, "Alarms"), "Turbine");
  await expectText(getPanel(page, "Alarms"), "Turbine tripped");
  standIn.runCommand("settings", "--feeders", "Mill1", "--protect");
  await selectPage(page, "Settings");
  await expectText(getPanel(page, "Overrides"), /Mill1.*protection pending/);
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), /ended\s+Turbine.*at least \d/s, {
    timeout: 60_000,
  });
  await expectText(getGroup(page, "Load shed"), /about \d/);
  await saveScreenshot(page, "partial-incident");
}

async function checkRestoreAfterFieldCheck(page: Page, standIn: StandIn) {
  standIn.runCommand("start", "Turbine", "10");
  await selectPage(page, "Restore");
  await expectText(page.getByLabel("Event log complete"), "Field check needed at Baía.");
  const checks = getPanel(page, "Field checks");
  await checks.getByLabel("Substation with").selectOption("Baía (check needed)");
  for (let number = 1; number <= 12; ++number) {
    await checks
      .getByRole("combobox", { name: `Baía${number}`, exact: true })
      .selectOption(number === 3 ? "open" : "closed");
  }
  await saveScreenshot(page, "field-check-needed");
  await confirmCommand(page, "Record check");
  await expect.poll(() => page.getByText("✓ Met").count(), { timeout: 60_000 }).toBe(5);

  // Mill1 has the lowest price, so only its protection can put it first.
  const openFeeders = getPanel(page, "2. Review the open feeders");
  await expectText(openFeeders, /Mill1\s+Mill\s+protected/);
  await page.getByLabel("Scope").selectOption("mw");
  await page.getByLabel("Maximum in MW").fill("2,2");
  await confirmCommand(page, "Restore");
  const progress = getGroup(page, "Progress");
  await expectText(
    progress,
    /Restore completed.* at [\d-]+ \d\d:\d\d:\d\d.*Switched 1 feeder.*Still open.*\(1 feeder last known\)/s,
  );
  await expect.poll(() => openFeeders.innerText()).not.toMatch(/Mill1\s/);
  await expect.poll(() => page.getByLabel("Scope").inputValue()).toBe("all");
  await saveScreenshot(page, "restore-completed");

  standIn.runCommand("heal");
  await expect.poll(() => readStatus(standIn).fleet.unknown_count).toBe(0);
  // Until the next poll, the interlock still reads as met by the field check.
  await expectText(page.getByLabel("Event log complete"), "every opening is committed");
  await expect.poll(() => page.getByText("✓ Met").count()).toBe(5);
  await confirmCommand(page, "Restore");
  await expectText(progress, /Restore running.*Waiting (1 s between steps|for )/s);
  await saveScreenshot(page, "restore-waiting");
  await clickButton(page, "Abort");
  await expectNotice(page, "Accepted: Abort");
}

async function checkRecords(page: Page) {
  await selectPage(page, "Settings");
  await expectText(getPanel(page, "Overrides"), /Mill1.*protected/);
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), /Turbine.*about \d/s);
  await selectPage(page, "Log");
  await expectText(getPanel(page, "Event log"), "Harbour");
  // Spreadsheets need the byte-order mark to read UTF-8.
  const text = await downloadFile(page, "Download CSV");
  expect(text).toMatch(/^\uFEFF.*"Baía\d+","Baía",/s);
}

async function checkBlackout(page: Page, standIn: StandIn) {
  await selectPage(page, "Overview");
  for (const unit of ["Turbine", "Boiler", "Dam", "Engines"]) standIn.runCommand("trip", unit);
  await expectText(getGroup(page, "Frequency"), /–\s+No voltage: blackout/);
  await expectText(getPanel(page, "Alarms"), "No reachable substation has voltage.");
  await expectText(getPanel(page, "Alarms"), "Engines tripped");
  expect(readStatus(standIn).steady_duration_s).toBe(0);
  await expectText(getPanel(page, "Are we covered?"), "No unit is online.");
  await expectText(getGroup(page, "Relays armed"), "\n0 of 48");
  await saveScreenshot(page, "blackout");
  await selectPage(page, "Table");
  await page.getByLabel("Search").fill("Mill");
  // The trips are separate commands, so any feeder but the protected Mill1 may be shed in between.
  const rows = getPanel(page, "Ranked table").getByRole("row").filter({ hasText: "Mill" });
  await expect.poll(() => rows.count()).toBe(12);
  await expectText(rows.filter({ has: page.getByTitle("Mill1", { exact: true }) }), /about \d/);
  await expect
    .poll(async () => (await rows.allInnerTexts()).filter((row) => !/about \d|\bopen\b/.test(row)))
    .toEqual([]);
  await saveScreenshot(page, "held-load");
}

async function checkBlackoutReport(page: Page, standIn: StandIn) {
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), /ended[^\n]*Boiler/, { timeout: 60_000 });
  await clickButton(page, `Incident ${standIn.runCommand("incidents").total_count}`);
  const report = await downloadFile(page, "Download report");
  expect(report).toContain("the lowest sample was");
  expect(report).not.toMatch(/until [\d.]+ s after the onset/);
}

test(
  "marks unknown figures through a substation's isolation, a failed disk and a blackout",
  { timeout: 300_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn(writeSmallIsland);
    await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(3);
    const gridResponse = page.waitForResponse("**/api/v1/grid*");
    await signIn(page, standIn.urls[0]!, standIn.token);
    // The frequency chart prints these limits on its canvas.
    expect(await (await gridResponse).json()).toMatchObject({
      minimum_hz: 58.56,
      maximum_hz: 61.2,
    });
    await expectText(getGroup(page, "Relays armed"), "48 of 48");
    await checkNumberFields(page);
    await checkPartialIncident(page, standIn);
    await checkRestoreAfterFieldCheck(page, standIn);
    standIn.runCommand("shed", "2");
    await expect.poll(() => JSON.stringify(standIn.runCommand("log"))).toContain("Baía");
    await checkRecords(page);
    await checkBlackout(page, standIn);
    await checkBlackoutReport(page, standIn);
  },
);
