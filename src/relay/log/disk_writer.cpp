#include "relay/log/disk_writer.hpp"

#include <algorithm>
#include <charconv>

#include "common/core/error.hpp"

namespace zomara {

void check_disk_format(const DiskContents& disk) {
  const std::int64_t version = read_integer(disk, disk_format_key);
  if (!disk.empty() && version != disk_format_version) {
    throw InputError("the relay's disk has format version {}, expected {}", version,
                     disk_format_version);
  }
}

std::int64_t read_integer(const DiskContents& disk, const std::string& key) {
  const auto entry = disk.find(key);
  if (entry == disk.end()) {
    return 0;
  }
  std::int64_t value = 0;
  const char* end = entry->second.data() + entry->second.size();
  return std::from_chars(entry->second.data(), end, value).ptr == end ? value : 0;
}

void DiskWriter::stage_change(DiskChange change, MonotonicTime deadline) {
  staged_[change.key] = std::move(change.value);
  deadline_ = std::min(deadline_, deadline);
}

void DiskWriter::cancel_change(const std::string& key) {
  staged_.erase(key);
  if (in_flight_.erase(key) != 0) {
    cancelled_[key] = std::nullopt;
  }
}

void DiskWriter::start_write(MonotonicTime now, std::optional<DiskWrite>& write) {
  if (now < deadline_ || write_start_) {
    return;
  }
  in_flight_.swap(staged_);
  deadline_ = MonotonicTime::max();
  write_start_ = now;
  write = DiskWrite{{disk_format_key, std::to_string(disk_format_version)}};
  for (const auto& [key, value] : in_flight_) {
    write->push_back({key, value});
  }
}

void DiskWriter::complete_write(MonotonicTime now, bool is_durable) {
  write_start_.reset();
  has_failed_ = !is_durable;
  if (has_failed_) {
    staged_.merge(in_flight_);  // A newer change to the same key wins.
    deadline_ = now + retry_interval;
  } else {
    staged_.merge(cancelled_);
  }
  in_flight_.clear();
  cancelled_.clear();
}

}  // namespace zomara
