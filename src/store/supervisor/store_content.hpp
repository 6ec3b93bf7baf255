#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace zomara {

/// Identifies one version of a value.
struct ValueSummary {
  std::int64_t mod_revision = 0;
  std::string checksum;  ///< `compute_value_checksum` of the value as it was read.

  auto operator<=>(const ValueSummary&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// One copy's keys, those that hold checksums included.
using StoreContent = std::map<std::string, ValueSummary>;

/// Returns a key's share of `compute_content_digest`, which is their sum. It is 0 for a key of the
/// store itself, other than a data key's checksum.
std::uint64_t compute_entry_digest(const std::string& key, const ValueSummary& value);
std::uint64_t compute_content_digest(const StoreContent& content);

/// The result of comparing each data key with its stored checksum.
struct ChecksumReport {
  std::optional<std::string> damaged_key;   ///< A damaged or missing one.
  std::vector<std::string> unchecked_keys;  ///< An earlier release wrote them, with no checksum.
  /// The newest write has a checksum, and no checksum outlived its value.
  bool is_writer_current = false;
};

ChecksumReport compare_checksums(const StoreContent& content);

}  // namespace zomara
