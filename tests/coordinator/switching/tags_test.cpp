#include "switching_fixture.hpp"

namespace zomara {
namespace {

/// The first id follows the fixture's time in milliseconds.
constexpr std::uint64_t first_id = 1'000'001;

struct Tags : testing::Test, SwitchingFixture {
  std::string add_tag(std::uint32_t feeder) {
    return apply_command(TagCommand{to_feeders({feeder})}).message;
  }

  SwitchingResult remove_tag(std::uint32_t feeder, std::vector<std::uint64_t> ids = {}) {
    return apply_command(TagCommand{to_feeders({feeder}), false, "", std::move(ids)});
  }
};

TEST_F(Tags, StackAndKeepAFeederOpenUntilTheLastIsRemoved) {
  EXPECT_EQ(add_tag(4), "Added: tag 1000001 on F4 by ana.");
  operator_name = "bo";
  EXPECT_EQ(add_tag(4), "Added: tag 1000002 on F4 by bo.");
  EXPECT_EQ(
      remove_tag(4, {first_id + 1}).message,
      "Removed: tag 1000002 on F4 by bo. Remaining on these feeders: tag 1000001 on F4 by ana.");
  apply_command(RestoreCommand{});
  advance_time(20s);
  EXPECT_THAT(switched_feeders, testing::ElementsAre(5, 3, 2, 1, 0));
  remove_tag(4, {first_id});
  apply_command(RestoreCommand{});
  advance_time(2s);
  EXPECT_EQ(switched_feeders.back(), 4);
}

TEST_F(Tags, NeedAnIdUnlessTheOnlyTagIsTheOperatorsOwn) {
  for (const std::uint32_t feeder : {3, 4, 3}) {
    add_tag(feeder);
  }
  EXPECT_EQ(remove_tag(3).reason, "tag_id_required");
  operator_name = "bo";
  EXPECT_EQ(remove_tag(4).reason, "tag_id_required");
  operator_name = "ana";
  EXPECT_TRUE(remove_tag(4).is_accepted);
  EXPECT_EQ(state.tags_size(), 2);
}

TEST_F(Tags, AreNotRemovedByAnOldIdOrThatOfAnotherFeeder) {
  add_tag(4);
  remove_tag(4, {first_id});
  add_tag(4);
  add_tag(3);
  EXPECT_EQ(remove_tag(4, {first_id}).reason, "tag_not_found");
  EXPECT_EQ(remove_tag(4, {first_id + 1, first_id + 2}).reason, "tag_not_found");
}

TEST_F(Tags, AreNotRemovedIfOneThatShouldRemainHasGone) {
  add_tag(4);
  add_tag(4);
  add_tag(4);
  EXPECT_TRUE(apply_command(
                  TagCommand{to_feeders({4}), false, "", {first_id + 2}, {first_id, first_id + 1}})
                  .is_accepted);
  remove_tag(4, {first_id + 1});
  EXPECT_EQ(
      apply_command(TagCommand{to_feeders({4}), false, "", {first_id}, {first_id + 1}}).reason,
      "preview_changed");
}

TEST_F(Tags, OfANamesakeNeedAnId) {
  const auto apply_as = [&](const std::string& subject, bool is_tagged) {
    return apply_switching_command(TagCommand{to_feeders({4}), is_tagged},
                                   {"ana", context.now, subject}, context, state);
  };
  apply_as("1001", true);
  EXPECT_EQ(apply_as("2002", false).reason, "tag_id_required");
  EXPECT_EQ(apply_as("", false).reason, "tag_id_required");
  EXPECT_TRUE(apply_as("1001", false).is_accepted);
}

}  // namespace
}  // namespace zomara
