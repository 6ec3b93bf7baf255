import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { DownloadButton } from "../components/download_button";
import { FrequencyChart } from "../components/frequency_chart";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { formatCount, formatNumber, formatTime } from "../format";
import { useResource } from "../polling";
import { listSamples } from "../trace";
import { ZONE_LABEL } from "../time_zone";

const DETAIL_PERIOD_MS = 5_000;

function formatLosses({ losses, islands = [], is_ongoing }: Schemas["Incident"]) {
  const units =
    losses.map((loss) => `${loss.unit} (${formatNumber(loss.output_mw, 1, "MW")})`).join(", ") ||
    (is_ongoing ? "none reported yet" : "none");
  const parts = islands.map(({ island, is_dead, shed_mw }) =>
    is_dead ? `${island} dead` : `${island} shed ${formatNumber(shed_mw, 1, "MW")}`,
  );
  return parts.length === 0 ? units : `${units}; islands: ${parts.join(", ")}`;
}

/** Marks a total that lacks openings, or that takes their load from the table. */
function formatShed(incident: Schemas["Incident"]) {
  const isPartial = incident.unknown_count > 0 || !incident.is_log_complete;
  const qualifier = isPartial ? "at least " : incident.estimated_count > 0 ? "about " : "";
  return qualifier + formatNumber(incident.shed_mw, 1);
}

/** With a gap in the trace, the recorded extreme is only a bound. */
function formatExtreme(
  incident: Schemas["Incident"],
  frequencyHz: number | null,
  bound: "≤" | "≥",
) {
  if (frequencyHz === null) return "not recorded";
  return (incident.is_trace_complete ? "" : `${bound} `) + formatNumber(frequencyHz, 3);
}

/** If only telemetry dates the loss, `onset_s` is its latest possible time. */
function formatOnset(incident: Schemas["Incident"]) {
  return (incident.earliest_onset_s ? "≤ " : "") + formatTime(incident.onset_s, "ms");
}

function makeColumns(selectIncident: (id: number) => void): Column<Schemas["Incident"]>[] {
  return [
    {
      title: "Incident",
      renderCell: (row) => (
        <button class="link" onClick={() => selectIncident(row.id)}>
          Incident {row.id}
        </button>
      ),
    },
    { title: `Onset (${ZONE_LABEL})`, width: "15em", renderCell: formatOnset },
    {
      title: "State",
      renderCell: (row) => (row.is_ongoing ? <Badge severity="advisory">ongoing</Badge> : "ended"),
    },
    { title: "Units lost", width: "20%", renderCell: formatLosses },
    {
      title: "Nadir Hz",
      isNumeric: true,
      renderCell: (row) => formatExtreme(row, row.nadir_hz, "≤"),
    },
    {
      title: "Peak Hz",
      isNumeric: true,
      renderCell: (row) => formatExtreme(row, row.peak_hz, "≥"),
    },
    { title: "Shed MW", isNumeric: true, renderCell: formatShed },
    {
      title: "Battery MW",
      isNumeric: true,
      renderCell: (row) => formatNumber(row.battery_mw ?? 0, 1),
    },
    { title: "Openings", isNumeric: true, renderCell: (row) => formatCount(row.opening_count) },
    { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
  ];
}

function IncidentPanel({ id }: { id: number }) {
  const path = `/incidents/${id}`;
  const poll = useResource<Schemas["IncidentDetail"]>(path, {}, DETAIL_PERIOD_MS);
  const controls = (
    <>
      <span class="muted">{poll.data?.next_rank}</span>
      <DownloadButton
        label="Download report"
        path={`${path}/report`}
        fileName={`incident-${id}.html`}
      />
      <DownloadButton
        label="Download COMTRADE"
        path={`${path}/comtrade`}
        fileName={`incident-${id}.cff`}
      />
    </>
  );
  return (
    <Panel title={`Incident ${id}`} poll={poll} controls={controls}>
      {poll.data && <FrequencyChart samples={listSamples(poll.data.trace)} />}
    </Panel>
  );
}

export function IncidentsPage() {
  const [id, setId] = useState<number>();
  return (
    <main class="stacked incidents">
      <PagedPanel
        title="Incidents"
        path="/incidents"
        query={{ order: "newest" }}
        columns={makeColumns(setId)}
        getKey={(row) => row.id}
        emptyText="No incident is recorded."
      />
      {id !== undefined && <IncidentPanel key={id} id={id} />}
    </main>
  );
}
