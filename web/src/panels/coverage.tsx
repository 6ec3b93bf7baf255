import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { Panel } from "../components/panel";
import { formatCount, formatNames, formatNumber } from "../format";
import { type Poll, usePollAge, useResource } from "../polling";
import { useStatus } from "../session";
import { isTableOverdue } from "../time";

type UnitCoverage = Schemas["UnitCoverage"];

type Contingency = Schemas["ContingencyCoverage"];

export function CoverageState({ row }: { row: Pick<Contingency, "state" | "reason"> }) {
  if (row.state === "covered") return <>yes</>;
  if (row.state === "unknown") return <span class="muted">unknown</span>;
  return (
    <span title={row.reason ?? undefined}>
      <Badge severity="critical">NO</Badge>
    </span>
  );
}

/** A value that differs from the one in `baseline` is shown as "old → new". */
export function CoverageTable({
  units,
  baseline,
}: {
  units?: UnitCoverage[];
  baseline?: UnitCoverage[];
}) {
  const makeColumn = (
    title: string,
    formatValue: (row: UnitCoverage) => string,
  ): Column<UnitCoverage> => ({
    title,
    isNumeric: true,
    renderCell: (row) => {
      const previous = formatValue(baseline?.find(({ unit }) => unit === row.unit) ?? row);
      const value = formatValue(row);
      return previous === value ? (
        value
      ) : (
        <>
          {previous} → <strong>{value}</strong>
        </>
      );
    },
  });
  const columns: Column<UnitCoverage>[] = [
    { title: "Unit", renderCell: (row) => row.unit },
    makeColumn("MW", (row) => formatNumber(row.output_mw, 1)),
    makeColumn("Shed MW", (row) => formatNumber(row.shed_mw, 1)),
    makeColumn("Feeders", (row) => formatCount(row.feeder_count)),
    makeColumn("Customers", (row) => formatCount(row.customer_count)),
    makeColumn("To rank", (row) => formatCount(row.last_rank)),
    makeColumn("Nadir Hz", (row) => formatNumber(row.nadir_hz, 2)),
    { title: "Covered", renderCell: (row) => <CoverageState row={row} /> },
  ];
  return (
    <DataTable
      columns={columns}
      rows={units}
      getKey={(row) => row.unit}
      emptyText="No unit is online."
    />
  );
}

function CoverageVerdict({ poll }: { poll: Poll<Schemas["Coverage"]> }) {
  const { status } = useStatus();
  const { isStale } = usePollAge(poll);
  const units = poll.data?.items ?? [];
  const uncovered = units.filter((row) => row.state === "not_covered").map((row) => row.unit);
  if (poll.data?.disarmed_reason)
    return <Badge severity="critical">No: {poll.data.disarmed_reason}</Badge>;
  if (uncovered.length > 0) return <Badge severity="critical">No: {formatNames(uncovered)}</Badge>;
  if (poll.data?.unknown_reason)
    return <Badge severity="warning">Unknown: {poll.data.unknown_reason}</Badge>;
  const isSimulated = units.length > 0 && units.every((row) => row.state === "covered");
  if (isStale || status.as_of_s === null || isTableOverdue(status) || !isSimulated) {
    return <Badge severity="warning">Unknown</Badge>;
  }
  return <span>Yes, for the trip of any online unit</span>;
}

/** They exceed the promise of a single unit's trip, so they are shown without colour. */
function LargerContingencies({ rows }: { rows: Contingency[] }) {
  const texts = { not_covered: "Not covered", unknown: "Unknown", covered: "Covered" };
  return (
    <details>
      <summary>
        Whole stations and splitting lines: {rows.filter((row) => row.state === "covered").length}{" "}
        of {rows.length} covered
      </summary>
      {rows.map((row) => (
        <div key={row.name}>
          {row.name}: {texts[row.state]}
          {row.reason && `, ${row.reason}`}
        </div>
      ))}
    </details>
  );
}

export function CoveragePanel() {
  const poll = useResource<Schemas["Coverage"]>("/coverage");
  return (
    <Panel
      title="Are we covered?"
      poll={poll}
      controls={poll.data && <CoverageVerdict poll={poll} />}
    >
      {poll.data?.contingencies?.length ? (
        <LargerContingencies rows={poll.data.contingencies} />
      ) : null}
      <CoverageTable units={poll.data?.items} />
    </Panel>
  );
}
