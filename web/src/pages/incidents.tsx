import { useState } from "preact/hooks";
import type { Schemas } from "../api/types";
import type { Column } from "../components/data_table";
import { DownloadButton } from "../components/download_button";
import { FrequencyChart } from "../components/frequency_chart";
import { PagedPanel } from "../components/paged_panel";
import { Panel } from "../components/panel";
import { formatCount, formatNumber, formatTime } from "../format";
import { useResource } from "../polling";
import { listSamples } from "../trace";

const DETAIL_PERIOD_MS = 5_000;

function formatLosses({ losses }: Schemas["Incident"]) {
  return (
    losses.map((loss) => `${loss.unit} (${formatNumber(loss.output_mw, 1, "MW")})`).join(", ") ||
    "none"
  );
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
    { title: "Onset (UTC)", width: "15em", renderCell: (row) => formatTime(row.onset_s, "ms") },
    { title: "Units lost", width: "25%", renderCell: formatLosses },
    { title: "Nadir Hz", isNumeric: true, renderCell: (row) => formatNumber(row.nadir_hz, 3) },
    { title: "Peak Hz", isNumeric: true, renderCell: (row) => formatNumber(row.peak_hz, 3) },
    { title: "Shed MW", isNumeric: true, renderCell: (row) => formatNumber(row.shed_mw, 1) },
    { title: "Openings", isNumeric: true, renderCell: (row) => formatCount(row.opening_count) },
    { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
  ];
}

function IncidentPanel({ id }: { id: number }) {
  const path = `/incidents/${id}`;
  const poll = useResource<Schemas["IncidentDetail"]>(path, {}, DETAIL_PERIOD_MS);
  const controls = (
    <>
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
        emptyText="No incident is recorded. An incident is listed once it has ended."
      />
      {id !== undefined && <IncidentPanel key={id} id={id} />}
    </main>
  );
}
