import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Schemas } from "../src/api/types";
import {
  blockRequests,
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
import { readStatus, type StandIn, startStandIn, waitForLeader } from "./stand_in";

/** Compares the console with the command line, and returns the number of open breakers. */
async function checkOpenCount(page: Page, standIn: StandIn) {
  const openCount = readStatus(standIn).fleet.open_count;
  await expectText(getGroup(page, "Load shed"), `\n${openCount} feeders`);
  return openCount;
}

/** The trip has opened the feeders that the dialog lists. */
async function checkOutdatedPreview(page: Page, standIn: StandIn) {
  await expect.poll(() => readStatus(standIn).fleet.shed_mw).toBeGreaterThan(100);
  await clickButton(page, "Confirm");
  await expectNotice(page, /Refused: Shed 20 MW.*not in the preview/s);
  expect(standIn.runCommand("restore").manual_shed).toBeNull();
  await clickButton(page, "Dismiss");
  await selectPage(page, "Overview");
}

async function checkTrip(page: Page, standIn: StandIn) {
  await expectText(getGroup(page, "Relays armed"), "460 of 460");
  await expectText(getPanel(page, "Are we covered?"), /Yes.*G01/s);
  await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(8);
  await expectText(getPanel(page, "Alarms"), "No active alarm");
  await saveScreenshot(page, "normal");
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("20");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), "This opens");
  standIn.runCommand("fail", "feeder:F100,F200,F300");
  standIn.runCommand("trip", "G01");
  await checkOutdatedPreview(page, standIn);
  await expectText(getPanel(page, "Alarms"), /G01 tripped at 1\d\d\.\d MW/);
  await expectText(getGroup(page, "Load shed"), /\b1[5-8]\d\.\d MW/);
  await clickButton(
    page.getByRole("listitem").filter({ hasText: "Relays unreachable: 3" }),
    "Acknowledge",
  );
  await expectText(getPanel(page, "Alarms"), /Feeders open.*Acknowledged by operator/s);
  // The second click of a double click, on another alarm.
  await page.getByRole("button", { name: "Acknowledge" }).first().click({ trial: true });
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
  // An acknowledgement ends when its alarm spreads, as to a relay that a busy host delays by 1 s.
  const commands: Schemas["AuditEntry"][] = standIn.runCommand("audit").items;
  expect(commands.filter(({ description }) => description.startsWith("Acknowledge"))).toMatchObject(
    [{ description: "Acknowledge alarm relay_unreachable", accepted: true }],
  );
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
  await page.getByLabel("Continuity price").fill("9,5");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), /F002\s+\d+\s+\d+\s+9\.5/);
  await saveScreenshot(page, "settings");
  await confirmCommand(page, "Apply");
  await expectText(getPanel(page, "Overrides"), /F002\s+9\.5/);
  await confirmCommand(page, "Reset price");
  await expectNotice(page, "Accepted: Remove the price override of F002");
  await page.getByLabel("Feeders, separated").fill("F003");
  await page.getByLabel("Protection").selectOption("protect");
  await clickButton(page, "Preview");
  await confirmCommand(page, "Apply");
  await expectText(getPanel(page, "Overrides"), /F003\s+default.*protection pending/);
}

async function checkLines(page: Page) {
  const panel = getPanel(page, "Lines out of service");
  await panel.getByRole("combobox").selectOption({ index: 1 });
  await confirmCommand(page, "Mark out of service");
  await expectText(panel, "Remove mark");
  await saveScreenshot(page, "overrides");
}

async function checkFilters(page: Page, standIn: StandIn) {
  await selectPage(page, "Table");
  const table = getPanel(page, "Ranked table");
  await table.getByLabel("Relay mode").selectOption("unreachable");
  await expectText(table, /\b3 rows/);
  await table.getByLabel("Relay mode").selectOption("");
  await table.getByLabel("Breaker").selectOption("open");
  await expectText(table, `\n${await checkOpenCount(page, standIn)} rows`);
}

async function checkArming(page: Page) {
  await page.getByRole("link", { name: /Shadow mode: .* MW will not be shed/ }).click();
  await confirmCommand(page, "Arm");
  await expectText(getPanel(page, "Shadow mode"), "Arming pending: F013");
  await saveScreenshot(page, "shadow");
}

/** Isolates every relay while feeders are open, and finds one more open on site. */
async function checkLastKnownFigures(page: Page, standIn: StandIn) {
  const { open_count, shed_mw } = readStatus(standIn).fleet;
  standIn.runCommand("fail", "all", "--type", "isolate");
  await expectText(page.getByRole("banner"), "460 breakers unread");
  await expectText(
    getGroup(page, "Load shed"),
    `${shed_mw.toFixed(1)} MW last known\n${open_count} feeders`,
  );
  await expectText(getGroup(page, "Event log"), "Unconfirmed");
  await selectPage(page, "Overview");
  await expectText(getPanel(page, "Alarms"), "no reachable relay reads");
  await saveScreenshot(page, "last-known");
  await selectPage(page, "Table");
  await expectText(getPanel(page, "Ranked table"), "? was open");
  await saveScreenshot(page, "last-known-table");
  await selectPage(page, "Restore");
  const checks = getPanel(page, "Field checks");
  await checks.getByLabel("Substation with").selectOption("S01");
  await checks.getByLabel("F001").waitFor();
  for (const select of await checks.getByLabel(/^F\d+/).all()) await select.selectOption("open");
  await confirmCommand(page, "Record check");
  await expectText(checks, /S01\s+F001/);
  await expect
    .poll(() => readStatus(standIn).fleet.last_known_open_count)
    .toBeGreaterThan(open_count);
  await expectText(
    getGroup(page, "Progress"),
    `Still open: ${readStatus(standIn).fleet.last_known_open_count} feeders`,
  );
  await saveScreenshot(page, "field-check");
  standIn.runCommand("heal");
  await expectText(getGroup(page, "Load shed"), `MW\n${open_count} feeders`);
  await selectPage(page, "Alarms");
  await expectText(
    page.getByRole("listitem").filter({ hasText: "no reachable relay" }),
    /cleared.*Acknowledge/s,
  );
  await expectText(getPanel(page, "Alarm history"), /Relays unreachable: 3.*operator/);
  await saveScreenshot(page, "alarms");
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
  await expectText(getPanel(page, "Event log"), /bound \d+\.\d MW, rank \d+/);
  await expectText(getPanel(page, "Operator commands"), /operator.*refused/);
  expect((await downloadFile(page, "Download CSV")).trim().split("\n")).toHaveLength(openCount + 1);
  await saveScreenshot(page, "log");
}

/** Starts a restore of all feeders, and begins the next entry before the answer arrives. */
async function checkLateAcceptance(page: Page) {
  const unblockCommand = await blockRequests(page, /v1\/restore$/);
  await confirmCommand(page, "Restore");
  await page.getByLabel("Scope").selectOption("feeders");
  unblockCommand();
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
  await expectNotice(page, "Accepted: Restore all");
  expect(await page.getByLabel("Scope").inputValue()).toBe("feeders");
  await page.unrouteAll();
}

async function checkRestore(page: Page, standIn: StandIn) {
  await selectPage(page, "Restore");
  const [openFeeders, tags] = [
    getPanel(page, "2. Review the open feeders"),
    getPanel(page, "Do-not-close tags"),
  ];
  const firstFeeder = await openFeeders.getByRole("cell").first().innerText();
  for (const note of ["Crew 1", "Crew 2"]) {
    await expect.poll(() => tags.getByLabel("Feeders").inputValue()).toBe("");
    await tags.getByLabel("Feeders").fill(firstFeeder);
    await tags.getByLabel("Note").fill(note);
    await clickButton(tags, "Add tag");
  }
  await clickButton(tags.getByRole("row", { name: "Crew 2" }), "Remove");
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted: Remove tag");

  await selectPage(page, "Overview");
  await expect
    .poll(() => readStatus(standIn).steady_duration_s, { timeout: 60_000, interval: 500 })
    .toBeGreaterThan(30);
  await saveScreenshot(page, "overview");
  await selectPage(page, "Restore");
  await expect.poll(() => page.getByText("✓ Met").count()).toBe(5);
  const openCount = await checkOpenCount(page, standIn);
  await checkLateAcceptance(page);
  await expectText(getGroup(page, "Progress"), /Restore running.*Switched [1-9]/s);
  await saveScreenshot(page, "restore");
  await clickButton(page, "Abort");
  await expectText(getGroup(page, "Progress"), "Restore aborted");
  expect(readStatus(standIn).fleet.open_count).toBeLessThan(openCount);
  await expectText(openFeeders.getByRole("row", { name: firstFeeder }), "tagged");
  await selectPage(page, "Log");
  await expectText(getPanel(page, "Closings"), /F\d+\s+S\d+\s+operator.*\d s/s);
  await saveScreenshot(page, "closings");
}

/** The paused leader is also the coordinator that served the page. */
async function checkFailover(page: Page, standIn: StandIn, leader: number) {
  // A new order between the preview and the command would refuse the shed.
  await expect
    .poll(() => standIn.runCommand("settings").activation_s, { timeout: 60_000, interval: 500 })
    .toBeNull();
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("400");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), /Disconnect \d+% of the connected load/);
  await saveScreenshot(page, "shed-preview");
  await clickButton(page, "Cancel");
  await page.getByLabel("Amount in MW").fill("2,5");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), /This opens \d feeder/);
  standIn.signalCoordinator(leader, "SIGSTOP");
  await clickButton(page, "Confirm");
  await expectText(
    getGroup(page, "Connected to"),
    new RegExp(`Coordinator [^${leader}]\\s+Leader [^${leader}]`),
  );
  await expectNotice(page, "Accepted: Shed 2.5 MW");
  await expectText(getGroup(page, "Progress"), /Manual shed completed.* of 2\.5 MW/s);
  await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  await saveScreenshot(page, "failover");
  await page.reload();
  await expectText(getGroup(page, "Connected to"), new RegExp(`Coordinator [^${leader}]`));
}

async function checkWhatIf(page: Page, standIn: StandIn) {
  await selectPage(page, "What if");
  await page.getByLabel("Units, separated by commas").fill("G99");
  await clickButton(page, "Simulate");
  await expectText(page.getByRole("alert"), /units\.csv.*G99/);
  await page.getByLabel("Units, separated by commas").fill("G02");
  await clickButton(page, "Simulate");
  await expectText(getGroup(page, "Result"), /Loss of G02.*\d+ feeders.*between 49\.\d+ and 50/s);
  await expect.poll(() => getPanel(page, "Simulated frequency").locator("canvas").count()).toBe(1);
  await saveScreenshot(page, "what-if");
  const result = standIn.runCommand("what-if", "--units", "G01", "--dispatch", "peak");
  expect(result).toMatchObject({ state: "covered", deficit_mw: 170 });
}

async function checkStaleView(page: Page, standIn: StandIn) {
  await selectPage(page, "Overview");
  await expectText(getPanel(page, "Are we covered?"), "G02");
  const tripTime = page.getByRole("listitem").filter({ hasText: "G01 tripped" }).locator("time");
  const expectedTime = (await tripTime.innerText()).slice(0, 19);
  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGSTOP"));
  await expectText(page.getByRole("alert"), /STALE.*No coordinator answered/);
  await saveScreenshot(page, "stale");
  await clickButton(page, "Acknowledge");
  await expectNotice(page, "Sending");
  const url = page.url();
  await page.goto("about:blank");
  // The supervisor restarts them.
  standIn.urls.forEach((_, index) => standIn.signalCoordinator(index, "SIGKILL"));
  await expect.poll(() => page.goto(url)).toBeTruthy();
  await expectNotice(page, "Outcome unknown: Acknowledge alarm");
  await expectText(tripTime, expectedTime);
  await saveScreenshot(page, "unknown-outcome");
  await clickButton(page, "Retry");
  await expectNotice(page, "Accepted: Acknowledge alarm");
  await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  await checkOpenCount(page, standIn);
}

test(
  "operates the real cluster through a trip, a restore and coordinator failures",
  { timeout: 300_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn();
    const leader = await waitForLeader(standIn);
    await signIn(page, standIn.urls[leader]!, standIn.token);
    standIn.runCommand("shadow", "F013");
    await checkTrip(page, standIn);
    await checkRefusedRestore(page);
    await checkSettings(page);
    await checkLines(page);
    await checkFilters(page, standIn);
    await checkRecords(page, standIn);
    await checkRestore(page, standIn);
    await checkArming(page);
    await checkLastKnownFigures(page, standIn);
    await checkFailover(page, standIn, leader);
    await checkWhatIf(page, standIn);
    await checkStaleView(page, standIn);
  },
);
