import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import type { Column } from "../components/data_table";
import { PagedPanel } from "../components/paged_panel";
import { formatNames, formatTime } from "../format";
import { AlarmsPanel } from "../panels/alarms";
import { ZONE_LABEL } from "../time_zone";

const columns: Column<Schemas["Alarm"]>[] = [
  {
    title: `First raised (${ZONE_LABEL})`,
    width: "12.5em",
    renderCell: (row) => formatTime(row.first_raised_s),
  },
  { title: "Last raised", width: "12.5em", renderCell: (row) => formatTime(row.raised_s) },
  {
    title: "Severity",
    width: "7em",
    renderCell: (row) => (
      <Badge severity={row.cleared_s === null && row.severity}>{row.severity}</Badge>
    ),
  },
  {
    title: "Alarm",
    renderCell: (row) => `${row.message} ${formatNames(row.feeders, row.feeder_count)}`,
  },
  { title: "Cleared or replaced", width: "12.5em", renderCell: (row) => formatTime(row.cleared_s) },
  {
    title: "Acknowledged",
    width: "19em",
    renderCell: (row) => `${formatTime(row.acknowledged_s)} ${row.acknowledged_by ?? ""}`,
  },
];

export function AlarmsPage() {
  return (
    <main class="stacked equal">
      <AlarmsPanel />
      <PagedPanel
        title="Alarm history"
        path="/alarms/history"
        query={{ order: "newest" }}
        columns={columns}
        getKey={(row) => `${row.id}/${row.first_raised_s}/${row.cleared_s}`}
        emptyText="No alarm is recorded."
      />
    </main>
  );
}
