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

void allocate_shared_pages(void* start, std::size_t size) {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(start) % getpagesize();
  // Before Linux 5.14 the call fails with EINVAL, and pages are allocated at their first use.
  if (madvise(static_cast<char*>(start) - offset, offset + size, MADV_POPULATE_WRITE) != 0 &&
      errno != EINVAL) {
    throw InputError("cannot allocate {} bytes in the runtime directory; free space in /dev/shm",
                     size);
  }
}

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
  allocate_shared_pages(address, size <= max_allocated_file_size ? size : sizeof version);

  std::uint64_t file_version = 0;
  static_cast<std::atomic<std::uint64_t>*>(address)->compare_exchange_strong(file_version, version);
  if (file_version != 0 && file_version != version) {
    throw InputError("{}: format version is {}, expected {}; stop the host's nodes and delete it",
                     path.string(), file_version, version);
  }
  return mapping;
}

}  // namespace zomara
