import { expect, test } from "vitest";
import {
  confirmCommand,
  expectNotice,
  expectText,
  getPanel,
  openPage,
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import { readStatus, startStandIn, waitForLeader, writeBatteryIsland } from "./stand_in";

test("arms a battery, which covers a trip across a failover", { timeout: 120_000 }, async () => {
  const page = await openPage();
  const standIn = await startStandIn(writeBatteryIsland);
  const leader = await waitForLeader(standIn);
  await signIn(page, standIn.urls[leader]!, standIn.token);
  await selectPage(page, "Units");
  const panel = getPanel(page, "Batteries and units that take commands");
  await expectText(panel, /first (29|30)\.\d MW.*Storage\s+Bay\s+relief\s+idle/s);

  standIn.runCommand("units", "Storage", "--disarm");
  await expectText(panel, /first 0\.0 MW.*disarmed/s);
  await confirmCommand(page, "Arm");
  await expectNotice(page, "Accepted: Arm Storage");
  await expectText(panel, /first (29|30)\.\d MW/);

  await expect.poll(() => readStatus(standIn).steady_duration_s).toBeGreaterThan(5);
  standIn.runCommand("trip", "Dam");
  standIn.signalCoordinator(leader, "SIGKILL");
  await expectText(panel, /relief\s+commanded/);
  await saveScreenshot(page, "units");
  await selectPage(page, "Incidents");
  await expectText(getPanel(page, "Incidents"), /Dam \(.*\s0\.0\s+[1-9]\d?\.\d\s+0\s+0/s);
  const incident = standIn.runCommand("incidents").items[0];
  expect(incident.unit_actions).toMatchObject([{ unit: "Storage", action: "relief" }]);
  expect(readStatus(standIn).fleet.open_count).toBe(0);
});
