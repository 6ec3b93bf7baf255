#pragma once

#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "common/core/feeder_names.hpp"
#include "common/core/time.hpp"
#include "sim/record/run_record.hpp"

namespace zomara {

/// Converts the API's JSON to the rows of a run record.
struct ResponseDecoder {
  using Json = nlohmann::json;

  /// Null gives the epoch.
  static GridTime decode_time(const Json& seconds);

  double to_scenario_seconds(GridTime time) const { return to_seconds(time - time_zero); }
  double decode_seconds(const Json& time) const { return to_scenario_seconds(decode_time(time)); }
  FeederId decode_feeder(const Json& name) const;
  std::vector<FeederId> decode_feeders(const Json& names) const;
  /// Leaves the fields of `row` that describe the request unchanged.
  void decode_view(const Json& view, ViewRow& row) const;
  TableCommitRow decode_table(const Json& table) const;
  std::vector<RankingRow> decode_ranking(const Json& ranking) const;
  LogRow decode_log_entry(const Json& entry) const;

  FeederNames feeder_names;
  GridTime time_zero;
};

}  // namespace zomara
