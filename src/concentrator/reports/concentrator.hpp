#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"
#include "concentrator/reports/decision_thread_hooks.hpp"
#include "concentrator/reports/report_buffer.hpp"
#include "concentrator/reports/restart_cache.hpp"

namespace zomara {

/// One shard between relays and coordinators. It does no I/O and keeps only a cache, so a restart
/// loses only time.
class Concentrator {
 public:
  static constexpr Duration timer_period = 5ms;

  /// `grid` must outlive the concentrator. With `hooks` it decides on a separate thread, and its
  /// output then depends on timing.
  Concentrator(const Grid& grid, const SystemOptions& options, const ServerCounts& server_counts,
               std::uint32_t index, CacheFiles cache_files = {},
               std::optional<DecisionThreadHooks> hooks = std::nullopt);
  Concentrator(Concentrator&&) noexcept;
  Concentrator& operator=(Concentrator&&) noexcept;
  ~Concentrator();

  /// The driver calls it with `ReportBuffer::take_batch` just before each `handle_timer`. A
  /// decision thread also acts on each further call at once.
  void handle_reports(Now now, const ReportBatch& batch);

  void handle_timer(Now now, Outbox& outbox);

  void handle_message(Now now, NodeId sender, const wire::Message& message, Outbox& outbox);

  /// Appends the messages of the decision thread, if there is one.
  void take_decisions(Now now, Outbox& outbox);

  /// The driver stores these, and passes the newest of each to the next process's constructor.
  CacheFiles take_cache_files(Now now);

  /// Adds one of the driver's counters, such as forged datagrams, to `NodeCounters`.
  void set_counter(const std::string& name, std::uint64_t value);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
