#pragma once

#include <string>

// etcd's database has no checksum, so each transaction stores one for every value that it puts.
namespace zomara {

/// Keys below this one belong to the store itself.
inline constexpr const char* first_data_key = "#";

inline std::string get_checksum_key(const std::string& key) { return "!sum/" + key; }

std::string compute_value_checksum(const std::string& value);

}  // namespace zomara
