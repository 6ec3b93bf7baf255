import type { Schemas } from "../api/types";
import type { Command } from "../commands";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { CommandButton } from "../components/form";
import { Panel } from "../components/panel";
import { formatNumber } from "../format";
import { useResource } from "../polling";

type Unit = Schemas["ControlledUnit"];

const effects: Record<Unit["armed_for"], string> = {
  relief: "raise its output before any feeder opens",
  runback: "lower its output in an island with a surplus",
  trip: "trip it, or lower its output, in an island with a surplus",
};

function makeArmCommand({ unit, armed_for, is_armed }: Unit): Command {
  return {
    path: "/settings",
    body: { units: [unit], is_armed: !is_armed },
    title: `${is_armed ? "Disarm" : "Arm"} ${unit}`,
    confirmation: `Zomara will ${is_armed ? "no longer " : ""}${effects[armed_for]}.`,
  };
}

function renderState({ state }: Unit) {
  return state === "idle" ? state : <Badge severity="warning">{state}</Badge>;
}

function makeNumberColumn(title: string, getValue: (row: Unit) => number | null): Column<Unit> {
  return { title, isNumeric: true, renderCell: (row) => formatNumber(getValue(row), 1) };
}

const columns: Column<Unit>[] = [
  { title: "Unit", renderCell: (row) => row.unit },
  { title: "Substation", renderCell: (row) => row.substation },
  {
    title: "Armed for",
    renderCell: (row) =>
      row.is_armed ? row.armed_for : <Badge severity="advisory">disarmed</Badge>,
  },
  { title: "State", renderCell: renderState },
  makeNumberColumn("Output MW", (row) => row.output_mw),
  makeNumberColumn("Commanded MW", (row) => row.offset_mw),
  makeNumberColumn("Headroom MW", (row) => row.headroom_mw),
  makeNumberColumn("Energy MWh", (row) => row.energy_mwh),
  makeNumberColumn("Charge %", (row) => row.charge_percent),
  {
    title: "",
    renderCell: (row) => (
      <CommandButton label={row.is_armed ? "Disarm" : "Arm"} command={makeArmCommand(row)} />
    ),
  },
];

export function UnitsPage() {
  const poll = useResource<Schemas["ControlledUnitList"]>("/units");
  const controls = poll.data && (
    <span>Batteries cover the first {formatNumber(poll.data.battery_mw, 1, "MW")} of a loss.</span>
  );
  return (
    <main class="stacked">
      <Panel title="Batteries and units that take commands" poll={poll} controls={controls}>
        <DataTable
          columns={columns}
          rows={poll.data?.items}
          getKey={(row) => row.unit}
          emptyText="No unit has armed_for in units.csv."
        />
      </Panel>
    </main>
  );
}
