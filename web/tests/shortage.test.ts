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
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import {
  readStatus,
  type StandIn,
  startStandIn,
  waitForLeader,
  writeWebhookDeployment,
} from "./stand_in";
import { type Delivery, startWebhookReceiver } from "./webhook_receiver";

/** UTC+05:45 all year. */
const TIME_ZONE = "Asia/Kathmandu";
const ZONE_OFFSET_S = 20_700;
const NAMED_FEEDER = "F001";

const formatLocalTime = (timeS: number) =>
  new Date((timeS + ZONE_OFFSET_S) * 1000).toISOString().slice(0, 19);

const readOutage = (standIn: StandIn): Schemas["RotatingOutage"] =>
  standIn.runCommand("rotating-outage");

async function checkNamedShed(page: Page) {
  await selectPage(page, "Manual shed");
  await page.getByLabel("Feeders, separated").fill("F999");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("alert"), 'unknown feeder "F999"');
  await page.getByLabel("Feeders, separated").fill(NAMED_FEEDER);
  await confirmCommand(page, "Shed");
  await expectText(getGroup(page, "Progress"), /Manual shed completed.*Switched 1 feeder/s);
}

/** Returns the feeders of each of two slots of 30 s. */
async function checkPlan(page: Page, standIn: StandIn) {
  await selectPage(page, "Rotation");
  // A browser omits zero seconds from the value of a date input.
  const endTime = formatLocalTime(readStatus(standIn).time_s + 58).replace(/:00$/, "");
  await page.getByLabel("Amount in MW").fill("4");
  await page.getByLabel("End (local)").fill(endTime);
  await page.getByLabel("Slot length").fill("0,5");
  await page.getByLabel("Tariffs").fill("residential_basic");
  await clickButton(page, "Plan");
  await expectText(
    page.getByRole("dialog"),
    /4\.0 MW.*residential_basic.*The first of 2 slots starts now/s,
  );
  await saveScreenshot(page, "outage-preview");
  await clickButton(page, "Confirm");
  await expectText(getPanel(page, "Slots"), endTime.replace("T", " "));
  const notices = await downloadFile(page, "Download notice list");
  expect(notices).toContain('+05:45,"F');
  return ["1", "2"].map((slot) =>
    notices
      .split("\r\n")
      .map((row) => row.split(","))
      .filter((cells) => cells[0] === slot)
      .map((cells) => cells[3]!.slice(1, -1))
      .sort(),
  );
}

async function expectOpenFeeders(standIn: StandIn, feeders: string[] | undefined) {
  await expect
    .poll(() => readOutage(standIn).plan!.open_feeders, { timeout: 60_000, interval: 500 })
    .toEqual(feeders);
}

/** The next leader changes the groups. */
async function checkRotation(page: Page, standIn: StandIn, groups: string[][]) {
  await expectOpenFeeders(standIn, groups[0]);
  await clickButton(page, "Suspend");
  await expectText(page.getByRole("banner"), "A rotating outage is suspended");
  await expect
    .poll(() => JSON.stringify(standIn.runCommand("alarm-history")))
    .toContain("rotating_outage_halted");
  standIn.signalCoordinator(await waitForLeader(standIn), "SIGKILL");
  await confirmCommand(page, "Resume");
  await expectNotice(page, "Accepted: Rotating outage: resume");
  await expect
    .poll(() => readOutage(standIn).items[0]?.slot, { timeout: 60_000, interval: 500 })
    .toBe(2);
  await expectOpenFeeders(standIn, readOutage(standIn).items[0]!.feeders.sort());
  expect(readOutage(standIn).plan!.open_feeders).toContain(groups[1]![0]);
  await saveScreenshot(page, "rotating-outage");
  await confirmCommand(page, "End now");
  await expectText(getGroup(page, "Progress"), /Rotating outage completed.*Off now: 0 feeders/s);
  expect(readStatus(standIn).fleet.open_count).toBe(1);
  expect(standIn.runCommand("incidents").total_count).toBe(0);
}

/** Compares the console's figures with the closings that the log lists. */
async function checkAccounting(page: Page, standIn: StandIn) {
  await selectPage(page, "Restore");
  const [{ off_since_s }] = standIn.runCommand("restore").items;
  await expectText(
    getPanel(page, "2. Review the open feeders"),
    formatLocalTime(off_since_s).slice(11),
  );
  await saveScreenshot(page, "off-since");
  await selectPage(page, "Outages");
  const closings: Schemas["Closing"][] = standIn.runCommand("closings").items;
  const customerMinutes = closings.reduce(
    (sum, { feeder, outage_duration_s }) =>
      sum + (standIn.runCommand("table", feeder).items[0].customer_count * outage_duration_s!) / 60,
    0,
  );
  await expectText(
    getGroup(page, "Cause"),
    new RegExp(`manual\\s+1\\s+1\\s.*rotating\\s+${closings.length}\\s+0\\s+0\\s`, "s"),
  );
  const row = (await downloadFile(page, "Download CSV"))
    .split("\r\n")
    .find((line) => line.includes(",rotating,"));
  expect(Number(row!.split(",")[10])).toBeCloseTo(customerMinutes, 1);
  await saveScreenshot(page, "outages");
}

/** Keeps the number of running oscillators in the root element's `data-oscillators`. */
function countTones(page: Page) {
  return page.addInitScript(() => {
    let count = 0;
    for (const [name, change] of [
      ["start", 1],
      ["stop", -1],
    ] as const) {
      OscillatorNode.prototype[name] = function (this: OscillatorNode) {
        document.documentElement.dataset.oscillators = String((count += change));
        AudioScheduledSourceNode.prototype[name].call(this);
      };
    }
  });
}

/** The shed has raised an alarm. */
async function checkSound(page: Page) {
  const readCount = () => page.locator("html").getAttribute("data-oscillators");
  await expect.poll(readCount).toBe("2");
  await clickButton(page, "Silence");
  await expect.poll(readCount).toBe("0");
}

/** The alarm of the suspension was raised under one leader, and cleared under the next. */
async function checkDeliveries(deliveries: Delivery[]) {
  const listAccepted = () =>
    deliveries
      .filter(({ isAccepted }) => isAccepted)
      .map(({ body }) => `${body.alarm} ${body.event}`);
  await expect
    .poll(listAccepted)
    .toEqual(
      expect.arrayContaining([
        "load_shed raised",
        "rotating_outage_halted raised",
        "rotating_outage_halted cleared",
      ]),
    );
  expect(deliveries.find(({ body }) => body.alarm === "load_shed")).toMatchObject({
    authorization: "Bearer secret",
    body: { feeders: [NAMED_FEEDER] },
  });
}

test("runs a shortage on the real cluster through a failover", { timeout: 200_000 }, async () => {
  const page = await openPage({ timezoneId: TIME_ZONE, viewport: { width: 1200, height: 900 } });
  await countTones(page);
  const webhook = await startWebhookReceiver();
  const standIn = await startStandIn((directory) => writeWebhookDeployment(directory, webhook.url));
  await signIn(page, standIn.urls[0]!, standIn.token);
  await expectText(getGroup(page, "Relays armed"), "460 of 460");
  await checkNamedShed(page);
  await checkSound(page);
  await checkRotation(page, standIn, await checkPlan(page, standIn));
  await checkAccounting(page, standIn);
  await checkDeliveries(webhook.deliveries);
  await clickButton(page, "Time zone");
  await expectText(getPanel(page, "Outage accounting"), "From (UTC");
});
