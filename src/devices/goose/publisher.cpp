#include "devices/goose/publisher.hpp"

#include <algorithm>

#include "common/core/error.hpp"
#include "common/synchrophasor/framing.hpp"
#include "devices/goose/subscription.hpp"

namespace zomara {
namespace {

/// A lost trip frame must be repeated within the 100 ms that the shed order allows.
constexpr std::uint32_t max_min_time_ms = 50;

DataValue make_value(const DataAttribute& attribute, bool is_on, std::uint64_t state_time) {
  if (attribute.type == "BOOLEAN") {
    return {DataTag::boolean, std::string(1, is_on ? 1 : 0)};
  }
  if (attribute.type == "Quality") {
    return {DataTag::bit_string, std::string("\3\0\0", 3)};  // 13 bits, which are 0 for "good".
  }
  if (attribute.type == "Timestamp") {
    DataValue value{DataTag::utc_time};
    append_integer(value.content, state_time);
    return value;
  }
  if (attribute.type != "Struct") {
    throw InputError("Zomara cannot publish {} of type {}", attribute.reference, attribute.type);
  }
  return {DataTag::structure, {}, attribute.child_count};
}

}  // namespace

Publisher::Publisher(ControlBlock block, std::shared_ptr<PublisherState> state)
    : block_(std::move(block)),
      state_(std::move(state)),
      message_{.control_block = block_.reference,
               .data_set = block_.data_set,
               .go_id = block_.go_id.empty() ? block_.reference : block_.go_id,
               .configuration_revision = block_.configuration_revision,
               .entry_count = block_.entry_count} {
  for (std::size_t index = 0; index < block_.attributes.size(); ++index) {
    end_times_.push_back(to_grid_time(state_->end_times_ns.at(index)));
  }
}

void Publisher::set_output(std::size_t attribute_index, GridTime end_time, bool outlasts_failover) {
  end_times_.at(attribute_index) = end_time;
  state_->end_times_ns.at(attribute_index) = outlasts_failover ? to_nanoseconds(end_time) : 0;
}

std::optional<GooseMessage> Publisher::take_message(GridTime now) {
  std::vector<bool> outputs(end_times_.size());
  std::transform(end_times_.begin(), end_times_.end(), outputs.begin(),
                 [now](GridTime time) { return now < time; });
  if (outputs != outputs_) {
    outputs_ = std::move(outputs);
    begin_state(now);
  } else if (now >= deadline_) {
    message_.sequence_number = get_next_number(message_.sequence_number);
    interval_ = std::min<Duration>(2 * interval_, block_.max_time_ms * 1ms);
  } else {
    return std::nullopt;
  }
  deadline_ = now + interval_;
  for (const GridTime end_time : end_times_) {
    deadline_ = now < end_time ? std::min(deadline_, end_time) : deadline_;
  }
  // A subscriber tolerates the loss of one frame, even while the intervals double.
  const Duration next_interval = std::min<Duration>(2 * interval_, block_.max_time_ms * 1ms);
  message_.time_allowed_to_live_ms = std::max(2 * next_interval, min_time_allowed_to_live) / 1ms;
  return message_;
}

void Publisher::begin_state(GridTime now) {
  message_.state_number = state_->state_number = get_next_number(state_->state_number);
  message_.sequence_number = 0;
  message_.state_time = encode_utc_time(now);
  std::vector<DataValue> values;
  values.reserve(block_.attributes.size());
  for (const DataAttribute& attribute : block_.attributes) {
    values.push_back(make_value(attribute, outputs_[values.size()], message_.state_time));
  }
  message_.data = encode_data_values(values);
  interval_ = block_.min_time_ms * 1ms;
}

void check_publication(const ControlBlock& block) {
  if (block.min_time_ms == 0 || block.min_time_ms > std::min(max_min_time_ms, block.max_time_ms)) {
    throw InputError("MinTime of {} must be 1 to {} ms and at most MaxTime, got {}",
                     block.reference, max_min_time_ms, block.min_time_ms);
  }
  if (block.max_time_ms * 1ms > Subscription::max_time_allowed_to_live / 2) {
    throw InputError("MaxTime of {} must be at most {} ms, got {}", block.reference,
                     Subscription::max_time_allowed_to_live / 2ms, block.max_time_ms);
  }
  GooseMessage message =
      Publisher(block, std::make_shared<PublisherState>()).take_message({}).value();
  message.state_number = message.sequence_number = message.time_allowed_to_live_ms = UINT32_MAX;
  if (const std::size_t size = encode_goose_frame({}, message).size();
      size > max_goose_frame_size) {
    throw InputError("a frame of {} has {} bytes; the limit is {}", block.reference, size,
                     max_goose_frame_size);
  }
}

}  // namespace zomara
