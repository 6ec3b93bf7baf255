#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string_view>

namespace zomara {

/// A member's files contradict their format, their checksums or each other.
class DamagedData : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// `value_offset` is the position of `value` in the file.
using BoltVisitor = std::function<void(std::string_view bucket, std::string_view key,
                                       std::string_view value, std::uint64_t value_offset)>;

/// Calls `visit` for each pair of a bbolt database, in key order within a bucket. No process may
/// write the file meanwhile. Throws `DamagedData` if a page violates the format, which bbolt itself
/// does not check, and `InputError` if the file cannot be opened.
void visit_bolt_file(const std::filesystem::path& path, const BoltVisitor& visit);

}  // namespace zomara
