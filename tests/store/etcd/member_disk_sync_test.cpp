// Checks the order of a member's syncs. This file replaces fsync for the whole test program.

#include <sys/syscall.h>
#include <unistd.h>

#include <functional>

#include <gmock/gmock.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "store/etcd/member_disk.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

/// Called before each fsync, which fails with EIO if this returns false.
std::function<bool(const fs::path&)> sync_hook;

class MemberDiskSyncTest : public testing::Test {
 protected:
  MemberDiskSyncTest() {
    fs::create_directories(replacement / "wal");
    write_file(replacement / "wal/0.wal", "entries");
  }
  ~MemberDiskSyncTest() override { sync_hook = nullptr; }

  TemporaryDirectory temporary_directory;
  fs::path directory = fs::canonical(temporary_directory.get_path());
  MemberDisk disk{directory};
  fs::path replacement = disk.prepare_replacement();
};

TEST_F(MemberDiskSyncTest, SyncsAReplacementBeforeTheStateFileNamesIt) {
  std::vector<std::string> synced_before_rename;
  std::vector<std::string> synced_after_rename;
  sync_hook = [&](const fs::path& path) {
    (fs::exists(directory / "member.toml") ? synced_after_rename : synced_before_rename)
        .push_back(path);
    return true;
  };
  disk.commit_replacement({DiskContent::replica});
  for (const fs::path& path :
       {replacement / "wal/0.wal", replacement / "wal", replacement, directory}) {
    EXPECT_THAT(synced_before_rename, testing::Contains(path.string()));
  }
  EXPECT_THAT(synced_before_rename, testing::Contains(testing::HasSubstr("member.toml")));
  EXPECT_THAT(synced_after_rename, testing::Contains(directory.string()));
}

TEST_F(MemberDiskSyncTest, KeepsTheFormerReplicaIfASyncFails) {
  const fs::path former_replica = disk.get_replica_directory();
  fs::create_directory(former_replica);
  for (const std::string_view failing_name : {"0.wal", "member.toml"}) {
    sync_hook = [failing_name](const fs::path& path) {
      return !path.filename().string().starts_with(failing_name);
    };
    EXPECT_THROW(disk.commit_replacement({DiskContent::replica}), InputError) << failing_name;
    EXPECT_EQ(MemberDisk(directory).get_replica_directory(), former_replica);
    EXPECT_TRUE(fs::exists(former_replica));
  }
}

}  // namespace
}  // namespace zomara

extern "C" int fsync(int descriptor) {
  if (zomara::sync_hook && !zomara::sync_hook(std::filesystem::read_symlink(
                               "/proc/self/fd/" + std::to_string(descriptor)))) {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}
