#include "coordinator/node/table_rewind.hpp"

#include "common/protocol/table_limits.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

bool rewind_future_tables(const TableArchive& tables, GridTime now, WriteBatch& batch) {
  if (tables.rows.empty() ||
      !is_misdated(to_grid_time(tables.rows.back().header().planned_ns()), now)) {
    return false;
  }
  stored::TableRows table = tables.rows.back();
  wire::TableHeader& header = *table.mutable_header();
  const std::int64_t offset_ns = header.planned_ns() - to_nanoseconds(now - table_max_age);
  header.set_planned_ns(header.planned_ns() - offset_ns);
  header.set_measured_ns(header.measured_ns() - offset_ns);
  header.set_telemetry_ns(header.telemetry_ns() - offset_ns);
  table.clear_balance();
  // No relay holds a table of that clock, so the newest order applies at once.
  header.set_version(get_last_version(header));
  header.mutable_orders()->DeleteSubrange(0, header.orders_size() - 1);
  header.mutable_orders(0)->clear_activation_ns();
  stored::Order order = tables.orders.back();
  order.clear_activation_ns();
  stored::TableRecord record = tables.records.back();
  *record.mutable_header() = header;
  record.set_committed_ns(header.planned_ns());
  record.clear_previous_committed_ns();
  batch.push_back({Stream::order, order.SerializeAsString(), tables.orders.size()});
  batch.push_back({Stream::table_record, record.SerializeAsString(), tables.records.size()});
  batch.push_back({Stream::table_rows, table.SerializeAsString(), tables.rows.size()});
  return true;
}

}  // namespace zomara
