import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge, type Severity } from "../components/badge";
import type { Column } from "../components/data_table";
import { SelectField, TextField } from "../components/form";
import { PagedPanel } from "../components/paged_panel";
import { formatCount, formatNumber, formatTime } from "../format";
import { LoadHistoryPanel } from "../panels/load_history";

type Row = Schemas["TableRow"];

const severities: Partial<Record<string, Severity>> = {
  open: "critical",
  unknown: "warning",
  silent: "warning",
  fallback: "warning",
  unreachable: "warning",
};

const renderState = (state: string) => <Badge severity={severities[state]}>{state}</Badge>;

function formatRestrictions(row: Row) {
  return [
    row.is_tagged && "tagged",
    !row.is_sheddable && "not sheddable",
    row.is_protected && "protected",
    row.inhibited_until_s !== null && `inhibited until ${formatTime(row.inhibited_until_s)}`,
  ]
    .filter(Boolean)
    .join(", ");
}

function makeColumns(selectFeeder: (feeder: string) => void): Column<Row>[] {
  return [
    { title: "Rank", isNumeric: true, width: "5em", renderCell: (row) => row.rank },
    {
      title: "Feeder",
      renderCell: (row) => (
        <button class="link" title={row.feeder} onClick={() => selectFeeder(row.feeder)}>
          {row.feeder}
        </button>
      ),
    },
    { title: "Substation", renderCell: (row) => row.substation },
    { title: "Tariff", width: "11%", renderCell: (row) => row.tariff },
    {
      title: "Price",
      isNumeric: true,
      width: "5em",
      renderCell: (row) => row.continuity_price,
    },
    { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
    { title: "Load MW", isNumeric: true, renderCell: (row) => formatNumber(row.load_mw, 2) },
    {
      title: "Cumulative MW",
      isNumeric: true,
      width: "9em",
      renderCell: (row) => formatNumber(row.cumulative_mw, 1),
    },
    { title: "State", renderCell: (row) => renderState(row.state) },
    { title: "Breaker", renderCell: (row) => renderState(row.breaker) },
    { title: "Relay mode", width: "9em", renderCell: (row) => renderState(row.relay_mode) },
    {
      title: "Table age",
      isNumeric: true,
      renderCell: (row) => formatNumber(row.table_age_s, 1, "s"),
    },
    { title: "Restrictions", width: "14%", renderCell: formatRestrictions },
  ];
}

export function TablePage({ parameters }: { parameters: URLSearchParams }) {
  const [search, setSearch] = useState(parameters.get("search") ?? "");
  const [state, setState] = useState("");
  const [feeder, setFeeder] = useState<string>();
  const controls = (
    <>
      <TextField
        label="Search"
        type="search"
        placeholder="Feeder, substation or tariff"
        value={search}
        onInput={(event) => setSearch(event.currentTarget.value)}
      />
      <SelectField
        label="State"
        options={[
          ["", "any"],
          ["armed", "armed"],
          ["silent", "silent"],
          ["disarmed", "disarmed"],
        ]}
        onSelect={setState}
      />
    </>
  );
  return (
    <main class="stacked">
      <PagedPanel
        title="Ranked table"
        path="/table"
        query={{ search: search.trim(), ...(state && { state }) }}
        columns={makeColumns(setFeeder)}
        getKey={(row) => row.feeder}
        emptyText="No feeder matches."
        controls={controls}
      />
      {feeder && (
        <LoadHistoryPanel key={feeder} feeder={feeder} onClose={() => setFeeder(undefined)} />
      )}
    </main>
  );
}
