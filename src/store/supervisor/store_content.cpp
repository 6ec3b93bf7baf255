#include "store/supervisor/store_content.hpp"

#include <fmt/core.h>
#include <boost/crc.hpp>

#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

/// Returns the data key whose checksum `key` holds, or an empty string.
std::string get_checked_key(const std::string& key) {
  const std::string prefix = get_checksum_key("");
  return key.starts_with(prefix) && key >= get_checksum_key(first_data_key)
             ? key.substr(prefix.size())
             : "";
}

}  // namespace

std::uint64_t compute_entry_digest(const std::string& key, const ValueSummary& value) {
  if (key < first_data_key && get_checked_key(key).empty()) {
    return 0;
  }
  const std::string text = fmt::format("{} {} {}", value.mod_revision, value.checksum, key);
  boost::crc_optimal<64, 0x42f0e1eba9ea3693, ~0ULL, ~0ULL, true, true> crc64;
  crc64.process_bytes(text.data(), text.size());
  return crc64.checksum();
}

std::uint64_t compute_content_digest(const StoreContent& content) {
  std::uint64_t digest = 0;
  for (const auto& [key, value] : content) {
    digest += compute_entry_digest(key, value);
  }
  return digest;
}

// A writer of an earlier release leaves values without a checksum, and checksums of values that it
// replaced or deleted. It deletes only in a transaction that also puts.
ChecksumReport compare_checksums(const StoreContent& content) {
  ChecksumReport report;
  std::int64_t checked_revision = 0;
  std::int64_t unchecked_revision = 0;
  std::pair<std::int64_t, std::string> newest_missing;
  for (const auto& [key, value] : content) {
    if (key < first_data_key) {
      const std::string checked_key = get_checked_key(key);
      if (!checked_key.empty() && !content.contains(checked_key)) {
        newest_missing = std::max(newest_missing, {value.mod_revision, checked_key});
      }
      continue;
    }
    const auto stored = content.find(get_checksum_key(key));
    if (stored == content.end() || stored->second.mod_revision < value.mod_revision) {
      unchecked_revision = std::max(unchecked_revision, value.mod_revision);
      report.unchecked_keys.push_back(key);
    } else if (stored->second.checksum == compute_value_checksum(value.checksum)) {
      checked_revision = std::max(checked_revision, value.mod_revision);
    } else {
      report.damaged_key = key;
    }
  }
  if (!newest_missing.second.empty() && newest_missing.first >= unchecked_revision) {
    report.damaged_key = newest_missing.second;
  }
  report.is_writer_current = newest_missing.second.empty() && checked_revision > unchecked_revision;
  return report;
}

}  // namespace zomara
