import { expect, test } from "vitest";
import { COMMAND_TIMEOUT_MS } from "../src/api/client";
import {
  clickButton,
  confirmCommand,
  expectNotice,
  expectText,
  getPanel,
  selectPage,
} from "./browser";
import { openMockedConsole } from "./mock_cluster";

const commonFields = {
  request_id: expect.any(String),
  issued_s: expect.any(Number),
};

test("lets a viewer preview settings but not apply them", async () => {
  const { page } = await openMockedConsole({ token: "viewer" });
  await selectPage(page, "Settings");
  await page.getByLabel("Reserve credit").fill("0.5");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), "Previewed.");
  expect(await page.getByRole("button", { name: "Apply" }).isDisabled()).toBe(true);
});

test("sends a manual shed only after confirmation", async () => {
  const { cluster, page } = await openMockedConsole();
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("200");
  // A repeated Enter activates Cancel.
  await page.keyboard.press("Enter");
  await expectText(page.getByRole("dialog"), "Shed 200 MW");
  await page.keyboard.press("Enter");
  await page.locator("dialog").waitFor({ state: "detached" });
  await page.getByLabel("Amount in MW").fill("2,5");
  await confirmCommand(page, "Shed");
  await expectNotice(page, /Accepted: Shed 2\.5 MW.*Sent 2008-01-10 /s);
  expect(cluster.commands).toEqual([
    { ...commonFields, path: "/shed", mw: 2.5, previewed_feeders: ["Mill/1 #A", "Mill/2 #A"] },
  ]);
  await expect.poll(() => page.getByLabel("Amount in MW").inputValue()).toBe("");
});

test("retries a command with the same request_id after its responses are lost", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.shouldDropCommandResponses = true;
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("20");
  await confirmCommand(page, "Shed");
  await expectNotice(page, "Outcome unknown", { timeout: COMMAND_TIMEOUT_MS + 8_000 });
  cluster.shouldDropCommandResponses = false;
  await clickButton(page, "Retry");
  await expectNotice(page, "Accepted");
  expect(cluster.commands.length).toBeGreaterThan(2);
  expect(new Set(cluster.commands.map((command) => command.request_id)).size).toBe(1);
});

test("sends a resubmitted shed with the request_id of the one whose outcome is unknown", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.shouldDropCommandResponses = true;
  const submitShed = async () => {
    await selectPage(page, "Manual shed");
    await page.getByLabel("Amount in MW").fill("20");
    await confirmCommand(page, "Shed");
  };
  const countRequestIds = () => new Set(cluster.commands.map((item) => item.request_id)).size;
  await submitShed();
  await expect.poll(countRequestIds).toBe(1);
  await page.reload();
  await expectNotice(page, "Outcome unknown");
  cluster.shouldDropCommandResponses = false;
  await submitShed();
  await expectNotice(page, "Accepted");
  expect(countRequestIds()).toBe(1);
  await submitShed();
  await expect.poll(countRequestIds).toBe(2);
});

test("keeps the request_id of a repeated shed if the first resolves during its confirmation", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.shouldDropCommandResponses = true;
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("20");
  await confirmCommand(page, "Shed");
  await expect.poll(() => cluster.commands.length).toBeGreaterThan(0);
  await page.reload();
  await expectNotice(page, "Outcome unknown");
  await page.getByLabel("Amount in MW").fill("20");
  await clickButton(page, "Shed");
  await expectText(page.getByRole("dialog"), "Shed 20 MW");
  cluster.shouldDropCommandResponses = false;
  cluster.responses.set("/audit", { items: [{ accepted: true, message: "Found." }] });
  await expectNotice(page, /Accepted.*Found/s);
  await clickButton(page, "Confirm");
  await expectNotice(page, "Committed.");
  expect(new Set(cluster.commands.map((command) => command.request_id)).size).toBe(1);
});

test.each(["Retry", "resubmission"])(
  "keeps an outcome unknown if its %s gets status 403",
  async (repetition) => {
    const { cluster, page } = await openMockedConsole();
    cluster.shouldDropCommandResponses = true;
    await selectPage(page, "Restore");
    await confirmCommand(page, "Restore");
    await expect.poll(() => cluster.commands.length).toBeGreaterThan(0);
    await page.reload();
    await expectNotice(page, "Outcome unknown");
    cluster.shouldForbidCommands = true;
    await (repetition === "Retry" ? clickButton(page, "Retry") : confirmCommand(page, "Restore"));
    await expectNotice(page, "forbidden");
    await expectNotice(page, "Outcome unknown");
    expect(await page.evaluate(() => localStorage.length)).toBe(1);
  },
);

test("does not reuse the request_id of another tab's command", async () => {
  const { cluster, page } = await openMockedConsole();
  await selectPage(page, "Restore");
  const command = { path: "/restore", title: "Restore all shed feeders", requestId: "other-tab" };
  await page.evaluate(
    (text) => localStorage.setItem("command/Ana/other-tab", text),
    JSON.stringify(command),
  );
  await confirmCommand(page, "Restore");
  await expectNotice(page, "Accepted");
  expect(cluster.commands[0]?.request_id).not.toBe(command.requestId);
});

test("previews a large manual shed, and requires a second confirmation", async () => {
  const { cluster, page } = await openMockedConsole();
  await selectPage(page, "Manual shed");
  await page.getByLabel("Amount in MW").fill("700");
  await confirmCommand(page, "Shed");
  await expectText(page.getByRole("dialog"), /70,000 customers.*88%.*rural.*Mill\/2 #A/s);
  expect(cluster.commands).toEqual([]);
  await page.getByRole("checkbox").check();
  await clickButton(page, "Confirm");
  await expectNotice(page, "Accepted: Shed 700 MW");
});

test("keeps an unknown outcome across a reload, and resolves it from the audit trail", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.shouldDropCommandResponses = true;
  await selectPage(page, "Restore");
  await confirmCommand(page, "Restore");
  await expectNotice(page, "Sending");
  await page.reload();
  await expectNotice(page, "Outcome unknown: Restore all");
  const attemptCount = cluster.commands.length;
  cluster.responses.set("/audit", { items: [{ accepted: false, message: "No headroom." }] });
  await expectNotice(page, /Refused: Restore all.*No headroom/s);
  expect(cluster.commands).toHaveLength(attemptCount);
  await expect.poll(() => page.evaluate(() => localStorage.length)).toBe(0);
});

test("removes one of two tags by its id", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.responses.set("/tags", { items: [7, 8].map((id) => ({ id, feeder: "A", note: "" })) });
  await selectPage(page, "Restore");
  await clickButton(page, "Remove");
  await expectText(page.getByRole("dialog"), "keeps 1 other tag.");
  await clickButton(page, "Confirm");
  await expect.poll(() => cluster.commands[0]?.tag_ids).toEqual([7]);
});

test("applies only the previewed settings, with 0 as a value", async () => {
  const { cluster, page } = await openMockedConsole();
  await selectPage(page, "Settings");
  await page.getByLabel("Feeders, separated").fill("Mill/1 #A, Mill/2 #A,");
  await page.getByLabel("Continuity price").fill("9");
  await page.getByLabel("Inhibit in minutes").fill("90");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), "Price 9.");
  await page.getByLabel("Continuity price").fill("0");
  await expect.poll(() => page.getByRole("button", { name: "Apply" }).count()).toBe(0);
  await clickButton(page, "Preview");
  await confirmCommand(page, "Apply");
  await expectNotice(page, "Accepted");
  expect(cluster.commands).toEqual([
    {
      ...commonFields,
      path: "/settings",
      feeders: ["Mill/1 #A", "Mill/2 #A"],
      continuity_price: 0,
      inhibit_duration_s: 5400,
    },
  ]);
});

test.each([
  { scope: "mw", text: "0", expected: "Maximum must be a number from 0.001" },
  { scope: "feeders", text: " ", expected: "Feeders must name at least one feeder." },
])(
  "does not turn an empty $scope scope into a restore of all feeders",
  async ({ scope, text, expected }) => {
    const { cluster, page } = await openMockedConsole();
    await selectPage(page, "Restore");
    await page.getByLabel("Scope").selectOption(scope);
    await getPanel(page, "3. Restore").locator("input").fill(text);
    await clickButton(page, "Restore");
    await expectText(page.getByRole("alert"), expected);
    expect(cluster.commands).toEqual([]);
  },
);

test("requires the position of every breaker in a field check", async () => {
  const { cluster, page } = await openMockedConsole({ feederCount: 2 });
  await selectPage(page, "Restore");
  await page.getByLabel("Substation with").selectOption("Bay 0-0");
  await page.getByLabel("Mill/1 #A").selectOption("open");
  await clickButton(page, "Record check");
  expect(await page.getByRole("dialog").count()).toBe(0);
  await page.getByLabel("Mill/2 #A").selectOption("closed");
  await confirmCommand(page, "Record check");
  await expect
    .poll(() => cluster.commands)
    .toEqual([
      {
        ...commonFields,
        path: "/field-checks",
        substation: "Bay 0-0",
        open_feeders: ["Mill/1 #A"],
      },
    ]);
});
