#include <algorithm>
#include <array>

#include <fmt/core.h>

#include "common/calendar/time_zone.hpp"
#include "common/core/error.hpp"
#include "common/input/csv_cell.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/reports/outage_report.hpp"

namespace zomara::api {
namespace {

constexpr std::size_t max_period_count = 1'000;

/// Indexed by `stored::OutageCause`.
constexpr std::array<std::string_view, stored::OutageCause_ARRAYSIZE> cause_names = {
    "unknown", "automatic", "manual", "rotating", "external"};

/// Indexed by `CalendarUnit`.
const std::initializer_list<std::string_view> period_names = {"hour", "day", "month", "year"};

OutageQuery parse_query(const ApiRequest& request, const TimeZone& zone) {
  const CommittedState& state = request.get_synchronized_state();
  const GridTime now = request.now.grid;
  const GridTime until = request.find_time("until_s").value_or(now);
  const std::optional<GridTime> requested_since = request.find_time("since_s");
  const GridTime since = requested_since
                             ? *requested_since
                             : std::min(find_first_outage_time(request.grid, state.outages), until);
  if (since > until) {
    throw InputError("the report starts at {}, after its end at {}", zone.format_time(since),
                     zone.format_time(until));
  }
  OutageQuery query{
      .boundaries = {since, until},
      .min_duration = from_seconds(request.find_decimal("min_duration_s").value_or(0)),
      .now = now};
  if (const std::string_view period = request.get_choice("period", period_names); !period.empty()) {
    const auto unit =
        static_cast<CalendarUnit>(std::ranges::find(period_names, period) - period_names.begin());
    query.boundaries = zone.split_interval(since, until, unit, max_period_count);
  }
  query.is_still_open = [&request, &state](FeederId feeder, std::uint32_t operation_count) {
    const BreakerState& breaker = request.coordinator.get_fleet()[feeder].breaker;
    // The log can be ahead of the readings, but a retired feeder is never read again.
    return !request.grid[feeder].is_retired &&
           operation_count == state.outages.get_logged_entries(feeder).back().operation_count &&
           (breaker.operation_count < operation_count ||
            (breaker.operation_count == operation_count &&
             request.get_summary().positions[to_index(feeder)].is_open));
  };
  return query;
}

double divide_by_customers(double value, std::int64_t customer_count) {
  return customer_count > 0 ? value / static_cast<double>(customer_count) : 0;
}

Json encode_totals(const OutageTotals& totals, std::int64_t served_customer_count,
                   Json object = Json::object()) {
  object.update({{"outage_count", totals.outage_count},
                 {"ongoing_count", totals.ongoing_count},
                 {"missing_time_count", totals.missing_time_count},
                 {"missing_load_count", totals.missing_load_count},
                 {"interrupted_customer_count", totals.interrupted_customer_count},
                 {"served_customer_count", served_customer_count},
                 {"customer_minutes", round_value(totals.customer_minutes)},
                 {"unserved_mwh", round_value(totals.unserved_mwh)},
                 {"compensation", round_value(totals.compensation)},
                 {"saidi_minutes",
                  round_value(divide_by_customers(totals.customer_minutes, served_customer_count))},
                 {"saifi", round_value(divide_by_customers(
                               static_cast<double>(totals.interrupted_customer_count),
                               served_customer_count))}});
  return object;
}

/// An earlier release deleted these openings, and kept nothing of them.
std::int64_t count_unaccounted_openings(const CommittedState& state) {
  std::int64_t count = -std::ssize(state.outages.get_archived_entries());
  for (std::size_t feeder = 0; feeder < state.feeder_count; ++feeder) {
    count += state.log.get_trimmed_count(to_id<FeederId>(feeder));
  }
  return std::max<std::int64_t>(count, 0);
}

}  // namespace

Json encode_off_since(const ApiRequest& request, FeederId feeder) {
  const BreakerState& breaker = request.coordinator.get_fleet()[feeder].breaker;
  const EventLog& log = request.coordinator.get_state().log;
  // A restarted coordinator has no reading of an unreachable breaker.
  const std::uint32_t count = std::max(breaker.operation_count, log.get_highest_count(feeder));
  const LogEntry* opening = log.find_entry(feeder, count);
  const bool is_logged_open =
      opening != nullptr && request.get_summary().positions[to_index(feeder)].is_open &&
      (breaker.is_open || breaker.operation_count < count) &&
      request.coordinator.get_state().closings.find_entry(feeder, count) == nullptr;
  return encode_time(is_logged_open ? opening->record.opened_ns() : 0);
}

HttpResponse get_outages(const ApiRequest& request) {
  const OutageQuery query = parse_query(request, TimeZone(request.get_text("time_zone")));
  const CommittedState& state = request.coordinator.get_state();
  const OutageReport report = compute_outage_report(request.grid, state.outages, query);
  OutageTotals total;
  std::map<std::string_view, OutageTotals> tariffs;
  std::map<std::string_view, OutageTotals> causes;
  std::vector<OutageTotals> periods(query.boundaries.size() - 1);
  for (const OutageCell& cell : report.cells) {
    for (OutageTotals* totals : {&total, &tariffs[cell.tariff], &causes[cause_names.at(cell.cause)],
                                 &periods[cell.period_index]}) {
      *totals += cell.totals;
    }
  }
  std::int64_t customer_count = 0;
  for (const auto& [tariff, count] : report.served_customer_counts) {
    customer_count += count;
  }
  const auto encode_tariff = [&](const auto& entry) {
    return encode_totals(entry.second, report.served_customer_counts.at(entry.first),
                         {{"tariff", entry.first}});
  };
  const auto encode_cause = [&](const auto& entry) {
    return encode_totals(entry.second, customer_count, {{"cause", entry.first}});
  };
  const auto encode_period = [&](const OutageTotals& totals) {
    const std::size_t index = &totals - periods.data();
    return encode_totals(totals, customer_count,
                         {{"start_s", to_seconds(query.boundaries[index].time_since_epoch())},
                          {"end_s", to_seconds(query.boundaries[index + 1].time_since_epoch())}});
  };
  return make_json_response({{"since_s", to_seconds(query.boundaries.front().time_since_epoch())},
                             {"until_s", to_seconds(query.boundaries.back().time_since_epoch())},
                             {"is_log_complete", request.get_summary().is_log_complete},
                             {"unaccounted_count", count_unaccounted_openings(state)},
                             {"total", encode_totals(total, customer_count)},
                             {"tariffs", encode_array(tariffs, encode_tariff)},
                             {"causes", encode_array(causes, encode_cause)},
                             {"periods", encode_array(periods, encode_period)}});
}

HttpResponse get_outages_csv(const ApiRequest& request) {
  const TimeZone zone(request.get_text("time_zone"));
  const OutageQuery query = parse_query(request, zone);
  const OutageReport report =
      compute_outage_report(request.grid, request.coordinator.get_state().outages, query);
  std::vector<std::string> times;
  times.reserve(query.boundaries.size());
  for (const GridTime time : query.boundaries) {
    times.push_back(zone.format_time(time));
  }
  std::string text =
      "start,end,tariff,cause,outages,ongoing,missing_time,missing_load,interrupted_customers,"
      "served_customers,customer_minutes,unserved_mwh,compensation,saidi_minutes,saifi\r\n";
  for (const auto& [period_index, tariff, cause, totals] : report.cells) {
    const std::int64_t customer_count = report.served_customer_counts.at(tariff);
    text += fmt::format(
        "{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}\r\n", times[period_index],
        times[period_index + 1], quote_spreadsheet_text(std::string(tariff)), cause_names.at(cause),
        totals.outage_count, totals.ongoing_count, totals.missing_time_count,
        totals.missing_load_count, totals.interrupted_customer_count, customer_count,
        round_value(totals.customer_minutes), round_value(totals.unserved_mwh),
        round_value(totals.compensation),
        round_value(divide_by_customers(totals.customer_minutes, customer_count)),
        round_value(divide_by_customers(static_cast<double>(totals.interrupted_customer_count),
                                        customer_count)));
  }
  return make_csv_response(request, std::move(text), "zomara-outages.csv");
}

}  // namespace zomara::api
