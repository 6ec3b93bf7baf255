#include "common/transport/shared_file.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"

namespace zomara {

std::shared_ptr<void> map_shared_bytes(const std::filesystem::path& path, std::size_t size,
                                       std::uint64_t version) {
  std::error_code ignored;  // `open` reports the failure.
  std::filesystem::create_directories(path.parent_path().parent_path(), ignored);
  // A command on a stopped host creates the runtime directory, and `zomara up` requires this mode.
  mkdir(path.parent_path().c_str(), S_IRWXU);
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const auto file_size = static_cast<off_t>(size);
  if (file.get() < 0 ||
      (lseek(file.get(), 0, SEEK_END) < file_size && ftruncate(file.get(), file_size) != 0)) {
    throw InputError("{}: cannot create: {}", path.string(), std::strerror(errno));
  }
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    throw InputError("{}: cannot map: {}", path.string(), std::strerror(errno));
  }
  std::shared_ptr<void> mapping(address, [size](void* start) { munmap(start, size); });

  std::uint64_t file_version = 0;
  static_cast<std::atomic<std::uint64_t>*>(address)->compare_exchange_strong(file_version, version);
  if (file_version != 0 && file_version != version) {
    throw InputError("{}: format version is {}, expected {}; stop the host's nodes and delete it",
                     path.string(), file_version, version);
  }
  return mapping;
}

}  // namespace zomara
