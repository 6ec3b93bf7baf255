#include "store/etcd/member_disk.hpp"

#include "common/input/files.hpp"
#include "store/etcd/bootstrap.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

class MemberDiskTest : public testing::Test {
 protected:
  MemberDisk open_disk() const { return MemberDisk(directory.get_path()); }

  fs::path build_replacement(const std::string& content) const {
    fs::path path = open_disk().prepare_replacement();
    EXPECT_TRUE(fs::create_directory(path));
    write_file(path / "file", content);
    return path;
  }

  std::string read_replica() const {
    return read_file(open_disk().get_replica_directory() / "file");
  }

  TemporaryDirectory directory;
};

TEST_F(MemberDiskTest, BootstrapIsExplicitAndEndsWithFirstReplica) {
  EXPECT_EQ(open_disk().get_content(), DiskContent::empty);
  bootstrap_store_member(directory.get_path());
  EXPECT_EQ(open_disk().get_content(), DiskContent::bootstrap);
  build_replacement("first");
  open_disk().commit_replacement({DiskContent::replica});
  EXPECT_INPUT_ERROR(bootstrap_store_member(directory.get_path()), "already holds store data");
  EXPECT_EQ(open_disk().get_content(), DiskContent::replica);
}

TEST_F(MemberDiskTest, ReplicaSurvivesUntilReplacementIsCommitted) {
  const fs::path first_path = build_replacement("first");
  open_disk().commit_replacement({DiskContent::replica});
  build_replacement("abandoned");
  build_replacement("second");
  EXPECT_EQ(read_replica(), "first");
  open_disk().commit_replacement({DiskContent::replica});
  EXPECT_EQ(read_replica(), "second");
  EXPECT_FALSE(fs::exists(first_path));
}

TEST_F(MemberDiskTest, RejectsUnknownFormatVersion) {
  write_file(directory / "member.toml", "format_version = 2\n");
  EXPECT_INPUT_ERROR(open_disk(), "member.toml line 1: format_version is 2, expected 1");
}

TEST_F(MemberDiskTest, FlippedBitIsDamageAndNotANewerFormat) {
  bootstrap_store_member(directory.get_path());
  std::string text = read_file(directory / "member.toml");
  text[text.find('1')] ^= 2;
  write_file(directory / "member.toml", text);
  EXPECT_EQ(open_disk().get_content(), DiskContent::empty);
}

TEST(DamagedMemberDisk, CountsAsEmptyAndKeepsItsReplicaUntilItIsReplaced) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory / "etcd-4");
  write_file(directory / "member.toml", std::string(60, '\0'));
  const MemberDisk disk(directory.get_path());
  EXPECT_EQ(disk.get_content(), DiskContent::empty);
  disk.prepare_replacement();
  EXPECT_TRUE(std::filesystem::exists(directory / "etcd-4"));
}

}  // namespace
}  // namespace zomara
