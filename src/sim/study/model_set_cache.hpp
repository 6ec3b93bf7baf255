#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "common/core/grid.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

struct ModelSet;

/// Memoizes response models for studies that share one grid and one set of options. Thread-safe.
class ModelSetCache {
 public:
  /// Each build uses `thread_count` threads.
  explicit ModelSetCache(std::size_t thread_count = 1) : thread_count_(thread_count) {}

  std::shared_ptr<const ModelSet> build_models(const Grid& grid, const SystemOptions& options,
                                               const ModelInputs& inputs);

 private:
  struct Entry {
    ModelInputs inputs;
    std::shared_ptr<const ModelSet> models;
  };

  std::size_t thread_count_;
  std::mutex mutex_;
  std::list<Entry> entries_;  ///< The most recently used first.
};

}  // namespace zomara
