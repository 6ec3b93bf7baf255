#include <algorithm>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara::api {

HttpResponse get_shadow_mode(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  const SystemOptions& options = request.coordinator.get_config().options;
  const std::vector<FeederId> current =
      list_effective_shadowed_feeders(request.grid, options, state, request.now.grid);
  const std::vector<FeederId> scheduled = list_shadowed_feeders(state.tables, GridTime::max());
  std::vector<FeederId> entering;
  std::vector<FeederId> leaving;
  for (std::uint32_t index = 0; index < request.grid.feeders.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const bool is_shadowed = std::ranges::binary_search(current, feeder);
    // A committed command is in no order for up to `min_order_interval`.
    if (is_shadowed != std::ranges::binary_search(scheduled, feeder) ||
        is_shadowed != is_shadow_mode_requested(options, state.settings, index)) {
      (is_shadowed ? leaving : entering).push_back(feeder);
    }
  }
  Json body;
  const auto add_list = [&](const std::string& prefix, const std::vector<FeederId>& feeders) {
    body[prefix + "feeders"] = encode_feeders(request.grid, limit_feeders(request, feeders));
    body[prefix + "feeder_count"] = feeders.size();
  };
  add_list("", current);
  add_list("entering_", entering);
  add_list("leaving_", leaving);
  return make_json_response(body);
}

HttpResponse list_shadow_trips(const ApiRequest& request) {
  std::vector<const wire::LogRecord*> records;
  for (const stored::ShadowTrips& trips : request.get_synchronized_state().shadow_trips) {
    records.insert(records.end(), trips.records().pointer_begin(), trips.records().pointer_end());
  }
  return make_json_response(encode_page(request, records.size(), [&](std::size_t index) -> Json {
    const wire::LogRecord& record = *records[index];
    const Feeder& feeder = request.grid.feeders[record.feeder()];
    return {{"feeder", feeder.name},
            {"substation", request.grid[feeder.substation].name},
            {"decided_s", encode_time(record.command_ns())},
            {"onset_s", encode_time(record.onset_ns())},
            {"cause", get_cause_name(record.cause())},
            {"reason", encode_reason(request.grid, record)},
            {"table_version", encode_if(record.table_version() != 0, record.table_version())},
            {"estimate_mw", encode_if(record.has_estimate_mw(), round_value(record.estimate_mw()))},
            {"load_mw", round_value(record.load_mw())}};
  }));
}

}  // namespace zomara::api
