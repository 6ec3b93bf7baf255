#pragma once

#include <algorithm>

#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/field.pb.h"
#include "common/transport/shared_file.hpp"

namespace zomara {

/// Tells `zomara apply` when a server of the host last saw frequency outside the steady band. A
/// host without relays has no readings on its process bus.
class ExcursionRecord {
 public:
  explicit ExcursionRecord(const std::filesystem::path& runtime_directory)
      : layout_(map_shared_file<Layout>(runtime_directory / "excursion")) {}

  void add_trace(MonotonicTime now, const wire::FrequencyTrace& trace,
                 const SystemOptions& options) {
    const auto is_abnormal = [&](float frequency_hz) {
      return frequency_hz > 0 &&
             (frequency_hz < options.steady_minimum_hz || frequency_hz > options.steady_maximum_hz);
    };
    if (std::ranges::any_of(trace.mean_hz(), is_abnormal)) {
      layout_->excursion_ns = to_nanoseconds(now);
    }
  }

  bool has_excursion_after(MonotonicTime time) const {
    const std::int64_t excursion_ns = layout_->excursion_ns;
    return excursion_ns != 0 && to_monotonic_time(excursion_ns) > time;
  }

 private:
  struct Layout {
    static constexpr std::uint64_t current_version = 1;

    std::atomic<std::uint64_t> version;
    std::atomic<std::int64_t> excursion_ns;
  };

  std::shared_ptr<Layout> layout_;
};

}  // namespace zomara
