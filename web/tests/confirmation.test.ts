import { expect, test } from "vitest";
import {
  blockRequests,
  clickButton,
  confirmCommand,
  expectNotice,
  expectText,
  getPanel,
  selectPage,
  submitReplacedShed,
} from "./browser";
import { type MockCluster, openMockedConsole, START_TIME_S } from "./mock_cluster";

function setAlarms(cluster: MockCluster, ids: string[]) {
  const items = ids.map((id) => ({
    id,
    message: id,
    severity: "warning",
    raised_s: START_TIME_S,
    cleared_s: null,
    acknowledged_by: null,
    feeders: [],
  }));
  cluster.responses.set("/alarms", { items });
}

test("sends the previewed feeders with a shed, and marks an old preview", async () => {
  const { cluster, page } = await openMockedConsole();
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("20");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), "STALE");
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted");
  expect(cluster.commands[0]?.previewed_feeders).toEqual(["Mill/1 #A", "Mill/2 #A"]);
});

test("discards the late preview of a replaced amount", async () => {
  const { cluster, page } = await openMockedConsole();
  await submitReplacedShed(page);
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toMatchObject([{ mw: 20 }]);
});

test("ignores the second click of a double click, on whichever alarm it lands", async () => {
  const { cluster, page } = await openMockedConsole();
  setAlarms(cluster, ["first", "second", "third"]);
  const buttons = page.getByRole("button", { name: "Acknowledge" });
  await buttons.nth(1).click({ trial: true });
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await buttons.first().click();
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toMatchObject([{ path: "/alarms/first/acknowledgement" }]);
});

test("ignores a click on an alarm that has just moved or appeared", async () => {
  const { cluster, page } = await openMockedConsole();
  setAlarms(cluster, ["first", "second"]);
  const panel = getPanel(page, "Alarms");
  await panel.getByRole("button").first().click({ trial: true });
  await panel.getByRole("list").evaluate((list) => {
    const clickAll = () => list.querySelectorAll("button").forEach((button) => button.click());
    new MutationObserver(() => setTimeout(clickAll)).observe(list, { childList: true });
  });
  setAlarms(cluster, ["newest", "first", "second"]);
  await clickButton(panel.getByRole("listitem").filter({ hasText: "newest" }), "Acknowledge");
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toMatchObject([{ path: "/alarms/newest/acknowledgement" }]);
});

test("keeps the next restore entry when the previous one is accepted", async () => {
  const { page } = await openMockedConsole();
  const unblockCommand = await blockRequests(page, /v1\/restore$/);
  await selectPage(page, "Restore");
  const feeders = getPanel(page, "3. Restore").locator("input");
  await page.getByLabel("Scope").selectOption("feeders");
  await feeders.fill("F1");
  await confirmCommand(page, "Restore");
  await feeders.fill("F2");
  unblockCommand();
  await expectNotice(page, "Accepted");
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
  expect(await page.getByLabel("Scope").inputValue()).toBe("feeders");
  expect(await feeders.inputValue()).toBe("F2");
});

test("keeps the next settings entry when the previous one is accepted", async () => {
  const { page } = await openMockedConsole();
  const unblockCommand = await blockRequests(page, /v1\/settings$/);
  await selectPage(page, "Settings");
  await page.getByLabel("Reserve credit").fill("0.5");
  await clickButton(page, "Preview");
  await confirmCommand(page, "Apply");
  await page.getByLabel("Reserve credit").fill("0.7");
  unblockCommand();
  await expectNotice(page, "Accepted");
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
  expect(await page.getByLabel("Reserve credit").inputValue()).toBe("0.7");
});

test("adds one tag for an entry that is submitted twice", async () => {
  const { cluster, page } = await openMockedConsole();
  const unblockCommand = await blockRequests(page, /v1\/tags$/);
  await selectPage(page, "Restore");
  await getPanel(page, "Do-not-close tags").getByLabel("Feeders").fill("F1");
  await page.keyboard.press("Enter");
  await page.keyboard.press("Enter");
  unblockCommand();
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
  expect(new Set(cluster.commands.map((command) => command.request_id)).size).toBe(1);
});

test("names the tags that a removal's dialog says will remain", async () => {
  const { cluster, page } = await openMockedConsole();
  const tags = [1, 2].map((id) => ({
    id,
    feeder: "F1",
    operator: "Bo",
    note: "",
    created_s: START_TIME_S,
  }));
  cluster.responses.set("/tags", { items: tags });
  await selectPage(page, "Restore");
  await page.getByRole("button", { name: "Remove" }).first().click();
  await expectText(page.getByRole("dialog"), "keeps 1 other tag");
  cluster.responses.set("/tags", { items: tags.slice(0, 1) });
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toMatchObject([{ tag_ids: [1], remaining_tag_ids: [2] }]);
});

test("names the plan that was shown when End now was clicked", async () => {
  const { cluster, page } = await openMockedConsole();
  const setPlan = (id: number, operator: string) => {
    const lists = { tariffs: [], substations: [], open_feeders: [], failed_feeders: [] };
    const times = { start_s: START_TIME_S, end_s: START_TIME_S + 600, slot_duration_s: 60 };
    const amounts = { requested_mw: 5, open_mw: 0, open_count: 0 };
    const plan = { id, operator, status: "running", ...lists, ...times, ...amounts };
    cluster.responses.set("/rotating-outage", { total_count: 0, items: [], tariffs: [], plan });
  };
  setPlan(1, "Ana");
  await selectPage(page, "Rotation");
  await clickButton(page, "End now");
  setPlan(2, "Bo");
  await expectText(page.locator(".program"), "planned by Bo");
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toMatchObject([{ action: "end", plan_id: 1 }]);
});

test("confirms a change on Enter in its reason, and offers no second Apply for a proposal", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.commandOutcome = {
    accepted: false,
    reason: "awaiting_approval",
    message: "",
    feeders: [],
  };
  await selectPage(page, "Settings");
  await page.getByLabel("Reserve credit").fill("0.5");
  await clickButton(page, "Preview");
  await clickButton(page, "Apply");
  await clickButton(page, "Cancel");
  await clickButton(page, "Apply");
  await page.getByLabel("Reason, for the audit trail").fill("new contract");
  await page.keyboard.press("Enter");
  await expectNotice(page, "Awaiting approval");
  expect(cluster.commands).toMatchObject([{ reserve_credit: 0.5, note: "new contract" }]);
  await expect.poll(() => page.getByRole("button", { name: "Apply" }).count()).toBe(0);
});
