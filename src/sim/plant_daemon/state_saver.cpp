#include "sim/plant_daemon/state_saver.hpp"

#include <spdlog/spdlog.h>

#include "common/bus/publisher.hpp"
#include "common/transport/scheduling.hpp"

namespace zomara {

PlantStateSaver::PlantStateSaver(std::filesystem::path path, const Grid& grid)
    : path_(std::move(path)),
      grid_(grid),
      saved_state_(load_plant_state(path_, grid)),
      next_state_(saved_state_) {
  // No relay can log an opening until this thread has saved its count.
  worker_.post_task([] { set_thread_priority(ThreadPriority::server); });
}

const SavedPlantState& PlantStateSaver::get_saved_state() {
  if (write_.valid() && write_.wait_for(0s) == std::future_status::ready) {
    try {
      write_.get();
      saved_state_ = next_state_;
      has_failed_ = false;
    } catch (const std::exception& error) {
      if (!std::exchange(has_failed_, true)) {
        spdlog::error("{}; no opening is logged until a retry succeeds", error.what());
      }
    }
  }
  return saved_state_;
}

void PlantStateSaver::save_changes(std::span<const Sample> samples) {
  const SavedPlantState& saved = get_saved_state();
  if (write_.valid()) {
    return;
  }
  next_state_.time = samples.front().time + saved_time_lead;
  for (std::size_t feeder = 0; feeder < samples.size(); ++feeder) {
    next_state_.breakers[feeder] = samples[feeder].breakers[grid_.feeders[feeder].breaker_index];
  }
  if (next_state_.breakers == saved.breakers &&
      next_state_.time < saved.time + saved_time_lead / 2) {
    return;
  }
  write_ = worker_.submit_task([this] { save_plant_state(next_state_, path_, grid_); });
}

void PlantStateSaver::wait_for_write() const {
  if (write_.valid()) {
    write_.wait();
  }
}

}  // namespace zomara
