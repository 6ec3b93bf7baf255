#pragma once

#include <string>

#include <boost/crc.hpp>

#include "devices/breakers/breaker_reading.hpp"
#include "devices/points/point_map.hpp"

// What the drivers of all protocols share.

namespace zomara {

/// Returns a number from 1 to 10^9 that changes with `address`, such as a counter's.
inline std::uint32_t compute_source_id(std::string_view address) {
  boost::crc_32_type checksum;
  checksum.process_bytes(address.data(), address.size());
  return 1 + checksum.checksum() % 1'000'000'000;
}

/// `read_input(input, cause)` returns the input's value, or sets `cause`. Returns nothing, and sets
/// `error`, if it did that or the two contacts contradict each other.
template <typename Input, typename Output>
std::optional<BreakerReading> decode_signals(const BreakerSignals<Input, Output>& signals,
                                             const auto& read_input, std::string& error) {
  std::string cause;
  const auto is_on = [&](const Input& input) { return read_input(input, cause) != 0; };
  BreakerReading reading{.is_open = !is_on(signals.closed),
                         .has_two_contacts = signals.open.has_value()};
  if (signals.counter) {
    reading.counter = read_input(*signals.counter, cause);
  }
  reading.is_close_blocked =
      (signals.remote && !is_on(*signals.remote)) || (signals.lockout && is_on(*signals.lockout));
  if (signals.open && is_on(*signals.open) != reading.is_open && cause.empty()) {
    cause = "closed_point and open_point have the same value";
  }
  if (cause.empty()) {
    return reading;
  }
  error = cause;
  return std::nullopt;
}

}  // namespace zomara
