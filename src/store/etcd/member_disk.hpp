#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace zomara {

/// In ascending order of precedence at a cold start.
enum class DiskContent : std::uint8_t {
  empty,
  bootstrap,  ///< No data, and the permission to form a new store.
  replica,    ///< A replica that has caught up with a leader at some time.
  restored,   ///< A backup that replaces the other members' data.
};

std::string_view to_string(DiskContent content);

/// A store member's data directory: the file member.toml and the etcd directory that it names.
/// A replacement is built in a second directory, and one atomic write switches to it.
class MemberDisk {
 public:
  /// Creates `directory` if needed. Throws `InputError` for a bad or newer member.toml.
  explicit MemberDisk(const std::filesystem::path& directory);

  DiskContent get_content() const { return content_; }
  std::filesystem::path get_replica_directory() const { return get_directory(generation_); }

  /// Removes an unfinished replacement, and returns the path at which to build a new one.
  std::filesystem::path prepare_replacement() const;

  /// Makes the replacement the replica, durably, and then removes the former replica.
  void commit_replacement(DiskContent content);

  /// Durably changes the meaning of the present replica.
  void set_content(DiskContent content) { save_state(generation_, content); }

 private:
  std::filesystem::path get_directory(std::int64_t generation) const;
  void save_state(std::int64_t generation, DiskContent content);
  void remove_unused_directories() const;

  std::filesystem::path directory_;
  std::int64_t generation_ = 0;
  DiskContent content_ = DiskContent::empty;
};

}  // namespace zomara
