import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge, type Severity } from "../components/badge";
import { BlockState } from "../components/block_state";
import type { Column } from "../components/data_table";
import { SelectField, TextField } from "../components/form";
import { OffSince } from "../components/off_since";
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

function renderBreaker({ breaker, last_known_breaker, read_s }: Row) {
  if (breaker !== "unknown" || last_known_breaker === null) return renderState(breaker);
  return (
    <span class="badge warning" title={`Unknown since ${formatTime(read_s)}`}>
      ? was {last_known_breaker}
    </span>
  );
}

function renderRestrictions(row: Row) {
  const flags = [
    row.is_tagged && "tagged",
    !row.is_sheddable && "not sheddable",
    row.is_shadowed && "shadowed",
  ].filter(Boolean);
  return (
    <>
      {flags.join(", ")}
      {flags.length > 0 && row.block_state !== "none" && ", "}
      <BlockState row={row} />
    </>
  );
}

/** Each is a query parameter, its label and its values. */
const filters: [string, string, string[]][] = [
  ["state", "State", ["armed", "silent", "disarmed"]],
  ["breaker", "Breaker", ["open", "closed", "unknown"]],
  ["relay_mode", "Relay mode", ["unreachable", "fallback", "adaptive"]],
];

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
      width: "7.5em",
      renderCell: (row) => row.continuity_price,
    },
    { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
    {
      title: "Load MW",
      isNumeric: true,
      renderCell: (row) => (row.is_estimated ? "about " : "") + formatNumber(row.load_mw, 2),
    },
    {
      title: "Cumulative MW",
      isNumeric: true,
      width: "9em",
      renderCell: (row) => formatNumber(row.cumulative_mw, 1),
    },
    { title: "State", renderCell: (row) => renderState(row.state) },
    { title: "Breaker", width: "9em", renderCell: renderBreaker },
    {
      title: "Off since",
      width: "6em",
      renderCell: (row) =>
        (row.breaker === "open" || row.last_known_breaker === "open") && (
          <OffSince timeS={row.off_since_s} />
        ),
    },
    { title: "Relay mode", width: "9em", renderCell: (row) => renderState(row.relay_mode) },
    {
      title: "Table age",
      isNumeric: true,
      renderCell: (row) => formatNumber(row.table_age_s, 1, "s"),
    },
    { title: "Restrictions", width: "14%", renderCell: renderRestrictions },
  ];
}

export function TablePage({ parameters }: { parameters: URLSearchParams }) {
  const [search, setSearch] = useState(parameters.get("search") ?? "");
  const [selections, setSelections] = useState<Record<string, string>>({});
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
      {filters.map(([name, label, values]) => (
        <SelectField
          key={name}
          label={label}
          options={[["", "any"], ...values.map((value): [string, string] => [value, value])]}
          onSelect={(value) => setSelections({ ...selections, [name]: value })}
        />
      ))}
    </>
  );
  return (
    <main class="stacked">
      <PagedPanel
        title="Ranked table"
        path="/table"
        query={{ search: search.trim(), ...selections }}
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
