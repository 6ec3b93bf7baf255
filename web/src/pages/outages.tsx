import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import { type Column, DataTable } from "../components/data_table";
import { DownloadButton } from "../components/download_button";
import { Form, NumberField, SelectField, TextField } from "../components/form";
import { Panel } from "../components/panel";
import { type FormValues, parseNumber } from "../form_values";
import { formatCount, formatNumber, formatTime } from "../format";
import { useResource } from "../polling";
import { useSession } from "../session";
import { MINUTE_S } from "../time";
import { parseZonedTime, TIME_ZONE, ZONE_LABEL } from "../time_zone";

type Totals = Schemas["OutageTotals"];
type Report = Schemas["OutageReport"];
type ReportQuery = Record<string, string>;

const REPORT_PERIOD_MS = 2_000;
const DEFAULT_QUERY: ReportQuery = { period: "month", time_zone: TIME_ZONE };
const periodOptions = ["month", "hour", "day", "year"].map((name): [string, string] => [
  name,
  name,
]);
const minimumField = {
  name: "minimum",
  label: "Shortest outage",
  unit: "minutes",
  minimum: 0,
  maximum: 1_440,
};

const lacksMinutes = (row: Totals) => row.missing_time_count > 0;
const lacksEnergy = (row: Totals) => lacksMinutes(row) || row.missing_load_count > 0;

/** A figure that omits outages is a lower bound. */
function makeFigureColumn(
  title: string,
  formatFigure: (row: Totals) => string,
  isIncomplete?: (row: Totals) => boolean,
): Column<Totals> {
  return {
    title,
    isNumeric: true,
    renderCell: (row) => (isIncomplete?.(row) ? "≥ " : "") + formatFigure(row),
  };
}

const figureColumns: Column<Totals>[] = [
  makeFigureColumn("Outages", (row) => formatCount(row.outage_count)),
  makeFigureColumn("Ongoing", (row) => formatCount(row.ongoing_count)),
  {
    title: "Time missing",
    isNumeric: true,
    renderCell: (row) => (
      <Badge severity={lacksMinutes(row) && "warning"}>{formatCount(row.missing_time_count)}</Badge>
    ),
  },
  makeFigureColumn(
    "Customer-minutes",
    (row) => formatCount(Math.round(row.customer_minutes)),
    lacksMinutes,
  ),
  makeFigureColumn("Unserved MWh", (row) => formatNumber(row.unserved_mwh, 3), lacksEnergy),
  makeFigureColumn("SAIDI in min", (row) => formatNumber(row.saidi_minutes, 3), lacksMinutes),
  makeFigureColumn("SAIFI", (row) => formatNumber(row.saifi, 4)),
  makeFigureColumn("Compensation", (row) => formatNumber(row.compensation, 2), lacksEnergy),
];

function TotalsTable({
  title,
  rows,
  getLabel,
}: {
  title: string;
  rows: Totals[];
  getLabel: (row: Totals) => string;
}) {
  const columns = [{ title, width: "14em", renderCell: getLabel }, ...figureColumns];
  return (
    <div role="group" aria-label={title}>
      <DataTable
        columns={columns}
        rows={rows}
        getKey={(row) => row.start_s ?? getLabel(row)}
        emptyText="No outage."
      />
    </div>
  );
}

function ReportTables({ report }: { report: Report }) {
  return (
    <>
      <p>
        From {formatTime(report.since_s)} to {formatTime(report.until_s)} {ZONE_LABEL}, for{" "}
        {formatCount(report.total.served_customer_count, "customer")}.{" "}
        {!report.is_log_complete && (
          <Badge severity="warning">Provisional: the event log is not confirmed complete.</Badge>
        )}{" "}
        {report.unaccounted_count > 0 && (
          <Badge severity="warning">
            Missing: {formatCount(report.unaccounted_count, "opening")} that an earlier release
            archived.
          </Badge>
        )}
      </p>
      <TotalsTable title="Total" rows={[report.total]} getLabel={() => "All outages"} />
      <TotalsTable title="Tariff" rows={report.tariffs} getLabel={(row) => row.tariff!} />
      <TotalsTable title="Cause" rows={report.causes} getLabel={(row) => row.cause!} />
      <TotalsTable
        title="Period"
        rows={report.periods}
        getLabel={(row) => `from ${formatTime(row.start_s)}`}
      />
    </>
  );
}

function ReportPanel({ query }: { query: ReportQuery }) {
  const poll = useResource<Report>("/outages", query, REPORT_PERIOD_MS);
  const path = `/outages.csv?${new URLSearchParams({ ...query, bom: "true" })}`;
  return (
    <Panel
      title="Outage figures"
      poll={poll}
      controls={<DownloadButton label="Download CSV" path={path} fileName="outages.csv" />}
    >
      {poll.data && <ReportTables report={poll.data} />}
    </Panel>
  );
}

function parseQuery(values: FormValues) {
  const query: ReportQuery = { ...DEFAULT_QUERY, period: values.period! };
  if (values.since) query.since_s = String(parseZonedTime(values.since));
  if (values.until) query.until_s = String(parseZonedTime(values.until));
  query.min_duration_s = String(MINUTE_S * (parseNumber(values, minimumField) ?? 0));
  return query;
}

export function OutagesPage() {
  const { client } = useSession();
  const [query, setQuery] = useState(DEFAULT_QUERY);
  /** The form shows the error of an invalid interval. */
  async function submitQuery(values: FormValues) {
    const nextQuery = parseQuery(values);
    await client.readJson("/outages", nextQuery);
    setQuery(nextQuery);
  }
  return (
    <main class="manual-shed">
      <Panel title="Outage accounting">
        <Form onSubmit={submitQuery}>
          <TextField
            label={`From (${ZONE_LABEL}; empty for the first outage)`}
            name="since"
            type="datetime-local"
            step="any"
          />
          <TextField
            label={`To (${ZONE_LABEL}; empty for now)`}
            name="until"
            type="datetime-local"
            step="any"
          />
          <SelectField label="Period" name="period" options={periodOptions} />
          <NumberField field={minimumField} />
          <button class="primary">Show</button>
        </Form>
      </Panel>
      <ReportPanel key={JSON.stringify(query)} query={query} />
    </main>
  );
}
