#pragma once

#include <map>
#include <string>
#include <utility>

#include "sim/sweep/result.hpp"

namespace zomara {

/// Summarizes results. The summary does not depend on the order in which they are added.
class SweepStatistics {
 public:
  void add_result(ScenarioResult result);

  std::size_t get_scenario_count() const { return results_.size(); }
  std::size_t get_broken_count() const { return broken_count_; }

  std::string format_text() const;

  /// In a distribution, null is infinity: a relief that never came.
  std::string format_json() const;

 private:
  std::multimap<std::pair<std::string, std::uint64_t>, ScenarioResult> results_;
  std::size_t broken_count_ = 0;
};

}  // namespace zomara
