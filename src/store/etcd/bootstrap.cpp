#include "store/etcd/bootstrap.hpp"

#include "common/core/error.hpp"
#include "store/etcd/member_disk.hpp"

namespace zomara {

void bootstrap_store_member(const std::filesystem::path& data_directory) {
  MemberDisk disk(data_directory);
  if (disk.get_content() > DiskContent::bootstrap) {
    throw InputError("{}: the directory already holds store data", data_directory.string());
  }
  disk.set_content(DiskContent::bootstrap);
}

}  // namespace zomara
