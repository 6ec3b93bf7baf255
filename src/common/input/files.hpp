#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace zomara {

inline constexpr std::size_t max_input_file_size = std::size_t{64} << 20;

// Each function throws `InputError` with the path and the cause.

std::string read_file(const std::filesystem::path& path,
                      std::size_t max_size = max_input_file_size);

/// Replaces `path` atomically, so a reader sees the old or the new content. It does not sync.
void write_file(const std::filesystem::path& path, std::string_view content);

/// Like `write_file`, with mode 0600.
void write_private_file(const std::filesystem::path& path, std::string_view content);

/// Like `write_private_file`, and the content survives a power loss once it returns.
void write_durable_file(const std::filesystem::path& path, std::string_view content);

/// Returns a name beside `path` that no other running thread uses.
std::filesystem::path get_temporary_path(const std::filesystem::path& path);

/// Durably renames the synced file `temporary_path` to `path`, unless `path` exists. After a
/// failure it removes `temporary_path`.
void publish_new_file(const std::filesystem::path& temporary_path,
                      const std::filesystem::path& path);

}  // namespace zomara
