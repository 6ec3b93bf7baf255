#include "sim/verdict/checks.hpp"

namespace zomara {

void check_log(const RecordIndex& run, ViolationList& violations) {
  std::map<std::pair<FeederId, std::uint32_t>, int> surplus_by_key;
  for (const LogRow& row : run.record.log) {
    ++surplus_by_key[{row.feeder, row.operation_count}];
  }
  for (const BreakerRow* opening : run.openings) {
    --surplus_by_key[{opening->feeder, opening->operation_count}];
  }
  for (const auto& [key, surplus] : surplus_by_key) {
    const auto [feeder, operation_count] = key;
    if (surplus < 0) {
      violations.add_violation("missing_entry", "the log lacks operation {} of {}", operation_count,
                               run.get_name(feeder));
    } else if (surplus > 0) {
      violations.add_violation("extra_entry",
                               "the log has a duplicate or false entry for operation {} of {}",
                               operation_count, run.get_name(feeder));
    }
  }
}

}  // namespace zomara
