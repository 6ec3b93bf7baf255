#include "common/transport/shared_file.hpp"

#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(SharedFile, IsPrivateToItsUserAndRejectsAnotherVersion) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  map_shared_bytes(directory / "file", 64, 1);
  EXPECT_EQ(status(directory / "file").permissions(), perms::owner_read | perms::owner_write);
  EXPECT_INPUT_ERROR(map_shared_bytes(directory / "file", 64, 2), "version is 1, expected 2");
}

TEST(SharedFile, CreatesAMissingDirectoryAsPrivate) {
  const TemporaryDirectory directory;
  map_shared_bytes(directory / "runtime/file", 64, 1);
  EXPECT_EQ(status(directory / "runtime").permissions(), std::filesystem::perms::owner_all);
}

}  // namespace
}  // namespace zomara
