#include "devices/streams/stream_session.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include <fmt/format.h>

#include "common/core/error.hpp"

namespace zomara {
namespace {

constexpr Duration reconnection_timeout = 1s;
/// A PMU may begin to send at a later full second.
constexpr Duration first_frame_timeout = 5s;
/// Allows for the error of the host's clock.
constexpr Duration max_frame_lead = 10ms;

/// After a large step of the host's UTC, the PMU agrees either with that or with the sample clock.
Duration compute_frame_age(StreamTime now, Duration frame_time) {
  const Duration utc_age = now.utc - frame_time;
  const Duration grid_age = now.grid.time_since_epoch() - frame_time;
  const bool is_utc_wrong = std::chrono::abs(utc_age - grid_age) > max_slewed_error &&
                            std::chrono::abs(grid_age) < std::chrono::abs(utc_age);
  return is_utc_wrong ? grid_age : utc_age;
}

}  // namespace

StreamSession::StreamSession(const PointRows& rows, const SystemOptions& options, GridTime now)
    : address_(rows.feeders.empty() ? rows.units.front().stream : rows.feeders.front().stream),
      options_(options),
      valid_times_(rows.feeders.size(), now),
      guard_(rows.feeders.size()),
      units_(rows.units, now) {
  for (const FeederPoints& row : rows.feeders) {
    feeders_.push_back(row.feeder);
    points_.push_back(row.measurement);
  }
}

void StreamSession::start_connection(StreamTime now, StreamOutput& output) {
  buffer_.clear();
  is_starting_ = false;
  activity_time_ = now.grid;
  // A PMU in spontaneous mode ignores requests, and repeats its configuration only once a minute.
  if (!address_.may_be_spontaneous()) {
    decoder_.reset();
  }
  send_request(now, PhasorRequest::send_configuration_2, output);
}

void StreamSession::handle_bytes(StreamTime now, std::string_view bytes, StreamOutput& output) {
  buffer_ += bytes;
  const std::size_t remaining_size = handle_frames(now, buffer_, output);
  buffer_.erase(0, buffer_.size() - (address_.scheme == "tcp" ? remaining_size : 0));
}

std::size_t StreamSession::handle_frames(StreamTime now, std::string_view bytes,
                                         StreamOutput& output) {
  try {
    while (const std::optional<PhasorFrame> frame = take_phasor_frame(bytes)) {
      handle_frame(now, *frame, output);
    }
    return bytes.size();
  } catch (const InputError& error) {
    // The next read normally starts with a frame. If none does, the connection is replaced.
    fault_cause_ = error.what();
    return 0;
  }
}

void StreamSession::handle_frame(StreamTime now, const PhasorFrame& frame, StreamOutput& output) {
  if (frame.stream_id != address_.id) {
    // One device can send several streams to a group.
    if (address_.group.empty() || fault_cause_.empty()) {
      fault_cause_ = fmt::format("a frame has IDCODE {}", frame.stream_id);
    }
  } else if (frame.type == PhasorFrameType::configuration_2) {
    reset_decoder(output);
    const StreamConfiguration configuration = parse_configuration(frame.body);
    decoder_.emplace(configuration, points_, options_);
    units_.set_configuration(now.grid, configuration, options_.nominal_hz);
    guard_.add_configuration(now.grid, frame.body);
    if (address_.may_be_spontaneous()) {
      output.configuration_frame =
          encode_phasor_frame(frame.type, address_.id, GridTime(now.utc), frame.body);
    }
    fault_cause_.clear();
    is_starting_ = address_.scheme == "tcp";
    send_request(now, PhasorRequest::start_data, output);
  } else if (frame.type == PhasorFrameType::data && decoder_) {
    handle_data_frame(now, frame, output);
  }
}

void StreamSession::handle_data_frame(StreamTime now, const PhasorFrame& frame,
                                      StreamOutput& output) {
  is_starting_ = false;
  DecodedFrame decoded = decoder_->decode_frame(frame);
  decoded.configuration_flag_count += units_.track_configuration_flags(frame);
  if (!apply_configuration_flags(decoded.configuration_flag_count, frame.version, output)) {
    reset_decoder(output);
    fault_cause_ = "the configuration changed, and no CFG-2 frame has followed";
    return send_request(now, PhasorRequest::send_configuration_2, output);
  }
  const Duration age = compute_frame_age(now, decoded.utc_time);
  if (age > max_frame_age || age < -max_frame_lead) {
    fault_cause_ = age > 0s ? fmt::format("frames arrive more than {} ms after their time stamps",
                                          max_frame_age / 1ms)
                            : "time stamps are ahead of the host's clock";
    return;
  }
  activity_time_ = now.grid;
  const auto is_abnormal = [&](const Measurement& measurement) {
    return measurement.frequency_hz < options_.steady_minimum_hz ||
           measurement.frequency_hz > options_.steady_maximum_hz;
  };
  const bool agrees_with_clock =
      std::chrono::abs(now.grid - GridTime(decoded.utc_time)) <= max_slewed_error;
  has_confirmed_clock_ |= agrees_with_clock;
  if (agrees_with_clock || std::ranges::any_of(decoded.measurements, is_abnormal)) {
    clock_reset_hold_end_ = now.grid + device_timeout;
  }
  fault_cause_ = decoded.invalid_cause;
  if (freeze_detector_.invalidate_repeats(now.grid - age, decoded.measurements)) {
    fault_cause_ = "frames repeat the same values";
  }
  // Any other PMU sends its configuration at each reconnection.
  if (address_.may_be_spontaneous() && guard_.invalidate_jumps(now.grid, decoded.measurements)) {
    fault_cause_ =
        "a silence or a jump may hide a change of scale, and no CFG-2 frame has followed";
  }
  // Such a frame is still used, but the shed schedule does not allow for its delay.
  const bool is_late = age > from_seconds(options_.frame_latency_s);
  if (is_late && fault_cause_.empty()) {
    fault_cause_ = fmt::format("frames take longer than frame_latency_s ({:.3f}); raise it",
                               options_.frame_latency_s);
  }
  for (std::size_t index = 0; index < valid_times_.size(); ++index) {
    if (decoded.measurements[index].is_valid() && !is_late) {
      valid_times_[index] = now.grid;
    }
  }
  resampler_.add_frame({now.grid - age, std::move(decoded.measurements),
                        units_.read_frame(now.grid, frame, is_late)},
                       decoder_->get_frame_period(), output.samples);
}

bool StreamSession::apply_configuration_flags(std::size_t flag_count, int version,
                                              StreamOutput& output) {
  const std::size_t previous_count = std::exchange(configuration_flag_count_, flag_count);
  // A PMU that takes requests is asked at both edges of the flag, which costs only a frame.
  if (!address_.may_be_spontaneous()) {
    return flag_count == previous_count;
  }
  const ConfigurationGuard::FlagResult result =
      guard_.apply_flags(previous_count, flag_count, version);
  if (result == ConfigurationGuard::FlagResult::announced) {
    output.configuration_frame.emplace();
  }
  return result != ConfigurationGuard::FlagResult::obsolete;
}

void StreamSession::reset_decoder(StreamOutput& output) {
  decoder_.reset();
  if (address_.may_be_spontaneous()) {
    output.configuration_frame.emplace();
  }
}

void StreamSession::send_request(StreamTime now, PhasorRequest request,
                                 StreamOutput& output) const {
  std::string body;
  append_integer(body, to_index(request));
  output.command_frames.push_back(
      encode_phasor_frame(PhasorFrameType::command, address_.id, GridTime(now.utc), body));
}

bool StreamSession::needs_reconnection(GridTime now) const {
  return now - activity_time_ >= (is_starting_ ? first_frame_timeout : reconnection_timeout);
}

std::optional<DeviceFault> StreamSession::find_fault(GridTime now) const {
  const std::string cause = fault_cause_.empty() ? "no frames arrive" : fault_cause_;
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < feeders_.size(); ++index) {
    if (now - valid_times_[index] > device_timeout) {
      feeders.push_back(feeders_[index]);
    }
  }
  std::vector<std::string> causes = units_.list_faults(now, cause);
  if (!feeders.empty()) {
    causes.insert(causes.begin(), cause);
  }
  if (causes.empty()) {
    return std::nullopt;
  }
  return DeviceFault{fmt::format("Stream {}: {}", to_string(address_), fmt::join(causes, "; ")),
                     std::move(feeders)};
}

}  // namespace zomara
