#include "concentrator/incident/movement_list.hpp"

#include <algorithm>
#include <cmath>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

/// At 14 bytes each, they fill a datagram.
constexpr std::size_t max_part_size = 88;

/// The largest value of three bytes, which is over 11 hours.
constexpr SampleIndex max_age = (1 << 21) - 1;

constexpr std::uint32_t open_flag = 1;
constexpr std::uint32_t ordered_flag = 2;

}  // namespace

std::vector<wire::MovementList> encode_movements(const std::vector<Movement>& movements,
                                                 std::int64_t version) {
  std::vector<wire::MovementList> parts((movements.size() + max_part_size - 1) / max_part_size);
  if (parts.empty()) {
    return parts;
  }
  const SampleIndex newest_index = std::ranges::max(movements, {}, &Movement::index).index;
  for (std::size_t index = 0; index < movements.size(); ++index) {
    const Movement& movement = movements[index];
    wire::MovementList& part = parts[index / max_part_size];
    part.set_version(version);
    part.set_part_index(index / max_part_size);
    part.set_part_count(parts.size());
    part.set_sample_index(newest_index);
    part.add_feeders(to_index(movement.feeder));
    part.add_ages(std::min(newest_index - movement.index, max_age));
    part.add_gap_counts(std::min(movement.index - movement.previous_index, max_age));
    part.add_load_mw(movement.load_mw);
    part.add_flags((movement.is_open ? open_flag : 0) | (movement.is_ordered ? ordered_flag : 0));
  }
  return parts;
}

std::optional<std::vector<Movement>> decode_movements(const wire::MovementList& part,
                                                      GridTime now) {
  const int count = part.feeders_size();
  if (part.ages_size() != count || part.gap_counts_size() != count ||
      part.load_mw_size() != count || part.flags_size() != count ||
      part.part_index() >= part.part_count() || part.part_count() > max_feeder_count ||
      part.version() > to_nanoseconds(now + 1s) || part.sample_index() < 0 ||
      part.sample_index() > to_sample_index(now + 1s)) {
    return std::nullopt;
  }
  std::vector<Movement> movements;
  for (int entry = 0; entry < count; ++entry) {
    if (part.feeders(entry) >= max_feeder_count || !std::isfinite(part.load_mw(entry))) {
      return std::nullopt;
    }
    const SampleIndex index = part.sample_index() - part.ages(entry);
    movements.push_back({.feeder = FeederId{part.feeders(entry)},
                         .previous_index = index - part.gap_counts(entry),
                         .index = index,
                         .load_mw = part.load_mw(entry),
                         .is_open = (part.flags(entry) & open_flag) != 0,
                         .is_ordered = (part.flags(entry) & ordered_flag) != 0});
  }
  return movements;
}

}  // namespace zomara
