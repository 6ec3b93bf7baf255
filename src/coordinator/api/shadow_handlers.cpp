#include <algorithm>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/tables/shadow_settings.hpp"

namespace zomara::api {

HttpResponse get_shadow_mode(const ApiRequest& request) {
  const TableArchive& tables = request.get_synchronized_state().tables;
  const std::vector<FeederId> current = list_shadowed_feeders(tables, request.now.grid);
  const std::vector<FeederId> scheduled = list_shadowed_feeders(tables, GridTime::max());
  const auto subtract_feeders = [](const auto& left, const auto& right) {
    std::vector<FeederId> feeders;
    std::ranges::set_difference(left, right, std::back_inserter(feeders));
    return feeders;
  };
  Json body;
  const auto add_list = [&](const std::string& prefix, const std::vector<FeederId>& feeders) {
    body[prefix + "feeders"] = encode_feeders(request.grid, limit_feeders(request, feeders));
    body[prefix + "feeder_count"] = feeders.size();
  };
  add_list("", current);
  add_list("entering_", subtract_feeders(scheduled, current));
  add_list("leaving_", subtract_feeders(current, scheduled));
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
