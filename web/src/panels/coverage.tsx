import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { Panel } from "../components/panel";
import { formatCount, formatNames, formatNumber } from "../format";
import { type Poll, usePollAge, useResource } from "../polling";
import { useStatus } from "../session";
import { isTableOverdue } from "../time";

type UnitCoverage = Schemas["UnitCoverage"];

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
    {
      title: "Covered",
      renderCell: (row) => (row.is_covered ? "yes" : <Badge severity="critical">NO</Badge>),
    },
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
  const uncovered = units.filter((row) => !row.is_covered).map((row) => row.unit);
  if (poll.data?.disarmed_reason)
    return <Badge severity="critical">No: {poll.data.disarmed_reason}</Badge>;
  if (uncovered.length > 0) return <Badge severity="critical">No: {formatNames(uncovered)}</Badge>;
  if (isStale || status.as_of_s === null || isTableOverdue(status) || units.length === 0) {
    return <Badge severity="warning">Unknown</Badge>;
  }
  return <span>Yes, for the trip of any online unit</span>;
}

export function CoveragePanel() {
  const poll = useResource<Schemas["Coverage"]>("/coverage");
  return (
    <Panel
      title="Are we covered?"
      poll={poll}
      controls={poll.data && <CoverageVerdict poll={poll} />}
    >
      <CoverageTable units={poll.data?.items} />
    </Panel>
  );
}
