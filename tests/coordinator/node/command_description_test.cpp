#include "coordinator/node/command_description.hpp"

#include <numeric>
#include <set>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "coordinator/node/test_cluster.hpp"

namespace zomara {
namespace {

TEST(CommandDescription, LongListFitsAndStillIdentifiesItsCommand) {
  Grid grid = make_small_grid();
  std::vector<std::uint32_t> indexes(600);
  std::iota(indexes.begin(), indexes.end(), 0);
  grid.units.resize(indexes.size());
  for (const std::uint32_t index : indexes) {
    grid.units[index].name = fmt::format("Solar{}", index);
    grid.lines.push_back({fmt::format("Line{}", index)});
  }
  const std::vector<std::uint32_t> other_indexes(indexes.begin() + 1, indexes.end());
  indexes.pop_back();
  std::vector<std::uint64_t> tag_ids(100);
  std::iota(tag_ids.begin(), tag_ids.end(), 1'800'000'000'000);
  const std::vector<decltype(OperatorCommand::action)> actions = {
      SettingsChange{.units = indexes, .is_armed = false},
      SettingsChange{.units = indexes, .is_armed = true},
      SettingsChange{.units = other_indexes, .is_armed = true},
      LineCommand{indexes},
      LineCommand{other_indexes},
      TagCommand{{FeederId{0}}, false, std::string(max_note_size, 'x'), tag_ids}};
  std::set<std::string> hashes;
  for (const auto& action : actions) {
    const stored::AuditEntry entry = describe_command(grid, {"id", "ana", action}, GridTime());
    EXPECT_LE(entry.description().size(), 1'000);
    hashes.insert(entry.command_hash());
  }
  EXPECT_EQ(hashes.size(), actions.size());
}

}  // namespace
}  // namespace zomara
