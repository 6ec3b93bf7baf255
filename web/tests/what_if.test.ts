import { expect, test } from "vitest";
import { sleep } from "../src/time";
import { clickButton, expectText, getGroup, openPage, selectPage, signIn } from "./browser";
import { readStatus, startStandIn, waitForLeader, writeSmallIsland } from "./stand_in";

test("answers a slow what-if, and one whose coordinator stops", async () => {
  const page = await openPage();
  const standIn = await startStandIn(writeSmallIsland);
  const leader = await waitForLeader(standIn);
  await signIn(page, standIn.urls[leader]!, standIn.token);
  await selectPage(page, "What if");
  const simulateTrip = async (unit: string) => {
    await page.getByLabel("Units, separated by commas").fill(unit);
    await clickButton(page, "Simulate");
    await expectText(getGroup(page, "Result"), new RegExp(`Loss of ${unit}.*\\d+ feeder`, "s"), {
      timeout: 10_000,
    });
  };

  await page.route(/what-if/, (route) => sleep(2_000).then(() => route.fallback()), { times: 3 });
  await simulateTrip("Dam");
  await page.unrouteAll();

  await page.route(
    /what-if/,
    (route) => {
      standIn.signalCoordinator(
        standIn.urls.indexOf(new URL(route.request().url()).origin),
        "SIGSTOP",
      );
      return route.fallback();
    },
    { times: 1 },
  );
  await simulateTrip("Boiler");
  expect(standIn.runCommand("what-if", "--units", "Boiler")).toMatchObject({ name: "Boiler" });
  expect(readStatus(standIn).fleet.open_count).toBe(0);
  expect(standIn.runCommand("audit").total_count).toBe(0);
});
