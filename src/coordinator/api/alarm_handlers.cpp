#include <algorithm>

#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/node/alarm_monitor.hpp"

namespace zomara::api {
namespace {

Json encode_alarm(const ApiRequest& request, const Alarm& alarm) {
  return {{"id", alarm.id},
          {"severity", to_string(alarm.severity)},
          {"message", alarm.message},
          {"feeders", encode_feeders(request.grid, limit_feeders(request, alarm.feeders))},
          {"feeder_count", alarm.feeder_count},
          {"first_raised_s", encode_time(alarm.first_raised_time)},
          {"raised_s", encode_time(alarm.raised_time)},
          {"cleared_s", encode_time(alarm.cleared_time)},
          {"acknowledged_s", encode_time(alarm.acknowledged_time)},
          {"acknowledged_by", encode_if(alarm.is_acknowledged, alarm.acknowledged_by)}};
}

}  // namespace

HttpResponse list_alarms(const ApiRequest& request) {
  const std::vector<Alarm> alarms = request.coordinator.get_latched_alarms();
  // Until the store is loaded the list lacks the committed alarms, so it must state that fault.
  if (!request.coordinator.get_status(request.now).is_loaded &&
      std::ranges::none_of(alarms, [](const Alarm& alarm) {
        return alarm.id == "store_unreachable" || alarm.id == "store_unusable";
      })) {
    throw ApiError(503, "not_synchronized", "This coordinator has not read the stored alarms yet.");
  }
  Json body = {{"items", Json::array()}, {"cleared", Json::array()}};
  for (const Alarm& alarm : alarms) {
    body[alarm.is_active() ? "items" : "cleared"].push_back(encode_alarm(request, alarm));
  }
  return make_json_response(body);
}

HttpResponse list_alarm_history(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  std::vector<const stored::AlarmRecord*> records;
  const auto add_records = [&](const stored::AlarmList& alarms) {
    for (const stored::AlarmRecord& record : alarms.entries()) {
      if (record.raised_ns() != 0) {  // Otherwise it is an acknowledgement in format 1.
        records.push_back(&record);
      }
    }
  };
  std::ranges::for_each(state.alarm_history, add_records);
  add_records(state.alarms);
  std::ranges::stable_sort(records, {}, &stored::AlarmRecord::raised_ns);
  return make_json_response(encode_page(request, records.size(), [&](std::size_t index) {
    return encode_alarm(request, decode_alarm(*records[index]));
  }));
}

}  // namespace zomara::api
