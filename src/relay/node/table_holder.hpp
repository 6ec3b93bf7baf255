#pragma once

#include <optional>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

/// Returns the row of `feeder`, or null if there is none or it or the header has an impossible
/// value. The result points into `slice`.
const wire::TableRow* find_valid_row(const wire::TableSlice& slice, FeederId feeder);

/// Decides which table a relay holds, and how old it is. Age is measured on the relay's own clock,
/// from the report that the row echoes, so it needs no synchronized clock.
class TableHolder {
 public:
  /// Two seconds inside the promised 30 s, for clock drift and a command's delivery.
  static constexpr Duration max_age = 28s;

  explicit TableHolder(BootId boot_id) : boot_id_(boot_id) {}

  /// True if `header` is later than every table that this process has seen.
  bool is_newer(MonotonicTime now, const wire::TableHeader& header) const;

  /// Takes a table for which `is_newer` holds. Returns false if `row` echoes no report of this
  /// process, so that its age is unknown.
  bool accept_table(MonotonicTime now, const wire::TableHeader& header, const wire::TableRow& row);

  TableVersion get_version() const { return version_; }
  MonotonicTime get_expiry() const { return expiry_; }
  bool is_fresh(MonotonicTime now) const { return now < expiry_; }

  /// The age of the table's oldest input, or zero with no table.
  Duration get_age(MonotonicTime now) const {
    return version_ == TableVersion{} ? Duration{} : now - expiry_ + max_age;
  }

 private:
  BootId boot_id_;
  TableVersion version_{};
  MonotonicTime expiry_ = MonotonicTime::min();
  std::uint64_t seen_version_ = 0;
  std::int64_t seen_planned_ns_ = 0;
};

}  // namespace zomara
