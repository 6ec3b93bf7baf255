#include "devices/daemon/goose_station.hpp"

#include <algorithm>
#include <set>

#include "common/core/error.hpp"
#include "common/input/files.hpp"

namespace zomara {
namespace {

/// An alarm shows only the first few descriptions.
constexpr std::size_t max_warning_count = 8;

GooseConfiguration load_configuration(const NodeConfig& config, const PointRows& rows) {
  const std::filesystem::path path = config.grid_directory / goose_configuration_file_name;
  GooseConfiguration configuration =
      exists(path) ? parse_goose_configuration(read_file(path), path) : GooseConfiguration();
  const PointRows goose_rows = select_goose_points(rows);
  if (!std::ranges::equal(goose_rows.feeders, configuration.breakers, {}, &FeederPoints::feeder,
                          &GooseBreaker::feeder) ||
      !std::ranges::equal(
          goose_rows.units, configuration.units, {},
          [](const UnitPoints& row) { return to_index(row.unit); }, &GooseStatus::index)) {
    throw InputError(
        "{}: it does not match the point maps; write the host's directory with zomara init",
        path.string());
  }
  return configuration;
}

}  // namespace

GooseStation::GooseStation(const NodeConfig& config, const PointRows& rows)
    : runtime_directory_(config.runtime_directory),
      configuration_(load_configuration(config, rows)) {
  for (const GooseStatus& unit : configuration_.units) {
    units_[to_id<UnitId>(unit.index)] = {&unit};
  }
  for (const GooseStatus& line : configuration_.lines) {
    lines_.push_back({&line});
  }
}

void GooseStation::receive_as_standby(GridTime now) {
  breaker_link_.receive_frames(now);
  receive_statuses(now);
}

std::unique_ptr<BreakerDriver> GooseStation::make_driver(BreakerPort& port) {
  return std::make_unique<GooseDriver>(configuration_, breaker_link_, port, runtime_directory_);
}

void GooseStation::receive_statuses(GridTime now) {
  status_link_.receive_frames(now, [&](GridTime arrival_time, const Subscriber::Change& change) {
    read_statuses(arrival_time, change.block_index);
  });
  read_statuses(now, std::nullopt);
}

void GooseStation::read_statuses(GridTime time, std::optional<std::size_t> block_index) {
  const auto read_status = [&](Status& status) {
    const GooseInput& input = status.point->input;
    if (block_index.value_or(input.value.block) == input.value.block) {
      status.monitor.add_reading(time, status_link_.read_input(input, time));
    }
  };
  for (auto& [unit, status] : units_) {
    read_status(status);
  }
  std::ranges::for_each(lines_, read_status);
}

std::vector<UnitSample> GooseStation::apply_statuses(GridTime now,
                                                     const std::vector<UnitPoints>& rows,
                                                     const StreamSample& sample) {
  std::vector<UnitSample> samples = sample.units;
  if (std::ranges::any_of(rows,
                          [](const UnitPoints& row) { return row.status_point.has_value(); })) {
    receive_statuses(now);
  }
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].status_point && samples[index].status != UnitStatus::unknown) {
      samples[index].status = units_.at(rows[index].unit).monitor.get_status(sample.time);
    }
  }
  return samples;
}

std::vector<std::uint32_t> GooseStation::list_open_lines() const {
  std::vector<std::uint32_t> lines;
  for (const Status& line : lines_) {
    if (line.monitor.was_last_open()) {
      lines.push_back(line.point->index);
    }
  }
  return lines;
}

void GooseStation::add_report(GridTime now, CoordinatorLink& link) const {
  if (!is_configured()) {
    return;
  }
  const auto message = std::make_shared<wire::Message>();
  wire::GooseReport& report = *message->mutable_goose_report();
  std::vector<std::string> warnings;
  const auto check_status = [&](std::string_view kind, const Status& status) {
    if (const std::optional<std::string> cause = status.monitor.find_fault(now)) {
      warnings.push_back(fmt::format("{} {}: {}", kind, status.point->name, *cause));
    }
  };
  for (const GooseLink* source : {&breaker_link_, &status_link_}) {
    std::ranges::copy(source->list_warnings(now), std::back_inserter(warnings));
  }
  // Both links receive a block that has positions of feeders, and of units or lines.
  for (const RejectionCounts& counts :
       {breaker_link_.get_rejection_counts(),
        status_link_.get_rejection_counts(configuration_.breaker_subscriptions)}) {
    for (std::size_t cause = 0; cause < counts.size(); ++cause) {
      (*report.mutable_rejection_counts())[std::string(rejection_cause_names.at(cause))] +=
          counts.at(cause);
    }
  }
  for (const auto& [unit, status] : units_) {
    check_status("unit", status);
  }
  for (const Status& line : lines_) {
    check_status("line", line);
  }
  for (const std::uint32_t line : list_open_lines()) {
    report.add_open_lines(line);
  }
  link.add_message(message);
  warnings.resize(std::min(warnings.size(), max_warning_count));
  for (const std::string& warning : std::set(warnings.begin(), warnings.end())) {
    // An alarm shows the alphabetically first descriptions, and a PMU's "Stream" is more urgent.
    link.add_fault(wire::DEVICE_STREAM, {"Subscription to GOOSE " + warning});
  }
}

}  // namespace zomara
