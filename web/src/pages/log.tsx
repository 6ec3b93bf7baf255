import type { Schemas } from "../api/types";
import { Badge } from "../components/badge";
import type { Column, TableProps } from "../components/data_table";
import { DownloadButton } from "../components/download_button";
import { PagedPanel } from "../components/paged_panel";
import {
  formatChanges,
  formatDuration,
  formatNames,
  formatNumber,
  formatReason,
  formatTime,
} from "../format";
import { ZONE_LABEL } from "../time_zone";

type LogEntry = Schemas["LogEntry"];

const lostBadge = <Badge severity="warning">lost</Badge>;

function renderUnlessLost(field: keyof LogEntry, renderCell: Column<LogEntry>["renderCell"]) {
  return (entry: LogEntry) => (entry.lost_fields.includes(field) ? lostBadge : renderCell(entry));
}

const renderMeasuredLoad = renderUnlessLost("load_mw", (entry) => formatNumber(entry.load_mw, 2));

const logTable: TableProps<LogEntry> = {
  getKey: (entry) => `${entry.feeder}/${entry.operation_count}`,
  emptyText: "No breaker has opened.",
  columns: [
    {
      title: `Opened (${ZONE_LABEL})`,
      width: "15em",
      renderCell: renderUnlessLost("opened_s", (entry) => formatTime(entry.opened_s, "ms")),
    },
    { title: "Feeder", renderCell: (entry) => entry.feeder },
    { title: "Substation", width: "7em", renderCell: (entry) => entry.substation },
    {
      title: "Cause",
      renderCell: renderUnlessLost("cause", (entry) => (
        <Badge severity={entry.cause === "fallback" && "warning"}>{entry.cause}</Badge>
      )),
    },
    { title: "Reason", width: "32%", renderCell: formatReason },
    { title: "Reporter", renderCell: (entry) => entry.reporter },
    {
      title: "MW",
      isNumeric: true,
      renderCell: (entry) =>
        typeof entry.estimated_load_mw === "number"
          ? `~${formatNumber(entry.estimated_load_mw, 2)}`
          : renderMeasuredLoad(entry),
    },
    {
      title: "Estimate MW",
      width: "8em",
      isNumeric: true,
      renderCell: renderUnlessLost("estimate_mw", (entry) => formatNumber(entry.estimate_mw, 1)),
    },
    {
      title: "Table",
      isNumeric: true,
      renderCell: renderUnlessLost("table_version", (entry) =>
        formatNumber(entry.table_version, 0),
      ),
    },
    { title: "Count", isNumeric: true, renderCell: (entry) => entry.operation_count },
  ],
};

const closingTable: TableProps<Schemas["Closing"]> = {
  getKey: (entry) => `${entry.feeder}/${entry.operation_count}`,
  emptyText: "No breaker has closed.",
  columns: [
    {
      title: `Closed (${ZONE_LABEL})`,
      width: "15em",
      renderCell: (entry) =>
        entry.closed_s === null ? lostBadge : formatTime(entry.closed_s, "ms"),
    },
    { title: "Feeder", renderCell: (entry) => entry.feeder },
    { title: "Substation", renderCell: (entry) => entry.substation },
    {
      title: "Cause",
      renderCell: (entry) => (entry.cause === "unknown" ? lostBadge : <Badge>{entry.cause}</Badge>),
    },
    {
      title: `Opened (${ZONE_LABEL})`,
      width: "15em",
      renderCell: (entry) => formatTime(entry.opened_s, "ms"),
    },
    {
      title: "Off for",
      isNumeric: true,
      renderCell: (entry) =>
        entry.outage_duration_s === null ? lostBadge : formatDuration(entry.outage_duration_s),
    },
    { title: "Reporter", renderCell: (entry) => entry.reporter },
    { title: "Count", isNumeric: true, renderCell: (entry) => entry.operation_count },
  ],
};

const auditTable: TableProps<Schemas["AuditEntry"]> = {
  getKey: (entry) => entry.request_id,
  emptyText: "No command is recorded.",
  columns: [
    {
      title: `Time (${ZONE_LABEL})`,
      width: "15em",
      renderCell: (entry) => formatTime(entry.time_s),
    },
    { title: "Operator", width: "11%", renderCell: (entry) => entry.operator },
    { title: "Command", width: "18%", renderCell: (entry) => entry.description },
    {
      title: "Old and new value",
      width: "16%",
      renderCell: (entry) => formatChanges(entry.changes),
    },
    { title: "Reason", width: "10%", renderCell: (entry) => entry.note },
    { title: "Feeders", width: "10%", renderCell: (entry) => formatNames(entry.feeders) },
    {
      title: "Outcome",
      width: "8em",
      renderCell: (entry) =>
        entry.accepted ? (
          "accepted"
        ) : (
          <Badge severity="warning">
            {entry.reason === "awaiting_approval" ? "proposed" : "refused"}
          </Badge>
        ),
    },
    { title: "Message", renderCell: (entry) => entry.message },
  ],
};

export function LogPage() {
  return (
    <main class="stacked">
      <PagedPanel
        title="Event log"
        path="/log"
        query={{ order: "newest" }}
        {...logTable}
        controls={
          <DownloadButton label="Download CSV" path="/log.csv?bom=true" fileName="event-log.csv" />
        }
      />
      <PagedPanel
        title="Closings"
        path="/closings"
        query={{ order: "newest" }}
        {...closingTable}
        controls={
          <DownloadButton
            label="Download closings"
            path="/closings.csv?bom=true"
            fileName="closings.csv"
          />
        }
      />
      <PagedPanel
        title="Operator commands"
        path="/audit"
        query={{ order: "newest" }}
        {...auditTable}
      />
    </main>
  );
}
