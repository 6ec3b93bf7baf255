import type { Grid, Schemas } from "../src/api/types";

const BUS_COUNT = 40;
const FEEDERS_PER_SUBSTATION = 10;

export function makeArray<Item>(length: number, makeItem: (index: number) => Item) {
  return Array.from({ length }, (_, index) => makeItem(index));
}

const getBusName = (index: number) => `Bay ${index % BUS_COUNT}`;

/** A 60 Hz ring. Its feeder names need escaping in a URL. */
export function makeGrid(feederCount: number): Grid {
  return {
    scheme: "adaptive",
    nominal_hz: 60,
    minimum_hz: 58.5,
    maximum_hz: 61.2,
    steady_minimum_hz: 59.7,
    steady_maximum_hz: 60.3,
    buses: makeArray(BUS_COUNT, (index) => {
      const angle = (2 * Math.PI * index) / BUS_COUNT;
      return {
        name: getBusName(index),
        x_km: 900 + 8 * Math.cos(angle),
        y_km: 3 * Math.sin(angle),
      };
    }),
    lines: makeArray(BUS_COUNT, (index) => ({
      name: `Line ${index}`,
      from_bus: getBusName(index),
      to_bus: getBusName(index + 1),
    })),
    units: makeArray(14, (index) => ({
      name: `Dam ${index}`,
      bus: getBusName(3 * index),
      type: "hydro",
      max_mw: 90,
    })),
    feeders: makeArray(feederCount, (index) => {
      const substationIndex = Math.floor(index / FEEDERS_PER_SUBSTATION);
      const bus = getBusName(substationIndex);
      return {
        name: `Mill/${index + 1} #A`,
        substation: `${bus}-${substationIndex}`,
        bus,
        peak_mw: 0.1,
        customer_count: 10,
        tariff: "rural",
        is_sheddable: true,
      };
    }),
  };
}

export function makeFleet(feederCount: number): Schemas["FleetTotals"] {
  return {
    feeder_count: feederCount,
    reporting_count: feederCount,
    armed_count: feederCount,
    open_count: 0,
    unknown_count: 0,
    shadowed_count: 0,
    last_known_open_count: 0,
    last_known_shed_mw: 0,
    last_known_s: null,
    last_read_s: null,
    last_known_connected_mw: 0,
    connected_mw: feederCount / 10,
    shed_mw: 0,
    estimated_shed_count: 0,
    shed_customer_count: 0,
    dead_count: 0,
    dead_mw: 0,
    dark_customer_count: 0,
  };
}

export function makeTable(grid: Grid) {
  return grid.feeders.map(
    ({ name, substation, tariff, customer_count, peak_mw }, index): Schemas["TableRow"] => ({
      rank: index + 1,
      feeder: name,
      substation,
      tariff,
      customer_count,
      state: "armed",
      load_mw: peak_mw,
      continuity_price: 2,
      cumulative_mw: (index + 1) * peak_mw,
      breaker: "closed",
      last_known_breaker: null,
      read_s: null,
      off_since_s: null,
      is_estimated: false,
      is_shadowed: false,
      block_state: "none",
      relay_mode: "adaptive",
      table_age_s: 0.8,
      is_sheddable: true,
      is_protected: false,
      inhibited_until_s: null,
      is_tagged: false,
    }),
  );
}

export function makeCoverage(grid: Grid) {
  return grid.units.map(({ name }): Schemas["UnitCoverage"] => ({
    unit: name,
    output_mw: 70,
    last_rank: 700,
    feeder_count: 700,
    shed_mw: 70,
    customer_count: 7000,
    nadir_hz: 59.6,
    peak_hz: grid.nominal_hz,
    state: "covered",
    reason: null,
    is_covered: true,
  }));
}
