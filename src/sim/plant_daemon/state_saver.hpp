#pragma once

#include <filesystem>
#include <future>
#include <span>

#include "common/runtime/worker_thread.hpp"
#include "sim/plant_daemon/saved_state.hpp"

namespace zomara {

/// Keeps the plant's state on disk from another thread, so a slow disk delays no sample.
class PlantStateSaver {
 public:
  /// Loads the state from `path`. `grid` must outlive this object.
  PlantStateSaver(std::filesystem::path path, const Grid& grid);

  /// The newest state that is known to survive a power loss.
  const SavedPlantState& get_saved_state();

  /// Starts a write if one is needed and none is in flight. `samples` is by feeder.
  void save_changes(std::span<const Sample> samples);

  void wait_for_write() const;

 private:
  std::filesystem::path path_;
  const Grid& grid_;
  SavedPlantState saved_state_;
  SavedPlantState next_state_;  ///< The worker reads it while `write_` is valid.
  std::future<void> write_;
  bool has_failed_ = false;
  WorkerThread worker_;
};

}  // namespace zomara
