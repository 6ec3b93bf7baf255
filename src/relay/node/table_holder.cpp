#include "relay/node/table_holder.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

/// A sum is finite only if every term is.
bool has_finite_values(const wire::TableHeader& header, const wire::TableRow& row) {
  double sum = double{header.load_mw()} + header.kinetic_energy_mw_s() + header.inertia_factor() +
               header.inertia_relative_sigma() + header.reserve_credit() + header.battery_mw() +
               header.untabled_output_mw() + row.load_mw();
  for (const float output_mw : header.unit_output_mw()) {
    sum += output_mw;
  }
  for (const wire::OrderHeader& order : header.orders()) {
    sum += order.sheddable_mw();
  }
  for (const wire::RankPosition& position : row.positions()) {
    sum += position.preceding_mw();
  }
  return std::isfinite(sum);
}

}  // namespace

const wire::TableRow* find_valid_row(const wire::TableSlice& slice, FeederId feeder) {
  const wire::TableHeader& header = slice.header();
  const auto row = std::find_if(slice.rows().begin(), slice.rows().end(), [&](const auto& item) {
    return item.feeder() == to_index(feeder);
  });
  const bool is_valid = row != slice.rows().end() && header.version() != 0 &&
                        header.orders_size() > 0 && row->positions_size() == header.orders_size() &&
                        header.unit_output_mw_size() <= static_cast<int>(max_tabled_unit_count) &&
                        header.kinetic_energy_mw_s() >= 0 && has_finite_values(header, *row);
  return is_valid ? &*row : nullptr;
}

bool TableHolder::is_newer(MonotonicTime now, const wire::TableHeader& header) const {
  // A store restored from a backup reuses versions. The relay follows it once its table expires.
  return header.version() > seen_version_ ||
         (!is_fresh(now) && header.planned_ns() > seen_planned_ns_);
}

bool TableHolder::accept_table(MonotonicTime now, const wire::TableHeader& header,
                               const wire::TableRow& row) {
  seen_version_ = header.version();
  seen_planned_ns_ = header.planned_ns();
  const MonotonicTime report_time = to_monotonic_time(row.echo_monotonic_ns());
  if (row.echo_boot_id() != to_index(boot_id_) || report_time > now ||
      report_time < now - max_age) {
    return false;
  }
  version_ = TableVersion{header.version()};
  expiry_ = report_time - std::chrono::milliseconds(row.oldest_input_lead_ms()) + max_age;
  return true;
}

}  // namespace zomara
