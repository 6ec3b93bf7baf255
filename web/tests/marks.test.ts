import { expect, test } from "vitest";
import { parseFeeders } from "../src/form_values";
import { clickButton, expectText, getGroup, getPanel, selectPage } from "./browser";
import { openMockedConsole, START_TIME_S } from "./mock_cluster";
import { makeArray, makeCoverage } from "./mock_grid";

test("marks an estimated shed, and counts no relay as armed in a blackout", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.fleet = { shed_mw: 168.1, estimated_shed_count: 7 };
  cluster.status = { frequency_state: "no_voltage", frequency_hz: null };
  await expectText(getGroup(page, "Load shed"), "about 168.1 MW");
  await expectText(getGroup(page, "Relays armed"), "\n0 of 400");
});

test("marks void and superseded field checks", async () => {
  const { cluster, page } = await openMockedConsole();
  cluster.responses.set("/field-checks", {
    items: ["S1", "S2"].map((substation) => ({ substation, open_feeders: [] })),
    unreachable_substations: ["S1"],
  });
  const interlocks = [{ name: "log_complete", substations: ["S1"], feeders: [] }];
  cluster.responses.set("/restore", {
    total_count: 0,
    items: [],
    interlocks,
    unconfirmed_feeders: [],
  });
  await selectPage(page, "Restore");
  await expectText(getPanel(page, "Field checks").getByRole("table"), /S1.*void\s+S2.*superseded/);
});

test("shows a whole price, an ended inhibit and the limits of a settings preview", async () => {
  const { cluster, page } = await openMockedConsole();
  const items = [1e9, null].map((price, index) => ({
    feeder: `F${index}`,
    continuity_price: price,
    block_state: "none",
  }));
  cluster.responses.set("/settings", {
    total_count: 2,
    items,
    activation_s: START_TIME_S,
    rotation_period_s: 0,
  });
  cluster.responses.set("/settings/preview", {
    is_acceptable: true,
    rank_changes: makeArray(100, (index) => ({ feeder: `F${index}` })),
    coverage: makeCoverage(cluster.grid),
  });
  await selectPage(page, "Settings");
  await expectText(getPanel(page, "Overrides"), /F1.*ended/);
  const price = page.getByRole("cell", { name: "1000000000" });
  expect(await price.evaluate((cell) => cell.scrollWidth - cell.clientWidth)).toBe(0);
  await page.getByLabel("Order within").selectOption("rotate");
  await clickButton(page, "Preview");
  await expectText(getPanel(page, "Preview"), /change that is pending.*first 100 feeders/s);
});

test("keeps the separators in a quoted feeder name", () => {
  expect(parseFeeders({ feeders: 'A, "Mill, ""N""";6" main' })).toEqual([
    "A",
    'Mill, "N"',
    '6" main',
  ]);
});
