#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"

namespace zomara {

struct ModelSet;

/// Memoizes response models for studies that share one grid and one set of options. Thread-safe.
class ModelSetCache {
 public:
  std::shared_ptr<const ModelSet> build_models(const Grid& grid, const SystemOptions& options,
                                               std::uint64_t online_units);

 private:
  struct Entry {
    std::uint64_t online_units = 0;
    std::shared_ptr<const ModelSet> models;
  };

  std::mutex mutex_;
  std::list<Entry> entries_;  ///< The most recently used first.
};

}  // namespace zomara
