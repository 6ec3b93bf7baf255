import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { PagedPanel } from "../components/paged_panel";
import { formatCount, formatDuration, formatNames, formatNumber } from "../format";
import { useStatus } from "../session";

type Island = Schemas["Island"];

function IslandState({ island }: { island: Island }) {
  if (island.is_dead)
    return <Badge severity="critical">{island.is_isolated ? "Dead" : "No voltage"}</Badge>;
  if (island.frequency_state === "steady")
    return <>Steady {formatDuration(island.steady_duration_s)}</>;
  return (
    <Badge severity="warning">
      {island.frequency_state === "abnormal" ? "Not steady" : "Not measured"}
    </Badge>
  );
}

function makeMwColumn(title: string, getMw: (island: Island) => number): Column<Island> {
  return { title, isNumeric: true, renderCell: (island) => formatNumber(getMw(island), 1) };
}

const columns: Column<Island>[] = [
  {
    title: "Island",
    renderCell: ({ island }) => (
      <a href={`#restore?${new URLSearchParams({ island })}`}>{island}</a>
    ),
  },
  { title: "State", renderCell: (island) => <IslandState island={island} /> },
  { title: "Hz", isNumeric: true, renderCell: (island) => formatNumber(island.frequency_hz, 3) },
  {
    title: "Substations",
    width: "17%",
    renderCell: (island) =>
      `${island.substation_count}: ${formatNames(island.substations, undefined, 40)}`,
  },
  {
    title: "Units",
    width: "13%",
    renderCell: (island) => formatNames(island.units, undefined, 40),
  },
  makeMwColumn("Output MW", (island) => island.generation_mw),
  makeMwColumn("Load MW", (island) => island.fleet.connected_mw),
  makeMwColumn("Shed MW", (island) => island.fleet.shed_mw),
  makeMwColumn("Reserve MW", (island) => island.online_capacity_mw - island.generation_mw),
  {
    title: "Customers off",
    isNumeric: true,
    renderCell: (island) => formatCount(island.fleet.dark_customer_count),
  },
];

export function IslandsPanel() {
  return (
    <PagedPanel title="Islands" path="/islands" columns={columns} getKey={(row) => row.island} />
  );
}

export function IslandsBanner() {
  const { island_count: islandCount, fleet } = useStatus().status;
  if (islandCount <= 1 && fleet.dead_count === 0) return null;
  return (
    <a class="islands-banner critical" href="#islands">
      {islandCount > 1 && `The grid runs as ${islandCount} islands. `}
      {fleet.dead_count > 0 && `No voltage on ${formatCount(fleet.dead_count, "feeder")}. `}
      {formatCount(fleet.dark_customer_count, "customer")} without supply.
    </a>
  );
}
