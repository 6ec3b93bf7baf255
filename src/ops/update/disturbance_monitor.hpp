#pragma once

#include <functional>
#include <memory>

#include "common/config/host_config.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/runtime/excursion_record.hpp"
#include "store/interface/transaction.hpp"

namespace zomara {

struct BusLayout;

/// Reads the host's process bus. Every relay that restarts during an incident counts as faulty for
/// all of it, so further restarts would exceed the fault budget.
class DisturbanceMonitor {
 public:
  using StoreReader = std::function<StoreResponse(const StoreRequest&)>;

  /// `read_store` may be empty.
  DisturbanceMonitor(const HostConfig& host, const SystemOptions& options,
                     StoreReader read_store = nullptr);

  /// Returns true for 10 s after a breaker of the host has moved, or most of its energized relays
  /// or one of its servers have measured a frequency outside the steady band, or the store's open
  /// incident has changed.
  bool poll_disturbance(MonotonicTime now);

 private:
  bool poll_open_incident();

  StoreReader read_store_;
  std::string incident_key_;
  std::shared_ptr<const BusLayout> bus_;
  ExcursionRecord excursions_;
  SystemOptions options_;
  std::vector<std::pair<FeederId, std::optional<std::uint32_t>>> movement_counts_;
  MonotonicTime end_time_;
};

}  // namespace zomara
