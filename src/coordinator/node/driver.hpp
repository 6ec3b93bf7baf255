#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/protocol/keys.hpp"
#include "common/protocol/outbox.hpp"
#include "coordinator/inertia/trip_fit.hpp"
#include "coordinator/node/command.hpp"
#include "model/training/model_builder.hpp"
#include "store/interface/transaction.hpp"

namespace zomara {

struct CoordinatorConfig {
  std::uint32_t index = 0;
  BootId boot_id{};
  const Grid* grid = nullptr;  ///< Must outlive the coordinator.
  SystemOptions options;
  ServerCounts server_counts;
  /// `sign_payload` with this node's keys.
  std::function<std::string(SignatureKind, std::string_view payload)> sign;
  /// The IEC 104 masters. The store also keeps the cursors of removed ones. If unset, all count.
  std::optional<std::vector<std::string>> master_names;
};

/// Every bus's response model for one state of the grid, hashed and split into chunks. Immutable.
struct ModelSet;

/// Slow work. The driver calls `run_model_job` on any thread, or takes the result from a cache.
using ModelJob = ModelInputs;

std::shared_ptr<const ModelSet> run_model_job(const Grid& grid, const SystemOptions& options,
                                              const ModelJob& job, std::size_t thread_count = 1);

/// Slow work. The driver calls `fit_trip` on any thread, and passes a result to
/// `handle_trip_measurement`. Nothing waits for it.
using TripJob = std::shared_ptr<const RecordedTrip>;

/// The coordinator appends to it, and its driver performs and clears it.
struct CoordinatorOutput {
  Outbox messages;
  std::vector<StoreRequest> store_requests;  ///< Each needs one `handle_store_response`.
  std::vector<ModelJob> model_jobs;          ///< Each needs one `handle_models`.
  std::vector<TripJob> trip_jobs;
  std::vector<CommandResult> command_results;
  std::vector<std::string> log_lines;  ///< Rare events, for the daemon's log.

  void clear() {
    messages.clear();
    store_requests.clear();
    model_jobs.clear();
    trip_jobs.clear();
    command_results.clear();
    log_lines.clear();
  }
};

}  // namespace zomara
