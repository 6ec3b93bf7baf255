#pragma once

#include <future>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/core/options.hpp"
#include "common/protocol/report.hpp"
#include "common/protocol/table.pb.h"
#include "concentrator/reports/interval_timer.hpp"

namespace zomara {

/// File contents by name. Any file may be missing, old or damaged.
using CacheFiles = std::map<std::string, std::string>;

/// A concentrator's copy of its newest table and model. After every server has restarted, the next
/// table waits seconds for the store, and the copy lets the fleet shed in order meanwhile.
class RestartCache {
 public:
  static constexpr const char* table_file_name = "table.v1";
  static constexpr const char* model_file_name = "model.v1";

  struct Contents {
    std::vector<std::shared_ptr<const wire::TableSlice>> slices;
    std::string model;
  };

  RestartCache(const SystemOptions& options, CacheFiles files);

  /// `content` is `slice` as it was serialized.
  void add_slice(const wire::TableSlice& slice, const std::string& content);
  void set_model(const std::string& content);

  /// Returns the files to write, at a limited rate. Another thread encodes a large table, and the
  /// next call returns it.
  CacheFiles take_changed_files(GridTime now);

  void add_report(GridTime now, const Report& report);

  /// Returns the constructor's files once, when reports have shown a steady grid. During a loss
  /// that began earlier, relays are deciding alone, and a summary would stop them.
  std::optional<Contents> take_restored_contents(GridTime now);

 private:
  double min_steady_hz_;
  CacheFiles restored_files_;
  std::optional<GridTime> first_report_time_;
  std::size_t report_count_ = 0;
  std::size_t low_report_count_ = 0;

  CacheFiles changed_files_;
  std::int64_t planned_ns_ = 0;
  std::map<std::uint32_t, std::string> slices_;           ///< Of the newest table, by first feeder.
  std::map<std::uint32_t, std::string> complete_slices_;  ///< Of the one before, until it is taken.
  std::future<CacheFiles> encoded_files_;
  IntervalTimer write_timer_{2s};
};

}  // namespace zomara
