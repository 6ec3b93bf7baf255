#pragma once

#include <deque>
#include <memory>

#include "common/core/grid.hpp"
#include "common/core/process_bus.hpp"
#include "devices/streams/resampler.hpp"

namespace zomara {

/// A copy of every relay's sample that stays valid after the plant advances.
struct SampleSnapshot {
  SampleSnapshot(const Grid& grid, std::vector<Sample> plant_samples);

  std::vector<Sample> samples;
  std::vector<std::vector<BreakerState>> breakers;  ///< By substation.
};

/// PMUs whose frames interpolate the plant's samples, and the device gateway's resampling of them.
class VirtualStream {
 public:
  struct Delivery {
    GridTime frame_time;  ///< Of the frame that completes the samples.
    std::shared_ptr<SampleSnapshot> snapshot;
  };

  VirtualStream(double frames_per_s, double nominal_hz)
      : frame_period_(from_seconds(1 / frames_per_s)), nominal_hz_(nominal_hz) {}

  /// Takes the plant's next samples, and returns the resampled ones that frames until then give.
  std::vector<Delivery> add_samples(const std::shared_ptr<SampleSnapshot>& snapshot);

 private:
  std::shared_ptr<SampleSnapshot> take_snapshot(const StreamSample& resampled);

  Duration frame_period_;
  double nominal_hz_;
  GridTime next_frame_time_;
  StreamSample previous_;
  Resampler resampler_{nominal_hz_};
  std::deque<std::shared_ptr<SampleSnapshot>> pending_snapshots_;
};

}  // namespace zomara
