#include "store/supervisor/replica_replay.hpp"

#include <fstream>

#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

/// The parameter names a data directory that etcd 3.4.23 wrote, without the log's unused space.
/// - `repeated-put`: one put occurs nine times, the last three as the last writes.
/// - `deletion`: every fourth transaction only deletes, and so does the last.
/// - `space-alarm`: the database has a NOSPACE alarm. Only the log has a refused put, the end of
/// the
///   alarm and two later puts.
/// - `compaction`: transactions that compare and replace a head, some repeated, with a compaction
///   before the last three.
class StoredReplica : public testing::TestWithParam<std::string> {};

TEST_P(StoredReplica, EveryFlippedBitIsDetectedOrChangesNothing) {
  const TemporaryDirectory directory;
  std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/tests/data/replicas/" + GetParam(),
                        directory.get_path(), std::filesystem::copy_options::recursive);
  const ReplayedReplica intact = replay_replica(directory.get_path());
  const std::string bytes = read_file(get_database_path(directory.get_path()));
  std::fstream database(get_database_path(directory.get_path()));
  std::size_t detected_count = 0;
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    if (bytes.find_first_not_of('\0', offset - std::min<std::size_t>(offset, 16)) > offset + 16) {
      continue;  // The unused end of a page.
    }
    for (int bit = 0; bit < 8; ++bit) {
      database.seekp(offset).put(static_cast<char>(bytes[offset] ^ 1 << bit)).flush();
      try {
        ASSERT_EQ(replay_replica(directory.get_path()).digests.back().digest(),
                  intact.digests.back().digest())
            << "offset " << offset << ", bit " << bit;
      } catch (const DamagedData&) {
        ++detected_count;
      }
    }
    database.seekp(offset).put(bytes[offset]).flush();
  }
  EXPECT_GT(detected_count, 10'000);
}

INSTANTIATE_TEST_SUITE_P(Histories, StoredReplica,
                         testing::Values("repeated-put", "deletion", "space-alarm", "compaction"));

}  // namespace
}  // namespace zomara
