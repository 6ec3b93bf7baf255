#include "sim/study/model_set_cache.hpp"

#include <algorithm>

#include "coordinator/node/driver.hpp"

namespace zomara {
namespace {

/// Each has up to 10 MB.
constexpr std::size_t max_entry_count = 32;

}  // namespace

std::shared_ptr<const ModelSet> ModelSetCache::build_models(const Grid& grid,
                                                            const SystemOptions& options,
                                                            const ModelInputs& inputs) {
  std::unique_lock lock(mutex_);
  const auto match = std::ranges::find(entries_, inputs, &Entry::inputs);
  if (match != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, match);
    return match->models;
  }
  lock.unlock();
  std::shared_ptr<const ModelSet> models = run_model_job(grid, options, inputs, thread_count_);
  lock.lock();
  entries_.push_front({inputs, models});
  if (entries_.size() > max_entry_count) {
    entries_.pop_back();
  }
  return models;
}

}  // namespace zomara
