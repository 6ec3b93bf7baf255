import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Schemas } from "../src/api/types";
import {
  clickButton,
  confirmCommand,
  downloadFile,
  expectNotice,
  expectText,
  getGroup,
  getPanel,
  openPage,
  selectPage,
  signIn,
  submitReplacedShed,
} from "./browser";
import { readStatus, type StandIn, startStandIn } from "./stand_in";

const LONG_POLL = { timeout: 90_000, interval: 500 };

function listOpenFeeders(standIn: StandIn, substation: string) {
  const items: Schemas["OpenFeeder"][] = standIn.runCommand("restore", "--limit", "0").items;
  return items.filter((row) => row.substation === substation).map((row) => row.feeder);
}

async function isolateSubstation(standIn: StandIn) {
  standIn.runCommand("fail", "substation:S01", "--type", "isolate");
  await expect.poll(() => readStatus(standIn).fleet.unknown_count).toBeGreaterThan(0);
}

async function recordFieldCheck(page: Page, openFeeders: string[]) {
  const checks = getPanel(page, "Field checks");
  await checks.getByLabel("Substation with").selectOption("S01");
  await checks.getByLabel("F001").waitFor();
  for (const select of await checks.getByLabel(/^F\d+/).all()) await select.selectOption("closed");
  for (const feeder of openFeeders) await checks.getByLabel(feeder).selectOption("open");
  await confirmCommand(page, "Record check");
  await expectNotice(page, "Accepted: Record a field check");
}

/** Returns the text of the refusal. */
async function restoreFeeder(page: Page, feeder: string) {
  await page.getByLabel("Scope").selectOption("feeders");
  await getPanel(page, "3. Restore").locator("input").fill(feeder);
  await confirmCommand(page, "Restore");
  await expectNotice(page, `Refused: Restore ${feeder}`);
  const text = await page.locator(".notice.warning").innerText();
  await clickButton(page, "Dismiss");
  return text;
}

async function checkSettingsMarks(page: Page, standIn: StandIn) {
  await selectPage(page, "Settings");
  standIn.runCommand("settings", "--feeders", "F200", "--protect");
  standIn.runCommand("settings", "--feeders", "F201", "--inhibit", "60");
  standIn.runCommand("settings", "--feeders", "F202", "--price", "123456789");
  const price = page.getByRole("cell", { name: "123456789" });
  expect(await price.evaluate((cell) => cell.scrollWidth - cell.clientWidth)).toBe(0);
  await page.getByLabel("Order within").selectOption("rotate");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), /change that is pending.*first 100 feeders/s);
}

async function checkLatePreview(page: Page) {
  await submitReplacedShed(page);
  await expectText(page.getByRole("dialog"), "Shed 20 MW");
  await clickButton(page, "Cancel");
  await page.unrouteAll();
}

/** S01 is cut off, and the second trip is shed from a table that omits the first one's feeders. */
async function tripTwoUnits(standIn: StandIn) {
  standIn.runCommand("trip", "G01");
  await expect.poll(() => readStatus(standIn).fleet.shed_mw).toBeGreaterThan(130);
  const version = readStatus(standIn).table!.version;
  await expect.poll(() => readStatus(standIn).table!.version).toBeGreaterThan(version + 2);
  standIn.runCommand("trip", "G08");
}

async function checkUnloggedOpening(page: Page) {
  await selectPage(page, "Restore");
  await expectText(page.getByLabel("Frequency steady"), "Met", LONG_POLL);
  await recordFieldCheck(page, ["F001"]);
  await expectText(page.getByLabel("Event log complete"), /Met.*log lacks.*: 1\./s);
  await confirmCommand(page, "Restore");
  await expectNotice(page, /Refused: Restore all.*only a field check found open/s);
  await clickButton(page.locator(".notice.warning"), "Dismiss");
}

async function checkIncident(page: Page) {
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), "ended", LONG_POLL);
  await clickButton(page, "Incident 1");
  const report = await downloadFile(page, "Download report");
  expect(report.match(/Relays that failed to act.*Sequence of/s)![0]).not.toContain("S01");
  const explanation = report.match(/Why the next rank stayed closed.*/s)![0];
  expect(explanation).toMatch(/\b\d{3}\.\d+ MW ranked before|may have opened/);
}

async function checkTaggedFeeder(page: Page, standIn: StandIn) {
  await selectPage(page, "Restore");
  const feeder = listOpenFeeders(standIn, "S02")[0]!;
  const tags = getPanel(page, "Do-not-close tags");
  await tags.getByLabel("Feeders").fill(feeder);
  await tags.getByRole("button", { name: "Add tag" }).dblclick();
  await expectText(tags, feeder);
  await expect.poll(() => page.getByText("✓ Met").count(), LONG_POLL).toBe(5);
  expect(await restoreFeeder(page, "F202")).not.toContain(feeder);
  expect(await tags.getByRole("row", { name: feeder }).count()).toBe(1);
}

async function checkFeedersFoundClosed(page: Page, standIn: StandIn) {
  await expectText(getPanel(page, "Field checks"), "superseded");
  // A table omits relays that were cut off for long, so they need not have opened. They rank first.
  standIn.runCommand("shed", "10");
  await expect
    .poll(() => standIn.runCommand("restore").manual_shed.status, LONG_POLL)
    .toBe("completed");
  await expect.poll(() => listOpenFeeders(standIn, "S01").length).toBeGreaterThan(1);
  const expectedCount = readStatus(standIn).fleet.open_count - 2;
  const openFeeders = listOpenFeeders(standIn, "S01");
  await isolateSubstation(standIn);
  await recordFieldCheck(page, openFeeders.slice(2));
  await expectText(getGroup(page, "Load shed"), `\n${expectedCount} feeders`);
  await expectText(getPanel(page, "2. Review the open feeders"), `${expectedCount} rows`);
}

/** A relay's table is often newer than a follower's. */
async function checkActiveProtection(page: Page, standIn: StandIn) {
  await selectPage(page, "Settings");
  await expectText(getPanel(page, "Overrides"), /F200.*protected\s+F201.*ended/, LONG_POLL);
  const rows = await page.evaluate(
    async ({ urls, token }) => {
      const rows: Schemas["TableRow"][] = [];
      for (let index = 0; index < 90; ++index) {
        const response = await fetch(`${urls[index % urls.length]}/api/v1/table?search=F200`, {
          headers: { Authorization: `Bearer ${token}` },
        });
        if (response.ok) rows.push(...(await response.json()).items);
        await new Promise((resolve) => setTimeout(resolve, 30));
      }
      return rows;
    },
    { urls: standIn.urls, token: standIn.token },
  );
  const states = rows
    .filter((row) => row.relay_mode !== "unreachable")
    .map((row) => row.block_state);
  expect(new Set(states)).toEqual(new Set(["active"]));
}

async function checkPreviewDuringShed(page: Page, standIn: StandIn) {
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("5");
  standIn.runCommand("shed", "100");
  await expectText(getGroup(page, "Progress"), "Manual shed running");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), "includes the remainder of the running shed");
  await clickButton(page, "Cancel");
}

test(
  "states only what is known about field checks, refusals, previews and an incident",
  { timeout: 300_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn();
    await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(8);
    await signIn(page, standIn.urls[0]!, standIn.token);
    await checkSettingsMarks(page, standIn);
    await checkLatePreview(page);
    await isolateSubstation(standIn);
    await checkUnloggedOpening(page);
    await tripTwoUnits(standIn);
    await expectText(getPanel(page, "Field checks"), "void");
    await checkIncident(page);
    standIn.runCommand("heal");
    await checkTaggedFeeder(page, standIn);
    await checkFeedersFoundClosed(page, standIn);
    await checkActiveProtection(page, standIn);
    await checkPreviewDuringShed(page, standIn);
  },
);
