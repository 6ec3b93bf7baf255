#pragma once

#include <string>

// etcd's database has no checksum, so each transaction stores one for every value that it puts.
namespace zomara {

/// Keys below this one belong to the store itself.
inline constexpr const char* first_data_key = "#";

/// A client that has read a damaged value writes this key, and every member then verifies its data.
inline constexpr const char* verification_key = "!verify";

inline std::string get_checksum_key(const std::string& key) { return "!sum/" + key; }

std::string compute_value_checksum(const std::string& value);

}  // namespace zomara
