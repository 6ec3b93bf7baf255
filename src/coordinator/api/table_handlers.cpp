#include <algorithm>
#include <array>

#include "common/core/error.hpp"
#include "coordinator/api/coverage_handlers.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/json.hpp"
#include "coordinator/node/settings.hpp"
#include "coordinator/switching/annotations.hpp"
#include "coordinator/tables/ranking.hpp"

namespace zomara::api {
namespace {

/// Indexed by `wire::FeederState`.
constexpr std::array<std::string_view, 3> state_names = {"disarmed", "armed", "silent"};

constexpr Duration default_history_duration = 24h;

const stored::TableRecord& get_newest_table(const ApiRequest& request) {
  const auto& records = request.get_synchronized_state().tables.records;
  if (records.empty()) {
    throw ApiError(503, "no_table", "No table has been committed yet.");
  }
  return records.back();
}

/// `version` is one of `tables.list_versions()`.
const wire::TableHeader& get_header(const TableArchive& tables, TableVersion version) {
  const auto later = std::partition_point(
      tables.records.begin(), tables.records.end(),
      [&](const auto& record) { return record.header().version() <= to_index(version); });
  return std::prev(later)->header();
}

Json encode_inhibit(const stored::FeederSettings& overrides, GridTime now) {
  const GridTime until = to_grid_time(overrides.inhibited_until_ns());
  return encode_if(until > now, encode_time(until));
}

std::string_view get_block_state_name(const ApiRequest& request, FeederId feeder) {
  const Coordinator& coordinator = request.coordinator;
  return block_state_names.at(to_index(get_block_state(
      coordinator.get_state(), feeder, coordinator.get_fleet()[feeder], request.now.grid)));
}

Json encode_ranked_feeder(const Grid& grid, const Ranking& ranking, std::size_t index) {
  const RankedFeeder& row = ranking[index];
  return {{"rank", index + 1},
          {"feeder", grid[row.feeder].name},
          {"state", state_names.at(row.state)},
          {"load_mw", round_value(row.load_mw)},
          {"continuity_price", row.continuity_price}};
}

std::string_view get_position_name(bool is_open) { return is_open ? "open" : "closed"; }

std::string_view get_mode_name(const Feeder& feeder, const FeederStatus& status, GridTime now) {
  if (feeder.is_retired) {
    return "retired";
  }
  if (!status.is_reporting(now)) {
    return "unreachable";
  }
  return status.mode == wire::RELAY_ADAPTIVE ? "adaptive" : "fallback";
}

Json encode_table_row(const ApiRequest& request, const Ranking& ranking, std::size_t index,
                      double cumulative_mw) {
  const GridTime now = request.now.grid;
  const FeederId id = ranking[index].feeder;
  const Feeder& feeder = request.grid[id];
  const FeederStatus& status = request.coordinator.get_fleet()[id];
  const auto& overrides = get_overrides(request.coordinator.get_state().settings, id);
  const bool has_table = status.is_reporting(now) && status.table_version != TableVersion{};
  const LastKnownPosition& last_known = request.get_summary().positions[to_index(id)];
  Json row = encode_ranked_feeder(request.grid, ranking, index);
  row["cumulative_mw"] = round_value(cumulative_mw);
  row["is_estimated"] = !last_known.is_open && !is_load_measured(status, now);
  row["substation"] = request.grid[feeder.substation].name;
  row["tariff"] = feeder.tariff;
  row["customer_count"] = feeder.customer_count;
  row["breaker"] = status.is_known(now) && !feeder.is_retired
                       ? get_position_name(status.breaker.is_open)
                       : "unknown";
  row["last_known_breaker"] =
      encode_if(!status.is_known(now) && (last_known.is_open || last_known.time != GridTime()),
                get_position_name(last_known.is_open));
  row["off_since_s"] = encode_off_since(request, id);
  row["read_s"] = encode_time(last_known.time);
  row["relay_mode"] = get_mode_name(feeder, status, now);
  row["table_age_s"] = encode_if(has_table, round_value(to_seconds(status.table_age)));
  row["is_sheddable"] = feeder.is_sheddable;
  row["is_protected"] = overrides.is_protected();
  row["is_shadowed"] = ranking[index].shadow_state.has_value();
  row["inhibited_until_s"] = encode_inhibit(overrides, now);
  row["block_state"] = get_block_state_name(request, id);
  row["is_tagged"] = find_tag(request.coordinator.get_switching_state(), id) != nullptr;
  return row;
}

/// `search` is in lower case.
bool matches_search(const Grid& grid, const Feeder& feeder, std::string_view search) {
  const auto is_equal = [](char letter, char expected) {
    return (letter >= 'A' && letter <= 'Z' ? letter - 'A' + 'a' : letter) == expected;
  };
  const auto contains_search = [&](std::string_view text) {
    return std::search(text.begin(), text.end(), search.begin(), search.end(), is_equal) !=
           text.end();
  };
  return contains_search(feeder.name) || contains_search(grid[feeder.substation].name) ||
         contains_search(feeder.tariff);
}

/// The conditions in the query of a table request. An empty one matches every row.
class RowFilter {
 public:
  explicit RowFilter(const ApiRequest& request) : request_(request) {}

  bool matches_row(const RankedFeeder& row) const {
    const Grid& grid = request_.grid;
    const Feeder& feeder = grid[row.feeder];
    return (state_.empty() || state_ == state_names.at(row.state)) &&
           (is_shadowed_.empty() || (is_shadowed_ == "true") == row.shadow_state.has_value()) &&
           (breaker_.empty() || (!feeder.is_retired && matches_breaker(row.feeder))) &&
           (mode_.empty() ||
            mode_ == get_mode_name(feeder, fleet_[row.feeder], request_.now.grid)) &&
           (substation_.empty() ||
            equals_ignoring_case(substation_, grid[feeder.substation].name)) &&
           (search_.empty() || matches_search(grid, feeder, search_));
  }

 private:
  /// A breaker that was open when last known matches both "open" and "unknown".
  bool matches_breaker(FeederId feeder) const {
    if (fleet_[feeder].is_known(request_.now.grid)) {
      return breaker_ == get_position_name(fleet_[feeder].breaker.is_open);
    }
    return breaker_ == "unknown" ||
           (breaker_ == "open" && request_.get_summary().positions[to_index(feeder)].is_open);
  }

  const ApiRequest& request_;
  const FleetState& fleet_ = request_.coordinator.get_fleet();
  std::string search_ = to_lower_case(request_.get_text("search"));
  std::string_view substation_ = request_.get_text("substation");
  std::string_view state_ = request_.get_choice("state", {"armed", "silent", "disarmed"});
  std::string_view breaker_ = request_.get_choice("breaker", {"open", "closed", "unknown"});
  std::string_view mode_ =
      request_.get_choice("relay_mode", {"adaptive", "fallback", "unreachable", "retired"});
  std::string_view is_shadowed_ = request_.get_choice("is_shadowed", {"true", "false"});
};

/// Returns the first page of the feeders that `change` names, or of those that move if it names
/// none.
Json encode_rank_changes(const ApiRequest& request, const SettingsChange& change,
                         const Ranking& ranking) {
  const Ranking current = request.coordinator.get_current_ranking(request.now);
  std::vector<std::size_t> current_ranks(request.grid.feeders.size());
  for (std::size_t index = 0; index < current.size(); ++index) {
    current_ranks[to_index(current[index].feeder)] = index + 1;
  }
  Json rows = Json::array();
  for (std::size_t index = 0; index < ranking.size() && rows.size() < default_page_size; ++index) {
    const FeederId feeder = ranking[index].feeder;
    const std::size_t current_rank = current_ranks[to_index(feeder)];
    if (change.feeders.empty()
            ? current_rank != index + 1
            : std::binary_search(change.feeders.begin(), change.feeders.end(), feeder)) {
      rows.push_back(encode_ranked_feeder(request.grid, ranking, index));
      rows.back()["current_rank"] = current_rank;
    }
  }
  return rows;
}

}  // namespace

HttpResponse get_table(const ApiRequest& request) {
  const RowFilter filter(request);
  const wire::TableHeader& header = get_newest_table(request).header();
  const Ranking& ranking = request.get_summary().ranking;
  std::vector<std::pair<std::size_t, double>> matches;
  double cumulative_mw = 0;
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    const RankedFeeder& row = ranking[index];
    cumulative_mw += row.get_counted_mw();
    if (filter.matches_row(row)) {
      matches.emplace_back(index, cumulative_mw);
    }
  }
  Json page = encode_page(request, matches.size(), [&](std::size_t index) {
    return encode_table_row(request, ranking, matches[index].first, matches[index].second);
  });
  page["version"] = get_active_order(header, request.now.grid).version();
  page["measured_s"] = encode_time(header.measured_ns());
  return make_json_response(page);
}

HttpResponse list_table_versions(const ApiRequest& request) {
  const TableVersion after{request.find_integer("after").value_or(0)};
  const TableArchive& tables = request.get_synchronized_state().tables;
  std::vector<CommittedVersion> versions = tables.list_versions(after);
  const bool has_more = versions.size() > max_page_size;
  versions.resize(std::min(versions.size(), max_page_size));
  const auto encode_version = [&](const CommittedVersion& version) -> Json {
    return {{"version", to_index(version.version)},
            {"planned_s", encode_time(get_header(tables, version.version).planned_ns())},
            {"measured_s", encode_time(version.measured_time)},
            {"committed_s", encode_time(version.committed_time)}};
  };
  return make_json_response(
      {{"has_more", has_more}, {"items", encode_array(versions, encode_version)}});
}

HttpResponse get_ranking(const ApiRequest& request) {
  const TableVersion version{*request.find_integer("version")};
  const std::optional<Ranking> ranking =
      request.get_synchronized_state().tables.find_ranking(version);
  if (!ranking) {
    throw ApiError(404, "not_found",
                   fmt::format("Table version {} is neither recent nor named by the event log.",
                               to_index(version)));
  }
  // This response lists every feeder, so it is written without building a JSON tree.
  std::string body = fmt::format(R"({{"version":{},"items":[)", to_index(version));
  for (std::size_t index = 0; index < ranking->size(); ++index) {
    const RankedFeeder& row = (*ranking)[index];
    body += fmt::format(
        R"({}{{"rank":{},"feeder":{},"state":"{}","load_mw":{},"continuity_price":{}}})",
        index == 0 ? "" : ",", index + 1, serialize_json(request.grid[row.feeder].name),
        state_names.at(row.state), round_value(row.load_mw), row.continuity_price);
  }
  return {.body = std::move(body) + "]}"};
}

HttpResponse get_load_history(const ApiRequest& request) {
  const FeederId feeder = request.feeder_names.get_feeder(request.get_text("feeder"));
  const GridTime until = request.find_time("until_s").value_or(request.now.grid);
  const GridTime since = request.find_time("since_s").value_or(until - default_history_duration);
  const auto points =
      request.get_synchronized_state().load_history.get_points(feeder, since, until);
  const auto encode_point = [](const LoadPoint& point) -> Json {
    return {{"start_s", encode_time(point.start_time)},
            {"load_mw", round_value(point.load_mw)},
            {"is_estimated", point.is_estimated}};
  };
  return make_json_response(
      {{"feeder", request.grid[feeder].name}, {"items", encode_array(points, encode_point)}});
}

HttpResponse get_settings(const ApiRequest& request) {
  const CommittedState& state = request.get_synchronized_state();
  const stored::Settings& settings = state.settings;
  std::vector<std::optional<double>> active_prices(request.grid.feeders.size());
  for (const RankedFeeder& row : request.get_summary().ranking) {
    active_prices[to_index(row.feeder)] = row.continuity_price;
  }
  Json page = encode_page(request, settings.feeders().size(), [&](std::size_t index) -> Json {
    const stored::FeederSettings& overrides = settings.feeders(static_cast<int>(index));
    return {{"feeder", request.grid.feeders[overrides.feeder()].name},
            {"continuity_price",
             encode_if(overrides.has_continuity_price(), overrides.continuity_price())},
            {"active_price", encode_optional(active_prices[overrides.feeder()])},
            {"block_state", get_block_state_name(request, FeederId{overrides.feeder()})},
            {"is_protected", overrides.is_protected()},
            {"inhibited_until_s", encode_inhibit(overrides, request.now.grid)}};
  });
  const auto& orders = state.tables.orders;
  const GridTime activation = to_grid_time(orders.empty() ? 0 : orders.back().activation_ns());
  page["revision"] = settings.revision();
  page["activation_s"] = encode_if(activation > request.now.grid, encode_time(activation));
  page["rotation_count"] = settings.rotation_count();
  page["rotation_period_s"] = settings.rotation_period_s();
  page["reserve_credit"] = settings.reserve_credit();
  return make_json_response(page);
}

HttpResponse get_preview(const ApiRequest& request) {
  const SettingsChange change = parse_preview(request);
  const Coordinator& coordinator = request.coordinator;
  const SettingsPreview preview =
      preview_settings(request.grid, coordinator.get_config().options,
                       request.get_synchronized_state(), change, request.now.grid);
  std::vector<UnitCoverage> coverage;
  if (!preview.ranking.empty()) {
    CoverageInputs inputs =
        read_coverage_inputs(request.grid, coordinator.get_state(), preview.ranking);
    inputs.credit_mw = preview.credit_mw;
    inputs.is_split = coordinator.find_coverage_inputs(request.now).value_or(inputs).is_split;
    coverage = coordinator.get_coverage_monitor().list_units(
        request.grid, coordinator.get_config().options, inputs);
  }
  return make_json_response(
      {{"is_acceptable", preview.refusal_reason.empty()},
       {"reason", encode_if(!preview.refusal_reason.empty(), preview.refusal_reason)},
       {"message", preview.message},
       {"moved_feeder_count", preview.moved_feeder_count},
       {"rank_changes", encode_rank_changes(request, change, preview.ranking)},
       {"current_coverage", encode_coverage(request.grid, coordinator.get_coverage(request.now))},
       {"coverage", encode_coverage(request.grid, coverage)}});
}

}  // namespace zomara::api
