#include "relay/node/shadow_mode.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// The breaker stays closed, so an element repeats its trip while the disturbance lasts.
constexpr Duration min_trip_interval = 10s;
/// The table that acknowledges a trip arrives within two table periods.
constexpr Duration resend_interval = 2s;
constexpr std::size_t max_trip_count = 64;

}  // namespace

ShadowMode::ShadowMode(bool starts_in_shadow, const DiskContents& disk)
    : begin_(to_grid_time(read_integer(disk, begin_key))),
      end_(starts_in_shadow && !disk.contains(end_key) ? GridTime::max()
                                                       : to_grid_time(read_integer(disk, end_key))),
      next_begin_(disk.contains(next_begin_key) ? to_grid_time(read_integer(disk, next_begin_key))
                                                : GridTime::max()),
      needs_save_(disk.contains(end_key) || disk.contains(next_begin_key)) {}

void ShadowMode::handle_table(Now now, const wire::TableHeader& header, const wire::TableRow& row,
                              DiskWriter& writer) {
  const auto get_activation = [&](int index) {
    return index < header.orders_size() ? to_grid_time(header.orders(index).activation_ns())
                                        : GridTime::max();
  };
  GridTime begin = begin_ <= get_activation(0) ? begin_ : GridTime();
  GridTime end = std::min(end_, get_activation(0));
  // This selects the first run of shadowed orders that has not ended, or else the last run.
  int index = 0;
  for (; index < row.positions_size(); ++index) {
    if (row.positions(index).is_shadowed()) {
      begin = end == get_activation(index) ? begin : get_activation(index);
      end = get_activation(index + 1);
    } else if (end > now.grid) {
      break;
    }
  }
  while (index < row.positions_size() && !row.positions(index).is_shadowed()) {
    ++index;
  }
  if (std::exchange(next_begin_, get_activation(index)) != get_activation(index) || needs_save_) {
    writer.stage_change({next_begin_key, std::to_string(to_nanoseconds(next_begin_))},
                        now.monotonic);
  }
  if (std::exchange(needs_save_, false) || begin != begin_ || end != end_) {
    begin_ = begin;
    end_ = end;
    writer.stage_change({begin_key, std::to_string(to_nanoseconds(begin))}, now.monotonic);
    writer.stage_change({end_key, std::to_string(to_nanoseconds(end))}, now.monotonic);
  }
  std::erase_if(trips_, [&](const auto& message) {
    return message->shadow_trip().command_ns() <= row.shadow_trip_ns();
  });
}

void ShadowMode::add_trip(wire::LogRecord record) {
  const GridTime time = to_grid_time(record.command_ns());
  const GridTime previous_time = std::exchange(last_trip_time_, time);
  if (time - previous_time >= min_trip_interval && trips_.size() < max_trip_count) {
    auto message = std::make_shared<wire::Message>();
    *message->mutable_shadow_trip() = std::move(record);
    trips_.push_back(std::move(message));
  }
}

void ShadowMode::send_trip(MonotonicTime now, const ConcentratorPair& concentrators,
                           Outbox& outbox) {
  if (!trips_.empty() && now >= send_time_) {
    send_to_each(concentrators, trips_.front(), outbox);
    send_time_ = now + resend_interval;
  }
}

std::shared_ptr<wire::TableHeader> make_relay_header(const wire::TableHeader& header,
                                                     const wire::TableRow& row) {
  auto result = std::make_shared<wire::TableHeader>(header);
  for (int index = 0; index < row.positions_size(); ++index) {
    if (row.positions(index).is_shadowed()) {
      wire::OrderHeader& order = *result->mutable_orders(index);
      order.set_sheddable_mw(order.sheddable_mw() + order.shadowed_mw());
    }
  }
  return result;
}

wire::TableRow make_relay_row(const wire::TableHeader& header, wire::TableRow row) {
  for (int index = 0; index < row.positions_size(); ++index) {
    if (header.orders(index).sheddable_mw() <= 0) {
      row.mutable_positions(index)->clear_is_shadowed();
    }
  }
  return row;
}

}  // namespace zomara
