#include "concentrator/daemon/cache_directory.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(CacheDirectory, ReadsTheFilesOfAnEarlierProcess) {
  const TemporaryDirectory directory;
  const CacheFiles files = {{RestartCache::table_file_name, std::string("a\0b", 3)}};
  CacheDirectory(directory.get_path()).write_files(files);
  EXPECT_EQ(CacheDirectory(directory.get_path()).read_files(), files);
}

TEST(CacheDirectory, IsEmptyIfTheDirectoryIsMissing) {
  const TemporaryDirectory parent;
  const std::filesystem::path path = parent.get_path() / "missing";
  CacheDirectory(path).write_files({{RestartCache::model_file_name, "model"}});
  EXPECT_TRUE(CacheDirectory(path).read_files().empty());
}

}  // namespace
}  // namespace zomara
