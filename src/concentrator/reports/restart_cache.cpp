#include "concentrator/reports/restart_cache.hpp"

#include <cmath>
#include <utility>

#include "common/protocol/keys.hpp"
#include "common/protocol/model_transfer.hpp"
#include "concentrator/reports/restart_cache.pb.h"

namespace zomara {
namespace {

/// Relays are certain to hold a table only for 25 s.
constexpr Duration max_table_age = 20s;

/// Any loss for which relays shed alone lowers the frequency measurably within this time.
constexpr Duration observation_duration = 700ms;

/// A failed sensor or a line fault affects fewer reports.
constexpr double max_low_report_share = 0.1;

/// This many slices take about a millisecond to encode and hash, for which no round would leave.
constexpr std::size_t min_background_slice_count = 1000;

std::string prepend_hash(const std::string& content) { return hash_content(content) + content; }

/// Adds the table of `slices`, unless it is empty, to `files`, and a hash to each file.
CacheFiles encode_files(CacheFiles files, std::map<std::uint32_t, std::string> slices) {
  if (!slices.empty()) {
    stored::CachedTable table;
    for (auto& [feeder, slice] : slices) {
      table.add_slices(std::move(slice));
    }
    files[RestartCache::table_file_name] = table.SerializeAsString();
  }
  for (auto& [name, content] : files) {
    content = prepend_hash(content);
  }
  return files;
}

/// Returns an empty string for a damaged file. Writes are not synced.
std::string verify_hash(const std::string& file) {
  std::string content = file.substr(std::min(file.size(), model_hash_size));
  return file.starts_with(hash_content(content)) ? std::move(content) : std::string();
}

}  // namespace

RestartCache::RestartCache(const SystemOptions& options, CacheFiles files)
    : min_steady_hz_(std::lerp(options.nominal_hz, options.steady_minimum_hz, 0.5)),
      restored_files_(std::move(files)) {}

// A table is known to be complete only when the next one begins.
void RestartCache::add_slice(const wire::TableSlice& slice, const std::string& content) {
  const std::int64_t planned_ns = slice.header().planned_ns();
  if (std::exchange(planned_ns_, planned_ns) != planned_ns && !slices_.empty()) {
    complete_slices_ = std::exchange(slices_, {});
  }
  slices_[slice.rows(0).feeder()] = content;
}

void RestartCache::set_model(const std::string& content) {
  restored_files_.clear();
  changed_files_[model_file_name] = content;
}

CacheFiles RestartCache::take_changed_files(GridTime now) {
  if (encoded_files_.valid()) {
    return encoded_files_.get();
  }
  if (!write_timer_.poll_expiry(now)) {
    return {};
  }
  CacheFiles files = std::exchange(changed_files_, {});
  auto slices = std::exchange(complete_slices_, {});
  if (slices.size() < min_background_slice_count) {
    return encode_files(std::move(files), std::move(slices));
  }
  encoded_files_ =
      std::async(std::launch::async, encode_files, std::move(files), std::move(slices));
  return {};
}

void RestartCache::add_report(GridTime now, const Report& report) {
  if (!restored_files_.empty() && report.protection.is_sample_valid) {
    first_report_time_ = first_report_time_.value_or(now);
    ++report_count_;
    low_report_count_ += report.frequency_hz < min_steady_hz_ ? 1 : 0;
  }
}

std::optional<RestartCache::Contents> RestartCache::take_restored_contents(GridTime now) {
  if (restored_files_.empty() || now - first_report_time_.value_or(now) < observation_duration) {
    return std::nullopt;
  }
  CacheFiles files = std::exchange(restored_files_, {});
  stored::CachedTable table;
  if (low_report_count_ > max_low_report_share * report_count_ ||
      !table.ParseFromString(verify_hash(files[table_file_name])) || table.slices().empty()) {
    return std::nullopt;
  }
  Contents contents{.model = verify_hash(files[model_file_name])};
  for (const std::string& content : table.slices()) {
    auto slice = std::make_shared<wire::TableSlice>();
    if (!slice->ParseFromString(content)) {
      return std::nullopt;
    }
    // The next model comes up to 2 s after the first table, so the old one serves until then.
    if (slice->header().planned_ns() < to_nanoseconds(now - max_table_age)) {
      contents.slices.clear();
      break;
    }
    contents.slices.push_back(std::move(slice));
  }
  return contents;
}

}  // namespace zomara
