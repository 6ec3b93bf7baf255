import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import type { Schemas } from "../src/api/types";
import {
  clickButton,
  confirmCommand,
  expectNotice,
  expectText,
  getGroup,
  getPanel,
  openPage,
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import { openMockedConsole } from "./mock_cluster";
import { makeArray, makeFleet } from "./mock_grid";
import { readStatus, type StandIn, startStandIn, waitForLeader, writeTwoAreas } from "./stand_in";

/** The hold time of a restore, and the time for frequency to settle before it. */
const HOLD_TIMEOUT = { timeout: 75_000 };

const readIslands = (standIn: StandIn): Schemas["Island"][] => standIn.runCommand("islands").items;

function findIsland(standIn: StandIn, name: string) {
  return readIslands(standIn).find((island) => island.island === name);
}

function waitForHoldTime(standIn: StandIn, name: string) {
  return expect
    .poll(() => findIsland(standIn, name)?.steady_duration_s, HOLD_TIMEOUT)
    .toBeGreaterThan(30.5);
}

/** The south sheds its import. The north keeps the feeders of an earlier manual shed open. */
async function splitGrid(page: Page, standIn: StandIn) {
  await expectText(getGroup(page, "Relays armed"), "16 of 16");
  await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(3);
  standIn.runCommand("shed", "1");
  await expect.poll(() => standIn.runCommand("restore").manual_shed.status).toBe("completed");
  standIn.runCommand("open-line", "Tie");
  await page.getByRole("link", { name: /The grid runs as 2 islands/ }).click();
  await expectText(
    getPanel(page, "Islands"),
    /North.*2: North, Cape\s+N1, N2.*South.*2: South, Port\s+S1/s,
  );
  await expect.poll(() => findIsland(standIn, "South")?.fleet.open_count).toBeGreaterThan(0);
  await saveScreenshot(page, "islands");
}

async function restoreIslands(page: Page, standIn: StandIn) {
  await getPanel(page, "Islands").getByRole("link", { name: "South" }).click();
  await expectText(page.getByLabel("Frequency steady"), "Blocking");
  await confirmCommand(page, "Restore");
  await expectNotice(page, /Refused: Restore all shed feeders in island South.*Island South/s);
  await clickButton(page, "Dismiss");

  await waitForHoldTime(standIn, "North");
  const southOpenCount = findIsland(standIn, "South")!.fleet.open_count;
  await page.getByRole("combobox", { name: "Island" }).selectOption("North");
  await expectText(getPanel(page, "2. Review the open feeders"), /\b1 row/);
  await confirmCommand(page, "Restore");
  await expect.poll(() => findIsland(standIn, "North")?.fleet.open_count).toBe(0);
  expect(findIsland(standIn, "South")!.fleet.open_count).toBe(southOpenCount);

  await waitForHoldTime(standIn, "South");
  await page.getByRole("combobox", { name: "Island" }).selectOption("South");
  await expectText(getPanel(page, "2. Review the open feeders"), /South|Port/);
  await saveScreenshot(page, "island-restore");
  await confirmCommand(page, "Restore");
  await expect.poll(() => readStatus(standIn).fleet.open_count).toBe(0);
}

async function rejoinIslands(page: Page, standIn: StandIn) {
  await selectPage(page, "Islands");
  standIn.runCommand("close-line", "Tie");
  await expectText(getPanel(page, "Islands"), /\b1 row.*4: North, Cape, South, Port/s, {
    timeout: 40_000,
  });
  expect(readStatus(standIn).fleet.open_count).toBe(0);
}

/** The leader fails while the grid is dead. */
async function openDeadFeeders(page: Page, standIn: StandIn) {
  standIn.runCommand("blackout");
  standIn.runCommand("open-line", "Tie");
  standIn.signalCoordinator(await waitForLeader(standIn), "SIGKILL");
  await expectText(getGroup(page, "Load shed"), "1,600 customers without supply");
  await expectText(getPanel(page, "Islands"), /North\s+Dead/);
  await expect.poll(() => readStatus(standIn).is_synchronized).toBe(true);
  await clickButton(page, "Open all feeders");
  await expectText(
    page.getByRole("dialog"),
    /4 dead substations.*Opens: \d+ feeder.*Stays closed.*1 feeder/s,
  );
  await saveScreenshot(page, "open-dead-feeders");
  await clickButton(page, "Confirm");
  await expectText(getPanel(page, "Black start"), "Opening completed");
  expect(readStatus(standIn).fleet.open_count).toBe(15);
}

async function pickUpSubstation(page: Page, standIn: StandIn) {
  standIn.runCommand("black-start", "N1");
  await expectText(getPanel(page, "Islands"), /2: North, Cape\s+N1\s.*South\s+Dead/s);
  const row = getPanel(page, "Substations with load off").getByRole("row", { name: /^Cape/ });
  await waitForHoldTime(standIn, "North");
  await clickButton(row, "Pick up");
  await clickButton(page, "Confirm");
  await expectText(getPanel(page, "Black start"), /Restore completed.*Switched 4 feeders/s);
  await expectText(getGroup(page, "Load shed"), "1,100 customers without supply");
  await saveScreenshot(page, "black-start");
}

test(
  "splits the real cluster's grid, restores both islands, rejoins them and black-starts it",
  { timeout: 300_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn(writeTwoAreas);
    await waitForLeader(standIn);
    await signIn(page, standIn.urls[0]!, standIn.token);
    await splitGrid(page, standIn);
    await restoreIslands(page, standIn);
    await rejoinIslands(page, standIn);
    await openDeadFeeders(page, standIn);
    await pickUpSubstation(page, standIn);
  },
);

test("lists 1,000 dead substations in part, and finds any of them", async () => {
  const { cluster, page } = await openMockedConsole();
  const fleet = { ...makeFleet(20), open_count: 20, dead_count: 20, dark_customer_count: 200 };
  cluster.fleet = { dead_count: 19_980, dark_customer_count: 200_000 };
  cluster.responses.set("/buses", {
    items: makeArray(1_000, (index): Schemas["BusState"] => {
      const bus = `Bay ${index}`;
      return { bus, island: bus, is_dead: index !== 999, fleet };
    }),
  });
  await page.getByRole("link", { name: /19,980 feeders. 200,000 customers/ }).click();
  const panel = getPanel(page, "Substations with load off");
  await expectText(panel, "First 100 of 1,000 rows");
  await confirmCommand(page, "Pick up");
  await expect.poll(() => cluster.commands).toMatchObject([{ substations: ["Bay 999"] }]);
  await panel.getByLabel("Search").fill("bay 731");
  await expectText(panel, /\b1 row.*Bay 731\s+Dead/s);
});
