#pragma once

#include <algorithm>

#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "common/runtime/shared_time.hpp"
#include "common/transport/shared_file.hpp"

namespace zomara {

/// Tells `zomara apply` when a server of the host last saw frequency outside the steady band. A
/// host without relays has no readings on its process bus.
class ExcursionRecord {
 public:
  explicit ExcursionRecord(const std::filesystem::path& runtime_directory)
      : layout_(map_shared_file<SharedTime>(runtime_directory / "excursion")) {}

  void add_trace(MonotonicTime now, const wire::FrequencyTrace& trace,
                 const SystemOptions& options) {
    const auto is_abnormal = [&](float frequency_hz) {
      return frequency_hz > 0 &&
             (frequency_hz < options.steady_minimum_hz || frequency_hz > options.steady_maximum_hz);
    };
    if (std::ranges::any_of(trace.mean_hz(), is_abnormal)) {
      layout_->time_ns = to_nanoseconds(now);
    }
  }

  bool has_excursion_after(MonotonicTime time) const {
    const std::int64_t excursion_ns = layout_->time_ns;
    return excursion_ns != 0 && to_monotonic_time(excursion_ns) > time;
  }

 private:
  std::shared_ptr<SharedTime> layout_;
};

}  // namespace zomara
