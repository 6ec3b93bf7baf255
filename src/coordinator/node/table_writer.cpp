#include "coordinator/node/table_writer.hpp"

#include <algorithm>

#include "coordinator/node/table_rewind.hpp"
#include "coordinator/node/table_slices.hpp"
#include "coordinator/tables/shadow_settings.hpp"
#include "coordinator/tables/stored_inertia.hpp"

namespace zomara {
namespace {

/// Early tables are limited to one in this time, with a burst of two. An overloaded host reports
/// late, and each further table would add to its load.
constexpr Duration early_table_interval = 2s;

/// More than the versions of all unexpired tables, so that no relay is ahead of the next one.
constexpr std::uint64_t rollback_version_margin = 2'000;

/// The store may have been replaced by an older copy during a gap this long between tables.
constexpr Duration min_rollback_gap = 5s;
/// On average, a leader takes at most one version in this time.
constexpr Duration min_version_interval = 20ms;

void add_order_header(const stored::Order& order, stored::TableRows& table) {
  double sheddable_mw = 0;
  double shadowed_mw = 0;
  for (const RankedFeeder& entry : build_ranking(table, order)) {
    sheddable_mw += entry.get_counted_mw();
    shadowed_mw += entry.get_shadowed_mw();
  }
  wire::OrderHeader& header = *table.mutable_header()->add_orders();
  header.set_order_id(order.order_id());
  header.set_activation_ns(order.activation_ns());
  header.set_sheddable_mw(static_cast<float>(sheddable_mw));
  header.set_shadowed_mw(static_cast<float>(shadowed_mw));
  header.set_version(get_last_version(table.header()));
}

void disarm_rows(stored::TableRows& table) {
  for (std::int32_t& encoded : *table.mutable_rows()) {
    FeederRow row = decode_row(encoded);
    row.state = wire::FEEDER_DISARMED;
    encoded = encode_row(row);
  }
  table.clear_silent_remaining_ms();
}

stored::TableRecord make_record(const stored::TableRows& table,
                                const std::vector<FeederId>& shadowed_feeders,
                                GridTime previous_commit_time) {
  stored::TableRecord record;
  *record.mutable_header() = table.header();
  for (int index = 0; index < table.rows_size(); ++index) {
    if (std::ranges::binary_search(shadowed_feeders, to_id<FeederId>(index))) {
      continue;
    }
    const wire::FeederState state = decode_row(table.rows(index)).state;
    record.set_armed_count(record.armed_count() + (state == wire::FEEDER_ARMED ? 1 : 0));
    record.set_silent_count(record.silent_count() + (state == wire::FEEDER_SILENT ? 1 : 0));
  }
  record.set_committed_ns(table.header().planned_ns());
  record.set_previous_committed_ns(to_nanoseconds(previous_commit_time));
  return record;
}

/// After a gap it skips every version that a lost history can have used. A relay that holds one
/// then reveals the loss, however late it reconnects.
std::uint64_t get_next_version(const TableArchive& tables, GridTime now) {
  const Duration gap = tables.records.empty()
                           ? Duration{}
                           : now - to_grid_time(tables.records.back().header().planned_ns());
  return tables.get_newest_version() + (gap < min_rollback_gap ? 1 : gap / min_version_interval);
}

}  // namespace

/// Relays hold only committed versions. One relay may be faulty, so a rollback needs two.
/// One coordinator's copy of the store suffices.
std::uint64_t TableWriter::choose_version(GridTime now, WriteBatch& batch) {
  const CommittedState& state = node_.get_state();
  const std::vector<FeederStatus>& feeders = node_.fleet.get_feeders();
  for (std::size_t index = 0; index < feeders.size(); ++index) {
    if (state.tables.is_unknown_version(feeders[index].last_held_version)) {
      lost_versions_[index] = to_index(feeders[index].last_held_version);
    }
  }
  std::vector<std::uint64_t> versions(2);
  for (const auto& [index, version] : lost_versions_) {
    versions.push_back(version);
  }
  std::ranges::nth_element(versions, versions.begin() + 1, std::greater());
  const std::uint64_t lost_version = std::max(
      {versions[1], node_.replica.get_mirror().get_lost_version(), node_.peer_lost_version});
  const std::uint64_t next_version = get_next_version(state.tables, now);
  if (!state.is_unrecorded_loss(lost_version)) {
    return next_version;
  }
  lost_versions_.clear();
  stored::Rollback rollback = state.rollback;
  rollback.set_stored_version(state.tables.get_newest_version());
  rollback.set_fleet_version(lost_version);
  batch.push_back({Stream::rollback, rollback.SerializeAsString()});
  return std::max(next_version, lost_version + rollback_version_margin);
}

/// A row is valid only for the process whose report it echoes.
bool TableWriter::has_relay_restarted() const {
  for (std::size_t index = 0; index < planned_reports_.size(); ++index) {
    const BootId planned_boot_id = planned_reports_[index].boot_id;
    if (planned_boot_id != BootId{} &&
        planned_boot_id != node_.fleet.get_feeders()[index].boot_id) {
      return true;
    }
  }
  return false;
}

bool TableWriter::poll_schedule(GridTime now) {
  const auto& records = node_.get_state().tables.records;
  if (records.empty()) {
    return true;
  }
  const wire::TableHeader& previous = records.back().header();
  const Duration interval = now - to_grid_time(previous.planned_ns());
  if (interval >= table_period) {
    return true;
  }
  if (early_budget_time_ > now + early_table_interval) {
    return false;
  }
  const bool is_early = now - to_grid_time(previous.measured_ns()) >= table_replacement_age ||
                        (interval >= min_table_interval && has_relay_restarted());
  if (is_early) {
    early_budget_time_ = std::max(early_budget_time_, now) + early_table_interval;
  }
  return is_early;
}

void TableWriter::prepare_write(Now now, WriteBatch& batch) {
  if (!node_.servers.may_plan_tables ||
      rewind_future_tables(node_.get_state().tables, now.grid, batch) || !poll_schedule(now.grid)) {
    return;
  }
  node_.validate_loads(now.grid);
  const CommittedState& state = node_.get_state();
  const GridTime previous_time = state.tables.rows.empty()
                                     ? now.grid
                                     : to_grid_time(state.tables.rows.back().header().planned_ns());
  stored::TableRows table = row_planner_.plan_rows(
      node_.fleet, state,
      {node_.units.get_state(), node_.frequency.is_undisturbed(previous_time, now.grid)}, now.grid);
  if (node_.frequency.describe_nominal_mismatch()) {
    disarm_rows(table);
  }
  wire::TableHeader& header = *table.mutable_header();
  header.set_version(choose_version(now.grid, batch));
  header.set_command_count(static_cast<std::uint32_t>(
      node_.replica.get_mirror().get_head().streams(to_index(Stream::audit)).next()));
  header.set_reserve_credit(static_cast<float>(state.settings.reserve_credit()));
  node_.controls.set_header_fields(now.grid, node_.config.options, state.settings, header);
  set_unit_fields(*node_.config.grid, node_.config.options, node_.units.get_state(),
                  get_inertia_or_prior(*node_.config.grid, state.inertia), table);
  for (const stored::Order* order : list_live_orders(state.tables, now.grid)) {
    add_order_header(*order, table);
  }
  if (const auto order =
          order_scheduler_.plan_order(*node_.config.grid, node_.config.options, state, now.grid)) {
    add_order_header(*order, table);
    batch.push_back({Stream::order, order->SerializeAsString()});
  }
  const std::vector<FeederId> shadowed_feeders = list_shadowed_feeders(state.tables, now.grid);
  batch.push_back({Stream::table_record,
                   make_record(table, shadowed_feeders, last_commit_time_).SerializeAsString()});
  batch.push_back({Stream::table_rows, table.SerializeAsString()});
  planned_reports_ = node_.fleet.get_feeders();
  is_in_flight_ = true;
}

void TableWriter::handle_commit(Now now, Outbox& outbox) {
  if (!std::exchange(is_in_flight_, false)) {
    return;
  }
  ++node_.counters.tables_committed;
  CommittedState& state = node_.replica.get_state();
  stored::TableRecord& record = state.tables.records.back();
  last_commit_time_ = node_.replica.get_commit_time();
  record.set_committed_ns(to_nanoseconds(last_commit_time_));
  // A table that outlasted the lease is never sent, and its successor is already due.
  static_assert(table_period < lease_duration);
  const bool has_reports = std::ranges::any_of(
      planned_reports_, [](const FeederStatus& feeder) { return feeder.boot_id != BootId{}; });
  if (node_.replica.has_lease(now) &&
      !has_unrequested_mode(*node_.config.grid, node_.config.options, state, has_reports,
                            now.grid)) {
    send_table(node_.config, state, planned_reports_, node_.models.get_current_set(), outbox);
  }
}

}  // namespace zomara
