#include "coordinator/state/stream.hpp"

#include <algorithm>
#include <array>
#include <limits>

#include <fmt/core.h>

#include "common/core/ids.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t unlimited = std::numeric_limits<std::uint64_t>::max();
constexpr std::uint64_t page_size_bytes = 256'000;

/// A larger fleet exceeds the size budgets instead, because load history needs a minute of rows.
constexpr std::size_t max_budgeted_feeder_count = 25'000;

struct StreamPolicy {
  std::string_view name;
  std::uint64_t max_record_count;
  std::uint64_t max_size_bytes;
  // An upper estimate of one record's size.
  std::uint64_t fixed_bytes;
  std::uint64_t bytes_per_feeder;

  std::uint64_t get_record_size(std::size_t feeder_count) const {
    return fixed_bytes + bytes_per_feeder * feeder_count;
  }
};

/// By `Stream`. A table adds at most one order, so the orders outlast the rows that refer to them.
constexpr std::array<StreamPolicy, stream_count> policies = {{
    {"settings", 1, unlimited, 100, 30},           {"order", 5'100, 16'000'000, 100, 3},
    {"table", 5'000, unlimited, 500, 0},           {"rows", 5'000, 10'000'000, 500, 3},
    {"pinned", 1'000, 16'000'000, 600, 6},         {"log", unlimited, unlimited, 100, 10},
    {"audit", unlimited, unlimited, 500, 1},       {"switching", 1, unlimited, 1'000, 10},
    {"acknowledgements", 1, unlimited, 1'000, 3},  {"inertia", 1, unlimited, 100, 0},
    {"incident", 100, unlimited, 100'000, 0},      {"history", 7 * 24 * 60, 29'000'000, 20, 2},
    {"pending", 1, unlimited, 1'000, 1},           {"rollback", 1, unlimited, 100, 0},
    {"alarm_history", 2'000, unlimited, 1'000, 0}, {"shadow", 1'000, 64'000'000, 64'000, 0},
    {"open_incident", 1, unlimited, 100'000, 0},   {"closings", unlimited, unlimited, 100, 10},
    {"outages", unlimited, unlimited, 100'000, 0}, {"webhook", 1, unlimited, 1'000, 0},
}};

}  // namespace

std::string get_record_key(Stream stream, std::uint64_t index) {
  return fmt::format("zomara/{}/{:020}", policies.at(to_index(stream)).name, index);
}

std::uint64_t get_retained_count(Stream stream, std::size_t feeder_count) {
  const StreamPolicy& policy = policies.at(to_index(stream));
  const std::uint64_t record_size =
      policy.get_record_size(std::min(feeder_count, max_budgeted_feeder_count));
  return std::min(policy.max_record_count, policy.max_size_bytes / record_size);
}

std::uint64_t get_page_size(Stream stream, std::size_t feeder_count) {
  return 1 + page_size_bytes / policies.at(to_index(stream)).get_record_size(feeder_count);
}

}  // namespace zomara
