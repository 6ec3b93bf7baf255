#include <algorithm>
#include <map>

#include <fmt/core.h>

#include "common/calendar/time_zone.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/switching/outage_group.hpp"
#include "coordinator/switching/rotating_outage.hpp"
#include "coordinator/switching/rotating_outage_commands.hpp"

namespace zomara::api {
namespace {

/// The slots of a rotating outage that have not ended.
class NoticeList {
 public:
  NoticeList(const wire::SwitchingProgram& program, const SwitchingContext& context)
      : plan_(program.outage_plan()), context_(context), schedule_(program) {
    if (is_running(program) && context.now < to_grid_time(plan_.end_ns())) {
      first_index_ = find_slot_index(plan_, context.now).value_or(0);
      end_index_ = count_slots(plan_);
    }
  }

  std::size_t get_first_index() const { return first_index_; }
  std::size_t get_end_index() const { return end_index_; }

  std::vector<OutageNotice> list_group(std::size_t slot_index) const {
    return list_notices(slot_index, schedule_, plan_, context_);
  }

  Json encode_slots(const ApiRequest& request) const {
    return encode_page(request, end_index_ - first_index_, [&](std::size_t index) {
      return encode_slot(request, first_index_ + index);
    });
  }

  /// Returns how the remaining slots are shared among each tariff's scheduled feeders.
  Json encode_tariffs() const {
    struct Share {
      std::size_t feeder_count = 0;
      long customer_count = 0;
      std::size_t min_slot_count = SIZE_MAX;
      std::size_t max_slot_count = 0;
    };
    const std::vector<std::size_t> slot_counts = schedule_.count_remaining_slots(first_index_);
    std::map<std::string_view, Share> shares;
    for (int index = 0; index < plan_.members_size() && first_index_ < end_index_; ++index) {
      if (plan_.members(index).planned_mw() > 0) {
        const Feeder& feeder = context_.grid->feeders[plan_.members(index).feeder()];
        Share& share = shares[feeder.tariff];
        share.feeder_count += slot_counts[index] > 0 ? 1 : 0;
        share.customer_count += slot_counts[index] > 0 ? feeder.customer_count : 0;
        share.min_slot_count = std::min(share.min_slot_count, slot_counts[index]);
        share.max_slot_count = std::max(share.max_slot_count, slot_counts[index]);
      }
    }
    std::erase_if(shares, [](const auto& entry) { return entry.second.feeder_count == 0; });
    return encode_array(shares, [](const auto& entry) -> Json {
      return {{"tariff", entry.first},
              {"feeder_count", entry.second.feeder_count},
              {"customer_count", entry.second.customer_count},
              {"min_slot_count", entry.second.min_slot_count},
              {"max_slot_count", entry.second.max_slot_count}};
    });
  }

 private:
  Json encode_slot(const ApiRequest& request, std::size_t slot_index) const {
    std::vector<FeederId> feeders;
    double load_mw = 0;
    long customer_count = 0;
    for (const OutageNotice& notice : list_group(slot_index)) {
      feeders.push_back(notice.feeder);
      load_mw += notice.load_mw;
      customer_count += request.grid[notice.feeder].customer_count;
    }
    return {{"slot", slot_index + 1},
            {"start_s", encode_time(get_slot_start(plan_, slot_index))},
            {"end_s", encode_time(get_slot_start(plan_, slot_index + 1))},
            {"load_mw", round_value(load_mw)},
            {"customer_count", customer_count},
            {"feeder_count", feeders.size()},
            {"feeders", encode_feeders(request.grid, limit_feeders(request, feeders))}};
  }

  const wire::OutagePlan& plan_;
  const SwitchingContext& context_;
  OutageSchedule schedule_;
  std::size_t first_index_ = 0;
  std::size_t end_index_ = 0;
};

Json encode_plan(const ApiRequest& request, const wire::SwitchingState& state) {
  const SwitchingContext& context = request.get_summary().context;
  const wire::SwitchingProgram& program = state.rotating_outage();
  const wire::OutagePlan& plan = program.outage_plan();
  std::vector<FeederId> open_feeders;
  double open_mw = 0;
  for (const wire::HeldOpening& opening : plan.held_openings()) {
    const wire::SwitchTarget& target = opening.target();
    if (context.feeders[target.feeder()].breaker == BreakerState{target.operation_count(), true}) {
      open_feeders.push_back(FeederId{target.feeder()});
      open_mw += target.load_mw();
    }
  }
  const auto encode_name = [](const std::string& name) { return name; };
  return {{"id", get_plan_id(program)},
          {"status", get_outage_status(program, request.now.grid)},
          {"stop_reason", encode_if(!program.stop_reason().empty(), program.stop_reason())},
          {"waiting", encode_wait(request.grid, find_rotating_outage_wait(context, state))},
          {"operator", program.operator_name()},
          {"requested_mw", program.requested_mw()},
          {"start_s", encode_time(plan.start_ns())},
          {"end_s", encode_time(plan.end_ns())},
          {"slot_duration_s", to_seconds(Duration(plan.slot_ns()))},
          {"tariffs", encode_array(plan.tariffs(), encode_name)},
          {"substations", encode_array(plan.substations(), encode_name)},
          {"open_mw", round_value(open_mw)},
          {"open_count", open_feeders.size()},
          {"open_feeders", encode_feeders(request.grid, limit_feeders(request, open_feeders))},
          {"failed_feeders", encode_feeders(request.grid, program.failed_feeders())}};
}

Json encode_rotating_outage(const ApiRequest& request, const wire::SwitchingState& state) {
  const NoticeList notices(state.rotating_outage(), request.get_summary().context);
  Json page = notices.encode_slots(request);
  page["tariffs"] = notices.encode_tariffs();
  page["plan"] = state.has_rotating_outage() ? encode_plan(request, state) : Json();
  return page;
}

}  // namespace

std::string_view get_outage_status(const wire::SwitchingProgram& program, GridTime now) {
  switch (program.status()) {
    case wire::PROGRAM_RUNNING:
      return now < to_grid_time(program.outage_plan().start_ns()) ? "scheduled" : "running";
    case wire::PROGRAM_SUSPENDED:
      return "suspended";
    case wire::PROGRAM_COMPLETED:
      return "completed";
    case wire::PROGRAM_STOPPED:
      return "stopped";
    case wire::PROGRAM_ABORTED:
      return "cancelled";
    default:
      return "none";
  }
}

HttpResponse get_rotating_outage(const ApiRequest& request) {
  request.get_synchronized_state();
  return make_json_response(
      encode_rotating_outage(request, request.coordinator.get_switching_state()));
}

HttpResponse get_outage_preview(const ApiRequest& request) {
  const OutagePlanCommand command = parse_outage_preview(request);
  request.get_synchronized_state();
  require_reachable_fleet(request);
  wire::SwitchingState state = request.coordinator.get_switching_state();
  const SwitchingResult result =
      start_rotating_outage(command, {request.account.name, request.get_summary().context.now},
                            request.get_summary().context, state);
  if (!result.is_accepted) {
    state.Clear();
  }
  return make_json_response({{"is_acceptable", result.is_accepted},
                             {"reason", encode_if(!result.is_accepted, result.reason)},
                             {"message", result.message},
                             {"outage", encode_rotating_outage(request, state)}});
}

HttpResponse get_notices_csv(const ApiRequest& request) {
  const TimeZone zone(request.get_text("time_zone"));
  request.get_synchronized_state();
  const wire::SwitchingProgram& program =
      request.coordinator.get_switching_state().rotating_outage();
  const NoticeList notices(program, request.get_summary().context);
  std::string text = "slot,start,end,feeder,substation,tariff,customers,load_mw\r\n";
  // A feeder's cells and load are the same in most slots.
  std::vector<std::pair<double, std::string>> feeder_cells(request.grid.feeders.size());
  for (std::size_t index = notices.get_first_index(); index < notices.get_end_index(); ++index) {
    const std::string slot_cells = fmt::format(
        "{},{},{},", index + 1, zone.format_time(get_slot_start(program.outage_plan(), index)),
        zone.format_time(get_slot_start(program.outage_plan(), index + 1)));
    for (const OutageNotice& notice : notices.list_group(index)) {
      auto& [load_mw, cells] = feeder_cells[to_index(notice.feeder)];
      if (std::exchange(load_mw, notice.load_mw) != notice.load_mw || cells.empty()) {
        cells =
            fmt::format("{},{}\r\n", format_feeder_cells(request.grid, request.grid[notice.feeder]),
                        round_value(load_mw));
      }
      text.append(slot_cells).append(cells);
    }
  }
  return make_csv_response(request, std::move(text), "zomara-notices.csv");
}

}  // namespace zomara::api
