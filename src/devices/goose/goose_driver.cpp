#include "devices/goose/goose_driver.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "common/transport/scheduling.hpp"
#include "common/transport/shared_file.hpp"
#include "devices/breakers/breaker_signals.hpp"
#include "devices/breakers/pulse_controller.hpp"

namespace zomara {
namespace {

static_assert(Publisher::min_time_allowed_to_live > PulseController::pulse_duration);

/// A state belongs to one layout of the data set, so a revision never moves a pulse to another
/// output.
std::shared_ptr<PublisherState> map_publisher_state(const std::filesystem::path& runtime_directory,
                                                    const ControlBlock& block) {
  std::string layout = block.reference;
  for (const DataAttribute& attribute : block.attributes) {
    layout += ' ' + attribute.reference;
  }
  return map_shared_file<PublisherState>(runtime_directory /
                                         fmt::format("goose-{}", compute_source_id(layout)));
}

}  // namespace

GooseDriver::GooseDriver(const GooseConfiguration& configuration, GooseLink& link,
                         BreakerPort& port, const std::filesystem::path& runtime_directory)
    : configuration_(configuration), link_(link), port_(port) {
  for (const ControlBlock& block : configuration.publications) {
    publishers_.emplace_back(block, map_publisher_state(runtime_directory, block));
  }
  for (const GooseBreaker& breaker : configuration.breakers) {
    breakers_[breaker.feeder] = &breaker;
    std::set<std::size_t> block_indexes;
    for (const GooseInput& input : breaker.signals.list_inputs()) {
      if (block_indexes.insert(input.value.block).second) {
        breakers_by_block_.emplace(input.value.block, &breaker);
      }
    }
    const AttributeIndex counter = breaker.signals.counter.value_or(breaker.signals.closed).value;
    port_.add_breaker(breaker.feeder,
                      {compute_source_id(configuration.breaker_subscriptions.at(counter.block)
                                             .attributes.at(counter.attribute)
                                             .reference),
                       breaker.signals.trip_coil.has_value(), breaker.signals.is_close_supervised});
  }
  thread_ = std::jthread(std::bind_front(&GooseDriver::run_until_stopped, this));
}

std::optional<DeviceFault> GooseDriver::find_fault(GridTime now) const {
  std::vector<FeederId> feeders;
  std::string cause;
  for (const GooseBreaker& breaker : configuration_.breakers) {
    if (!port_.is_reachable(breaker.feeder, now)) {
      feeders.push_back(breaker.feeder);
      if (cause.empty()) {
        read_breaker(breaker, now, cause);
      }
    }
  }
  if (feeders.empty()) {
    return std::nullopt;
  }
  return DeviceFault{"GOOSE " + (cause.empty() ? "inputs have been invalid" : cause), feeders};
}

void GooseDriver::run_until_stopped(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  GridTime report_time;
  while (!stop.stop_requested() || port_.has_recent_pulse()) {
    command_event_.clear_event();
    link_.receive_frames(port_.get_time(), std::bind_front(&GooseDriver::report_change, this));
    if (const GridTime now = port_.get_time(); now >= report_time) {
      report_time = now + sample_period;
      for (const GooseBreaker& breaker : configuration_.breakers) {
        report_reading(breaker, now);
      }
      end_pulses();
    }
    begin_pulses();
    send_due_messages();
    GridTime deadline = report_time;
    for (const Publisher& publisher : publishers_) {
      deadline = std::min(deadline, publisher.get_deadline());
    }
    link_.wait_for_frame(command_event_, deadline - port_.get_time());
  }
}

std::optional<BreakerReading> GooseDriver::read_breaker(const GooseBreaker& breaker, GridTime time,
                                                        std::string& error) const {
  bool has_double_point = false;
  const auto read_input = [&](const GooseInput& input, std::string& cause) {
    const InputReading reading = link_.read_input(input, time);
    has_double_point |= reading.is_double_point && &input == &breaker.signals.closed;
    cause = reading.value ? cause : reading.error;
    return static_cast<std::uint16_t>(reading.value.value_or(0));
  };
  std::optional<BreakerReading> reading = decode_signals(breaker.signals, read_input, error);
  if (reading) {
    reading->has_two_contacts |= has_double_point;
  }
  return reading;
}

/// Each state is a reading of its own, however short. Lost states may hide a closing and an
/// opening, which only a counter reveals, so the reading then spans them.
void GooseDriver::report_change(GridTime arrival_time, const Subscriber::Change& change) {
  const auto [first, last] = breakers_by_block_.equal_range(change.block_index);
  for (auto entry = first; entry != last; ++entry) {
    const GooseBreaker& breaker = *entry->second;
    report_reading(
        breaker, breaker.signals.counter ? arrival_time : change.gap_start.value_or(arrival_time));
  }
}

void GooseDriver::report_reading(const GooseBreaker& breaker, GridTime request_time) {
  const GridTime now = port_.get_time();
  std::string error;
  port_.add_reading(breaker.feeder, read_breaker(breaker, now, error), request_time, now);
}

/// The commands that are waiting share one frame.
void GooseDriver::begin_pulses() {
  std::vector<OutputWrite> writes;
  while (const std::optional<OutputWrite> write = port_.begin_pulse()) {
    writes.push_back(*write);
  }
  // The thread can have lost its core since the interlocks were checked.
  const GridTime now = port_.get_time();
  for (const OutputWrite& write : writes) {
    if (now <= write.expiry) {
      apply_write(write);
    }
  }
  send_due_messages();
  for (const OutputWrite& write : writes) {
    if (now > write.expiry) {
      port_.finish_write(write, WriteResponse::refused, "withheld, because it has expired");
    } else if (is_sending_) {
      port_.finish_write(write, WriteResponse::acknowledged, "published");
    } else {
      // A retransmission may deliver a trip late, but not a close, whose interlocks have aged.
      apply_write({write.feeder, write.operation, write.operation == BreakerOperation::open});
      port_.finish_write(write, WriteResponse::failed, "no interface took the frame");
    }
  }
}

void GooseDriver::end_pulses() {
  const GridTime now = port_.get_time();
  for (const GooseBreaker& breaker : configuration_.breakers) {
    for (const BreakerOperation operation : {BreakerOperation::open, BreakerOperation::close}) {
      if (port_.is_pulse_complete(breaker.feeder, operation, now)) {
        const OutputWrite write{breaker.feeder, operation, false};
        apply_write(write);
        port_.finish_write(write, WriteResponse::acknowledged, {});
      }
    }
  }
}

/// A successor continues a trip, in case its frame was lost or never sent. It ends a close, which
/// may then fail but is never repeated.
void GooseDriver::apply_write(const OutputWrite& write) {
  const auto& signals = breakers_.at(write.feeder)->signals;
  const bool is_trip = write.operation == BreakerOperation::open;
  const GridTime end_time =
      write.is_on ? port_.get_time() + PulseController::pulse_duration : GridTime();
  for (const AttributeIndex& index : (is_trip ? signals.trip_coil : signals.close_coil).value()) {
    publishers_.at(index.block).set_output(index.attribute, end_time, is_trip);
  }
}

void GooseDriver::send_due_messages() {
  for (Publisher& publisher : publishers_) {
    if (const std::optional<GooseMessage> message = publisher.take_message(port_.get_time())) {
      is_sending_ = link_.send_message(publisher.get_address(), *message);
    }
  }
}

}  // namespace zomara
