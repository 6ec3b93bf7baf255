#include "sim/testbed/stand_in.hpp"

#include <random>
#include <thread>

#include "common/core/error.hpp"
#include "common/core/random.hpp"
#include "common/input/grid_files.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/deployment/local_host.hpp"

namespace zomara {

std::filesystem::path prepare_stand_in(const std::filesystem::path& directory) {
  std::filesystem::path host_directory = directory / local_host_name;
  if (!std::filesystem::exists(host_directory)) {
    const auto grid = std::make_shared<Grid>(load_grid());
    write_deployment({.grid = grid,
                      .dispatch = grid->dispatches.front().name,
                      .has_fault_injection = true,
                      .hosts = {plan_local_host("127.0.0.1", *grid, {}, {})}},
                     directory);
  }
  return host_directory;
}

StandIn::StandIn(const std::filesystem::path& host_directory)
    : access_(load_cluster_access(
          host_directory.empty() ? get_stand_in_directory() / local_host_name : host_directory)),
      grid_(load_grid(access_.plant_config.grid_directory, access_.plant_config.relay_count)) {}

void StandIn::trip_unit(const std::string& name) const {
  apply_event(UnitTrip{find_unit(name, true)});
}

void StandIn::start_unit(const std::string& name, double mw, double duration_s) const {
  const UnitId unit = find_unit(name, false);
  if (!(mw >= grid_[unit].get_min_mw() && mw <= grid_[unit].max_mw)) {
    throw InputError("mw must be from {} to {}, got {}", grid_[unit].get_min_mw(),
                     grid_[unit].max_mw, mw);
  }
  if (!is_energized(unit)) {
    throw InputError("the substation of unit {} is dead; use `zomara black-start`", name);
  }
  apply_event(UnitStart{unit, mw, duration_s});
}

std::vector<std::string> StandIn::trip_all_units() const {
  const std::vector<bool> is_online = access_.plant.send_request(GetOnlineUnits{});
  SchedulePlantEvents request;
  std::vector<std::string> names;
  for (std::size_t unit = 0; unit < is_online.size(); ++unit) {
    if (is_online[unit]) {
      request.events.push_back({GridTime(), UnitTrip{to_id<UnitId>(unit)}});
      names.push_back(grid_.units[unit].name);
    }
  }
  access_.plant.send_request(request);
  return names;
}

void StandIn::black_start_unit(const std::string& name) const {
  const UnitId unit = find_unit(name, false);
  if (grid_[unit].kind != UnitKind::generator) {
    throw InputError("unit {} is not a synchronous generator, so it cannot energize a bus", name);
  }
  if (is_energized(unit)) {
    throw InputError("the substation of unit {} has voltage; use `zomara start`", name);
  }
  apply_event(BlackStart{unit});
}

void StandIn::open_lines(const std::vector<std::string>& names) const {
  SchedulePlantEvents request;
  for (const std::string& name : names) {
    request.events.push_back({GridTime(), LineSwitching{find_line(name), /*is_open=*/true}});
  }
  access_.plant.send_request(request);
}

void StandIn::close_line(const std::string& name) const {
  constexpr Duration timeout = 60s;
  const std::size_t line = find_line(name);
  apply_event(Synchronization{line});
  for (const auto deadline = std::chrono::steady_clock::now() + timeout; is_line_open(line);
       std::this_thread::sleep_for(5 * sample_period)) {
    if (std::chrono::steady_clock::now() > deadline) {
      apply_event(LineSwitching{line, /*is_open=*/true});
      throw InputError("line {} stays open: its islands were not in phase within {} s", name,
                       timeout / 1s);
    }
  }
}

std::size_t StandIn::find_line(const std::string& name) const {
  const std::optional<std::size_t> line = find_by_name<std::size_t>(grid_.lines, name);
  if (!line) {
    throw InputError("unknown line \"{}\"", name);
  }
  return *line;
}

bool StandIn::is_line_open(std::size_t line) const {
  return std::ranges::count(access_.plant.send_request(GetNetworkStatus{}).open_lines, line) > 0;
}

bool StandIn::is_energized(UnitId unit) const {
  return access_.plant.send_request(GetNetworkStatus{}).is_energized.at(to_index(grid_[unit].bus));
}

std::vector<std::string> StandIn::fail_relays(const std::string& selector, EventType type) const {
  const std::vector<FeederId> feeders = select_feeders(selector);
  std::vector<std::string> names;
  names.reserve(feeders.size());
  for (const FeederId feeder : feeders) {
    names.push_back(grid_[feeder].name);
  }
  if (type == EventType::breaker_stuck) {
    apply_event(BreakerStuck{feeders, true});
    return names;
  }
  const NodeOperation signal =
      type == EventType::crash ? NodeOperation::kill : NodeOperation::pause;
  InjectFaults request;
  for (const FeederId feeder : feeders) {
    request.actions.emplace_back(
        ControlNode{.node = to_node(feeder),
                    .operation = type == EventType::isolate ? NodeOperation::set_isolation : signal,
                    .is_inbound_lost = true,
                    .is_outbound_lost = true});
    if (request.actions.size() == InjectFaults::max_action_count || feeder == feeders.back()) {
      for (const ControlClient& host : access_.hosts) {
        host.send_request(request);
      }
      request.actions.clear();
    }
  }
  return names;
}

void StandIn::heal_faults() const {
  apply_event(BreakerStuck{select_feeders("all"), false});
  for (const ControlClient& host : access_.hosts) {
    host.send_request(HealFaults{});
  }
}

UnitId StandIn::find_unit(const std::string& name, bool is_expected_online) const {
  const std::optional<UnitId> unit = find_by_name<UnitId>(grid_.units, name);
  if (!unit) {
    throw InputError("unknown unit \"{}\"", name);
  }
  if (access_.plant.send_request(GetOnlineUnits{}).at(to_index(*unit)) != is_expected_online) {
    throw InputError("unit {} is already {}", name, is_expected_online ? "offline" : "online");
  }
  return *unit;
}

std::vector<FeederId> StandIn::select_feeders(const std::string& text) const {
  const RelaySelector selector = parse_relay_selector(text, grid_);
  if (selector.kind == RelaySelector::Kind::listed) {
    return selector.feeders;
  }
  if (selector.kind == RelaySelector::Kind::rank) {
    throw InputError("\"rank:\" is for scenario files; use \"feeder:\" with `zomara table`");
  }
  std::vector<FeederId> feeders = select_feeders("all");
  Random(std::random_device()()).shuffle(feeders);
  feeders.resize(selector.count);
  std::ranges::sort(feeders);
  return feeders;
}

void StandIn::apply_event(PlantEvent event) const {
  access_.plant.send_request(SchedulePlantEvents{{{GridTime(), std::move(event)}}});
}

}  // namespace zomara
