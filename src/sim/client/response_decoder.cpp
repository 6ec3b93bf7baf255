#include "sim/client/response_decoder.hpp"

#include <cmath>

#include <nlohmann/json.hpp>

namespace zomara {
namespace {

RankingState decode_state(const nlohmann::json& name) {
  if (name == "armed") {
    return RankingState::armed;
  }
  return name == "silent" ? RankingState::silent : RankingState::disarmed;
}

}  // namespace

GridTime ResponseDecoder::decode_time(const Json& seconds) {
  return GridTime(1us * std::llround(seconds.is_null() ? 0 : seconds.get<double>() * 1e6));
}

FeederId ResponseDecoder::decode_feeder(const Json& name) const {
  return feeder_names.get_feeder(name.get_ref<const std::string&>());
}

std::vector<FeederId> ResponseDecoder::decode_feeders(const Json& names) const {
  std::vector<FeederId> feeders;
  for (const Json& name : names) {
    feeders.push_back(decode_feeder(name));
  }
  return feeders;
}

void ResponseDecoder::decode_view(const Json& view, ViewRow& row) const {
  row.as_of_s = decode_seconds(view.at("as_of_s"));
  row.open = decode_feeders(view.at("open"));
  row.unknown = decode_feeders(view.at("unknown"));
}

TableCommitRow ResponseDecoder::decode_table(const Json& table) const {
  return {table.at("version"), decode_seconds(table.at("measured_s")),
          decode_seconds(table.at("committed_s"))};
}

std::vector<RankingRow> ResponseDecoder::decode_ranking(const Json& ranking) const {
  std::vector<RankingRow> rows;
  for (const Json& row : ranking.at("items")) {
    rows.push_back({.rank = row.at("rank"),
                    .feeder = decode_feeder(row.at("feeder")),
                    .state = decode_state(row.at("state")),
                    .mw = row.at("load_mw"),
                    .continuity_price = row.at("continuity_price")});
  }
  return rows;
}

LogRow ResponseDecoder::decode_log_entry(const Json& entry) const {
  const Json estimate = entry.value("estimate_mw", Json());
  std::optional<ReportedReason> reason;
  if (const Json fields = entry.value("reason", Json()); !fields.is_null()) {
    reason = {fields.at("rule"),
              fields.at("unit").is_null() ? "" : fields.at("unit").get<std::string>()};
    if (!fields.at("rank").is_null()) {
      reason->bound_mw = fields.at("bound_mw");
      reason->rank = fields.at("rank");
      reason->preceding_mw = fields.at("preceding_mw");
      reason->unavailable_mw = fields.at("unavailable_mw");
    }
  }
  return {decode_feeder(entry.at("feeder")), entry.at("operation_count"),
          decode_seconds(entry.at("committed_s")),
          estimate.is_null() ? std::nullopt : std::optional(estimate.get<double>()), reason};
}

}  // namespace zomara
