#include "coordinator/state/load_history.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/packing.hpp"
#include "coordinator/state/table_archive.hpp"

namespace zomara {
namespace {

constexpr double max_step_count = 16'000;

std::optional<LoadPoint> read_point(const stored::LoadMinute& minute, FeederId feeder) {
  std::string_view bytes = minute.loads();
  bytes.remove_prefix(std::min(bytes.size(), to_index(feeder) * sizeof(std::int16_t)));
  const auto value = consume_struct<std::int16_t>(bytes);
  if (!value) {
    return std::nullopt;  // The feeder was added later.
  }
  return LoadPoint{to_grid_time(minute.start_ns()), (*value >> 1) * double{minute.step_mw()},
                   (*value & 1) != 0};
}

struct LoadSum {
  double total_mw = 0;
  int table_count = 0;
  int estimated_count = 0;

  double get_mean_mw() const { return total_mw / table_count; }
};

stored::LoadMinute encode_minute(const std::vector<LoadSum>& sums, GridTime start_time) {
  double largest_mw = 1e-3;
  for (const LoadSum& sum : sums) {
    largest_mw = std::max(largest_mw, std::abs(sum.get_mean_mw()));
  }
  stored::LoadMinute minute;
  minute.set_start_ns(to_nanoseconds(start_time));
  minute.set_step_mw(static_cast<float>(largest_mw / max_step_count));
  for (const LoadSum& sum : sums) {
    const bool is_estimated = 2 * sum.estimated_count > sum.table_count;
    const auto value = static_cast<std::int16_t>(
        2 * std::lround(sum.get_mean_mw() / minute.step_mw()) + int{is_estimated});
    minute.mutable_loads()->append(view_bytes(value));
  }
  return minute;
}

}  // namespace

std::vector<LoadPoint> LoadHistory::get_points(FeederId feeder, GridTime begin,
                                               GridTime end) const {
  std::vector<LoadPoint> points;
  auto minute =
      std::ranges::lower_bound(minutes, to_nanoseconds(begin), {}, &stored::LoadMinute::start_ns);
  for (; minute != minutes.end() && to_grid_time(minute->start_ns()) < end; ++minute) {
    if (const std::optional<LoadPoint> point = read_point(*minute, feeder)) {
      points.push_back(*point);
    }
  }
  return points;
}

std::optional<double> LoadHistory::estimate_load_mw(FeederId feeder, GridTime time) const {
  for (const LoadPoint& point : get_points(feeder, time - 24h - history_resolution, time - 24h)) {
    if (!point.is_estimated && point.load_mw != 0) {
      return point.load_mw;
    }
  }
  return std::nullopt;
}

std::optional<stored::LoadMinute> LoadHistory::summarize_next_minute(
    const std::deque<stored::TableRows>& tables, GridTime now) const {
  const auto find_table = [&](GridTime time) {
    return std::ranges::partition_point(tables, [&](const stored::TableRows& table) {
      return to_grid_time(table.header().planned_ns()) < time;
    });
  };
  auto table = minutes.empty()
                   ? tables.begin()
                   : find_table(to_grid_time(minutes.back().start_ns()) + history_resolution);
  if (table == tables.end()) {
    return std::nullopt;
  }
  const Duration planned(table->header().planned_ns());
  const GridTime start_time(planned - planned % history_resolution);
  if (now < start_time + history_resolution) {
    return std::nullopt;
  }
  std::vector<LoadSum> sums;
  const auto end = find_table(start_time + history_resolution);
  for (; table != end; ++table) {
    sums.resize(std::max<std::size_t>(sums.size(), table->rows_size()));
    for (int index = 0; index < table->rows_size(); ++index) {
      const FeederRow row = decode_row(table->rows(index));
      sums[index].total_mw += row.load_mw;
      sums[index].estimated_count += int{row.is_estimated};
      ++sums[index].table_count;
    }
  }
  return encode_minute(sums, start_time);
}

}  // namespace zomara
