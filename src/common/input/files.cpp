#include "common/input/files.hpp"

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"

namespace zomara {
namespace {

bool write_all(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = ::write(file.get(), content.data(), content.size());
    if (size < 0 && errno != EINTR) {
      return false;
    }
    content.remove_prefix(std::max<ssize_t>(size, 0));
  }
  return true;
}

bool sync_parent_directory(const std::filesystem::path& path) {
  const FileDescriptor directory(
      ::open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  return directory.is_valid() && ::fsync(directory.get()) == 0;
}

void replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode,
                  bool is_durable) {
  const std::string temporary_path = get_temporary_path(path);
  ::unlink(temporary_path.c_str());
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.is_valid() || !write_all(file, content) || (is_durable && ::fsync(file.get()) != 0) ||
      ::rename(temporary_path.c_str(), path.c_str()) != 0 ||
      (is_durable && !sync_parent_directory(path))) {
    const int error = errno;
    ::unlink(temporary_path.c_str());
    throw InputError("{}: cannot write: {}", path.string(), std::strerror(error));
  }
}

}  // namespace

std::string read_file(const std::filesystem::path& path, std::size_t max_size) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 8192> buffer;
  while (file.is_valid()) {
    const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
    if (size == 0) {
      return content;
    }
    if (size < 0 && errno != EINTR) {
      break;
    }
    content.append(buffer.data(), std::max<ssize_t>(size, 0));
    if (content.size() > max_size) {
      throw InputError("{}: the file exceeds the limit of {} bytes", path.string(), max_size);
    }
  }
  throw InputError("{}: cannot read: {}", path.string(), std::strerror(errno));
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  replace_file(path, content, 0666, false);
}

void write_private_file(const std::filesystem::path& path, std::string_view content) {
  replace_file(path, content, 0600, false);
}

void write_durable_file(const std::filesystem::path& path, std::string_view content) {
  replace_file(path, content, 0600, true);
}

std::filesystem::path get_temporary_path(const std::filesystem::path& path) {
  return fmt::format("{}.{}.tmp", path.string(), ::gettid());
}

void publish_new_file(const std::filesystem::path& temporary_path,
                      const std::filesystem::path& path) {
  // NFS has no RENAME_NOREPLACE, and FAT has no links.
  const bool is_published =
      (::renameat2(AT_FDCWD, temporary_path.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) ==
           0 ||
       (errno == EINVAL && ::link(temporary_path.c_str(), path.c_str()) == 0)) &&
      sync_parent_directory(path);
  const int error = errno;
  ::unlink(temporary_path.c_str());
  if (!is_published) {
    throw InputError("{}: cannot create: {}", path.string(), std::strerror(error));
  }
}

}  // namespace zomara
