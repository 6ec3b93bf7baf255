import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import {
  clickButton,
  expectNotice,
  expectText,
  getPanel,
  openPage,
  saveScreenshot,
  selectPage,
  signIn,
} from "./browser";
import { startStandIn, waitForLeader, writeAccounts } from "./stand_in";

test(
  "applies an engineer's change once it is approved, after a failover",
  { timeout: 120_000 },
  async () => {
    const page = await openPage();
    const standIn = await startStandIn((directory) =>
      writeAccounts(directory, ["operator", "viewer", "engineer", "approver"]),
    );
    const readToken = (name: string) =>
      readFileSync(standIn.getAccountPath(name), "utf8").match(/token = ["'](.*)["']/)![1]!;
    const leader = await waitForLeader(standIn);
    const url = standIn.urls[(leader + 1) % standIn.urls.length]!;
    const [{ feeder, continuity_price }] = standIn.runCommand("table").items;

    await signIn(page, url, readToken("engineer"));
    await selectPage(page, "Settings");
    await page.getByLabel("Feeders, separated").fill(feeder);
    await page.getByLabel("Continuity price").fill("77");
    await clickButton(page, "Preview");
    await clickButton(page, "Apply");
    await page.getByLabel("Reason").fill("new contract");
    await clickButton(page, "Confirm");
    await expectNotice(page, "Awaiting approval: Change settings");
    await clickButton(page, "Sign out");

    standIn.signalCoordinator(leader, "SIGKILL");
    await signIn(page, url, readToken("approver"));
    await selectPage(page, "Settings");
    const change = `continuity price ${continuity_price} → 77 for ${feeder}`;
    await expectText(getPanel(page, "Awaiting approval"), change);
    expect(standIn.runCommand("proposals").proposals).toHaveLength(1);
    expect(standIn.runCommand("settings").revision).toBe(0);
    await saveScreenshot(page, "proposals");
    await clickButton(page, "Approve");
    await clickButton(page, "Confirm");
    await expectText(getPanel(page, "Overrides"), `${feeder}\t77`);
    await selectPage(page, "Log");
    await expectText(getPanel(page, "Operator commands"), change);
    await expectText(getPanel(page, "Operator commands"), /new contract.*proposed/s);
    await saveScreenshot(page, "audit-changes");
  },
);
