#pragma once

#include "devices/points/device_fault.hpp"
#include "devices/points/host_points.hpp"
#include "devices/streams/configuration_guard.hpp"
#include "devices/streams/frame_decoder.hpp"
#include "devices/streams/freeze_detector.hpp"
#include "devices/streams/resampler.hpp"
#include "devices/streams/unit_channels.hpp"

namespace zomara {

/// A frame that arrives later than this after its time stamp is dropped. The standard allows a
/// P-class PMU two frame periods, which is 80 ms at the lowest rate.
inline constexpr Duration max_frame_age = 100ms;

/// The newest sample instant for which no frame can still arrive at `now`. An interpolated sample
/// needs a frame that is stamped up to one sample period after it.
constexpr GridTime get_overdue_time(GridTime now) {
  return floor_to_sample(now - max_frame_age - sample_period);
}

/// The sample clock ignores a UTC that is further from it, because slewing would take hours.
inline constexpr Duration max_slewed_error = 60s;

/// The sample clock and the host's UTC at one instant.
struct StreamTime {
  GridTime grid;
  Duration utc{};  ///< Since the Unix epoch.
};

struct StreamOutput {
  std::vector<std::string> command_frames;
  std::vector<StreamSample> samples;
  /// A spontaneous PMU's new CFG-2 frame, or an empty string once the previous one is invalid. The
  /// next process passes it to `handle_bytes`, and so need not wait until the PMU repeats it.
  std::optional<std::string> configuration_frame;
};

/// The client side of one IEEE C37.118.2 stream, without I/O. It outlasts its connections.
class StreamSession {
 public:
  /// Every row of `rows` names the same stream.
  StreamSession(const PointRows& rows, const SystemOptions& options, GridTime now);

  /// Call it when a connection attempt begins. Send `output` once the connection is open.
  void start_connection(StreamTime now, StreamOutput& output);

  /// `bytes` is one datagram, or any part of a TCP stream.
  void handle_bytes(StreamTime now, std::string_view bytes, StreamOutput& output);

  /// Takes one datagram of the separate data socket, which never continues a TCP frame.
  void handle_datagram(StreamTime now, std::string_view bytes, StreamOutput& output) {
    handle_frames(now, bytes, output);
  }

  void set_fault_cause(std::string cause) { fault_cause_ = std::move(cause); }

  /// True if the connection has delivered no timely data frame for a second. After its
  /// configuration, a TCP stream has 5 s for the first.
  bool needs_reconnection(GridTime now) const;

  /// Names the feeders and units that have had no valid, timely measurement for half a second.
  std::optional<DeviceFault> find_fault(GridTime now) const;

  /// Whether a frame of the last half second forbids a reset of the sample clock: its time stamp
  /// agrees with that clock, or its frequency is outside the steady band.
  bool forbids_clock_reset(GridTime now) const { return now <= clock_reset_hold_end_; }
  bool has_confirmed_clock() const { return has_confirmed_clock_; }

  const DeviceAddress& get_address() const { return address_; }

 private:
  /// Returns the size of the incomplete frame at the end of `bytes`.
  std::size_t handle_frames(StreamTime now, std::string_view bytes, StreamOutput& output);
  void handle_frame(StreamTime now, const PhasorFrame& frame, StreamOutput& output);
  void handle_data_frame(StreamTime now, const PhasorFrame& frame, StreamOutput& output);
  /// Returns false if STAT bit 10 shows that the configuration is obsolete.
  bool apply_configuration_flags(std::size_t flag_count, int version, StreamOutput& output);
  void reset_decoder(StreamOutput& output);
  void send_request(StreamTime now, PhasorRequest request, StreamOutput& output) const;

  DeviceAddress address_;
  SystemOptions options_;
  std::vector<FeederId> feeders_;
  std::vector<MeasurementPoints> points_;
  std::vector<GridTime> valid_times_;  ///< Of each feeder's newest valid measurement.

  std::string buffer_;  ///< An incomplete frame.
  std::optional<FrameDecoder> decoder_;
  std::size_t configuration_flag_count_ = 0;
  ConfigurationGuard guard_;
  UnitChannels units_;
  FreezeDetector freeze_detector_;
  Resampler resampler_{options_.nominal_hz};
  GridTime activity_time_;
  GridTime clock_reset_hold_end_;
  bool has_confirmed_clock_ = false;
  bool is_starting_ = false;  ///< A TCP stream has sent its configuration, and no data frame.
  std::string fault_cause_;
};

}  // namespace zomara
