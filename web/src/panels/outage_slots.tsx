import type { Schemas } from "../api/types";
import type { Column, TableProps } from "../components/data_table";
import { formatCount, formatNames, formatNumber, formatTime } from "../format";
import { ZONE_LABEL } from "../time_zone";

/** How many of each slot's feeders the console requests. The notice list has all. */
export const SLOT_FEEDER_LIMIT = 40;

export const slotTable: TableProps<Schemas["OutageSlot"]> = {
  getKey: (row) => row.slot,
  emptyText: "No slot remains.",
  columns: [
    { title: "Slot", width: "4em", isNumeric: true, renderCell: (row) => row.slot },
    { title: `From (${ZONE_LABEL})`, width: "12em", renderCell: (row) => formatTime(row.start_s) },
    { title: `To (${ZONE_LABEL})`, width: "12em", renderCell: (row) => formatTime(row.end_s) },
    {
      title: "MW",
      width: "5em",
      isNumeric: true,
      renderCell: (row) => formatNumber(row.load_mw, 1),
    },
    {
      title: "Customers",
      width: "7em",
      isNumeric: true,
      renderCell: (row) => formatCount(row.customer_count),
    },
    {
      title: "Feeders",
      renderCell: (row) => formatNames(row.feeders, row.feeder_count, SLOT_FEEDER_LIMIT),
    },
  ],
};

export const shareColumns: Column<Schemas["OutageShare"]>[] = [
  { title: "Tariff", renderCell: (row) => row.tariff },
  { title: "Feeders", isNumeric: true, renderCell: (row) => formatCount(row.feeder_count) },
  { title: "Customers", isNumeric: true, renderCell: (row) => formatCount(row.customer_count) },
  {
    title: "Slots each",
    isNumeric: true,
    renderCell: (row) => [...new Set([row.min_slot_count, row.max_slot_count])].join(" to "),
  },
];
