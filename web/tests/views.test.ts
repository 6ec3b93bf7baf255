import { expect, test } from "vitest";
import { clickButton, expectText, getGroup, getPanel, saveScreenshot, selectPage } from "./browser";
import { openMockedConsole, START_TIME_S } from "./mock_cluster";
import { makeArray, makeCoverage } from "./mock_grid";

test("rejects a wrong token", async () => {
  const { page } = await openMockedConsole({ token: "wrong" });
  await expectText(page.getByRole("alert"), "The token is not valid.");
});

test("keeps the session across a reload, until sign-out", async () => {
  const { page } = await openMockedConsole();
  await expectText(page.getByRole("banner"), "Ana (operator)");
  await page.reload();
  await clickButton(page, "Sign out");
  await page.reload();
  expect(await page.getByLabel("token").inputValue()).toBe("");
});

test("saves changed coordinator URLs, and requests a reload for an added one", async () => {
  const { cluster, page } = await openMockedConsole();
  await expectText(page.getByRole("banner"), "Ana (operator)");
  const coordinatorUrls = [0, 1, 3].map((index) => `https://coordinator-${index}.test`);
  cluster.status = { coordinator_urls: coordinatorUrls };
  await expect
    .poll(() => page.evaluate(() => sessionStorage.getItem("coordinator_urls")))
    .toBe(JSON.stringify(coordinatorUrls));
  await expectText(page.getByRole("banner"), /Reload .* https:\/\/coordinator-3\.test/);
  await clickButton(page, "Sign out");
  await page.getByLabel("token").fill("operator");
  await clickButton(page, "Sign in");
  await expectText(page.getByRole("banner"), /Reload .* https:\/\/coordinator-3\.test/);
  await page.reload();
  await expectText(page.getByRole("banner"), "Ana (operator)");
  expect(await page.getByRole("banner").innerText()).not.toContain("Reload");
});

test("uses no colour for a normal 60 Hz grid, and marks an uncovered unit", async () => {
  const { cluster, page } = await openMockedConsole();
  await expectText(getPanel(page, "Are we covered?"), "Yes, for the trip of any online unit");
  await expect
    .poll(() => page.locator(".critical, .warning, .advisory, .open-share").count())
    .toBe(0);
  await saveScreenshot(page, "other-grid");
  cluster.responses.set("/coverage", {
    items: [{ ...makeCoverage(cluster.grid)[3], is_covered: false, state: "not_covered" }],
  });
  await expectText(getPanel(page, "Are we covered?"), "No: Dam 3");
});

test.each(["crashed", "paused", "isolated", "partitioned"] as const)(
  "fails over from a coordinator that is %s",
  async (condition) => {
    const { cluster, page } = await openMockedConsole();
    await expectText(getGroup(page, "Connected to"), "Coordinator");
    cluster.conditions = [condition, "crashed", "healthy"];
    await expectText(getGroup(page, "Connected to"), "Coordinator 2");
    await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  },
);

test.each(["paused", "isolated"] as const)(
  "marks the view stale while every coordinator is %s",
  async (condition) => {
    const { cluster, page } = await openMockedConsole();
    await expectText(page.getByRole("banner"), /Data age 0\.\d s/);
    cluster.conditions.fill(condition);
    await expectText(page.getByRole("alert"), "STALE");
    await expectText(page.getByRole("banner"), /Data age [3-9]\.\d s/);
    cluster.conditions[1] = "healthy";
    await expect.poll(() => page.getByText("STALE").count()).toBe(0);
  },
);

test("marks a prompt response stale if its readings are older than 2 s", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.viewAgeS = 2.01;
  await expectText(page.getByRole("alert"), "STALE");
});

test("marks one panel stale if only its requests fail", async () => {
  const { cluster, page } = await openMockedConsole();
  await expectText(getPanel(page, "Are we covered?"), "Dam 0");
  cluster.unavailablePaths.add("/coverage");
  await expectText(getPanel(page, "Are we covered?"), /STALE.*not_synchronized\s+Unknown/);
  await expect.poll(() => page.getByText("STALE").count()).toBe(1);
});

test("shows last known figures, marked, when no breaker can be read", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.fleet = {
    unknown_count: 400,
    last_known_open_count: 90,
    shed_mw: 9,
    shed_customer_count: 900,
    last_known_s: START_TIME_S,
    last_read_s: START_TIME_S,
  };
  await expectText(getGroup(page, "Load shed"), /9\.0 MW last known\s+90 feeders, 900 customers/);
  await expectText(getGroup(page, "Event log"), /Unconfirmed\s+Confirmed to 21:20:00/);
  await expectText(page.getByRole("banner"), "400 breakers unread for");
  expect(await page.getByText("Data age").count()).toBe(0);
  cluster.status = { frequency_hz: null };
  await expectText(getPanel(page, "Live frequency"), "Not live");
});

test("shows no figure as fact for a blackout, a partial incident or a pending protection", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.status = { frequency_hz: null, frequency_state: "no_voltage" };
  await expectText(getGroup(page, "Frequency"), /–\s+No voltage: blackout/);
  cluster.responses.set("/incidents", {
    total_count: 1,
    items: [{ id: 1, losses: [], nadir_hz: null, peak_hz: 60, shed_mw: 9, unknown_count: 2 }],
  });
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), /not recorded\s+≥ 60\.000\s+at least 9\.0/);
  cluster.responses.set("/settings", {
    total_count: 1,
    activation_s: null,
    items: [{ feeder: "A", is_protected: true, block_state: "pending" }],
  });
  await selectPage(page, "Settings");
  await expectText(getPanel(page, "Overrides"), "protection pending");
});

test("names the substation that needs a field check, and the reason for an opening", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.fleet = { unknown_count: 10, last_known_s: START_TIME_S };
  const interlock = { name: "log_complete", feeders: [], substations: ["Bay 3-3"] };
  cluster.responses.set("/restore", {
    total_count: 0,
    items: [],
    interlocks: [interlock],
    unconfirmed_feeders: [],
  });
  await page.setViewportSize({ width: 1200, height: 700 });
  await selectPage(page, "Restore");
  await expectText(page.getByLabel("Event log complete"), "Field check needed at Bay 3-3.");
  await page.getByLabel("Substation with").selectOption("Bay 3-3 (check needed)");
  const reason = {
    rule: "fleet_bound",
    unit: "Dam 1",
    bound_mw: 70,
    rank: 9,
    preceding_mw: 8,
    unavailable_mw: 0,
  };
  cluster.responses.set("/log", { total_count: 1, items: [{ reason, lost_fields: [] }] });
  await selectPage(page, "Log");
  await expectText(
    getPanel(page, "Event log"),
    "fleet bound, Dam 1 recognized, bound 70.0 MW, rank 9",
  );
  await saveScreenshot(page, "narrow");
});

test("keeps a cleared alarm for acknowledgement", async () => {
  const { cluster, page } = await openMockedConsole();
  const times = { raised_s: START_TIME_S - 7_200, cleared_s: START_TIME_S };
  cluster.responses.set("/alarms", {
    items: [],
    cleared: [
      { id: "relay_disk", feeders: ["A"], feeder_count: 500, acknowledged_by: null, ...times },
    ],
  });
  await expectText(getPanel(page, "Alarms"), /\(2 h ago\), cleared 21:20:00\s+A and 499 more/);
  await clickButton(page, "Acknowledge");
  await expect.poll(() => cluster.commands[0]?.path).toBe("/alarms/relay_disk/acknowledgement");
});

test("renders markup in users' text as text", async () => {
  const { cluster, page } = await openMockedConsole();
  const text = "<b>Crew & Co</b>";
  cluster.responses.set("/tags", {
    items: [{ id: 4, feeder: text, operator: text, note: text, created_s: 1e9 }],
  });
  await selectPage(page, "Restore");
  await expect.poll(() => page.getByRole("cell", { name: text }).count()).toBe(3);
  await clickButton(page, "Remove");
  await expectText(page.getByRole("dialog"), `Remove tag 4 of ${text}`);
  expect(await page.locator("b").count()).toBe(0);
});

test("scrolls and searches 10,000 relays with a bounded number of rendered rows", async () => {
  const { cluster, page } = await openMockedConsole({ feederCount: 10_000 });
  await selectPage(page, "Table");
  const table = getPanel(page, "Ranked table");
  await expectText(table, "10,000 rows");
  await table.locator(".viewport").evaluate((element) => element.scrollTo(0, element.scrollHeight));
  await expectText(table, "Mill/10000 #A");
  expect(await table.getByRole("row").count()).toBeLessThan(60);
  expect((await table.getByRole("row").last().boundingBox())?.y).toBeLessThan(
    page.viewportSize()!.height,
  );

  await page.getByLabel("Search").fill("/777 #");
  await expectText(table, /1 row\b/);
  const items = makeArray(1440, (index) => ({
    start_s: START_TIME_S + 60 * (index - 1440),
    load_mw: 1 + Math.sin(index / 200) / 3,
    is_estimated: index > 1300,
  }));
  cluster.responses.set("/feeders/Mill%2F777%20%23A/history", { items });
  await clickButton(table, "Mill/777 #A");
  const history = getPanel(page, "Load history of Mill/777 #A");
  await history.locator(".u-over").hover();
  await expectText(history, /Measured\s*\d\.\d+ MW/);
  await saveScreenshot(page, "load-history");
});
