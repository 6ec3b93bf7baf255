#include "store/supervisor/membership_rules.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/core/ids.hpp"
#include "common/core/random.hpp"
#include "store/supervisor/history_rules.hpp"

namespace zomara {
namespace {

using Action = StartDecision::Action;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MemberStatus make_stopped(DiskContent content, std::uint64_t term = 0, std::uint64_t index = 0) {
  MemberStatus status;
  status.set_phase(MemberStatus::STOPPED);
  status.set_stop_id(1);
  status.set_disk_content(to_index(content));
  status.set_term(term);
  status.set_last_term(term);
  status.set_last_index(index);
  return status;
}

MemberStatus make_replica(std::uint64_t term, std::uint64_t index) {
  return make_stopped(DiskContent::replica, term, index);
}

MemberStatus make_voter(bool has_leader, bool is_leader = false, std::uint64_t term = 2) {
  MemberStatus status;
  status.set_phase(MemberStatus::VOTING);
  status.set_term(term);
  status.set_has_leader(has_leader);
  status.set_is_leader(is_leader);
  return status;
}

std::vector<std::uint32_t> find_founders(const ClusterView& view) {
  std::vector<std::uint32_t> founders;
  for (std::uint32_t index = 0; index < view.members.size(); ++index) {
    if (decide_start(index, view, view).action == Action::found) {
      founders.push_back(index);
    }
  }
  return founders;
}

const MemberStatus empty_disk = make_stopped(DiskContent::empty);
const MemberStatus bootstrap_disk = make_stopped(DiskContent::bootstrap);

void expect_join_through_member_2(const ClusterView& view) {
  const StartDecision decision = decide_start(0, {}, view);
  EXPECT_EQ(decision.action, Action::join);
  EXPECT_EQ(decision.leader_index, 2);
}

TEST(MembershipRules, JoinsNewestLeaderWhateverItsOwnDiskHolds) {
  for (const MemberStatus& own_disk : {empty_disk, bootstrap_disk, make_replica(1, 900),
                                       make_replica(3, 900), make_replica(9, 900)}) {
    for (ClusterView view :
         {ClusterView{{own_disk, make_voter(true, false, 3), make_voter(true, true, 3)}},
          ClusterView{{own_disk, make_voter(true, true, 2), make_voter(true, true, 3),
                       make_voter(true, false, 3), make_voter(true, false, 3)}}}) {
      for (std::size_t index = 1; index < view.members.size(); ++index) {
        view.members[index]->set_is_serving(true);
      }
      expect_join_through_member_2(view);
    }
  }
}

TEST(MembershipRules, JoinsNewestLeaderThatDoesNotServeUnlessItsOwnLogIsLater) {
  ClusterView view{{std::nullopt, make_voter(true, true, 2), make_voter(true, true, 3)}};
  for (const MemberStatus& own_disk :
       {empty_disk, bootstrap_disk, make_replica(1, 900), make_replica(3, 900)}) {
    view.members[0] = own_disk;
    expect_join_through_member_2(view);
  }
  // Joining would discard writes that were confirmed in term 9.
  view.members[0] = make_replica(9, 900);
  EXPECT_EQ(decide_start(0, {}, view).action, Action::wait);
  EXPECT_TRUE(is_cold_start_pending(view));
}

/// A replica of term 2 whose data has `digest` after each entry from `first_index` on.
MemberStatus make_digested_replica(std::uint64_t first_index, std::uint64_t last_index,
                                   std::uint64_t digest) {
  MemberStatus status = make_replica(2, last_index);
  for (std::uint64_t index = first_index; index <= last_index; ++index) {
    StateDigest& state = *status.add_digests();
    state.set_term(2);
    state.set_index(index);
    state.set_digest(digest);
  }
  return status;
}

TEST(MembershipRules, FounderThatDiffersFromAMajorityReportsDamage) {
  const MemberStatus intact = make_digested_replica(498, 500, 1);
  const MemberStatus damaged = make_digested_replica(500, 502, 7);
  const ClusterView view{{intact, damaged, intact}};
  EXPECT_THAT(find_founders(view), IsEmpty());
  EXPECT_EQ(decide_start(1, view, view).action, Action::report_damage);
  EXPECT_THAT(find_founders({{make_digested_replica(500, 503, 1), damaged, intact}}),
              ElementsAre(0));
}

TEST(MembershipRules, CopyWithEveryChecksumOutranksOneThatDiffersAndLacksSome) {
  ClusterView view{{make_digested_replica(500, 502, 1), make_digested_replica(498, 500, 7),
                    make_digested_replica(200, 201, 3)}};
  view.members[1]->set_has_unchecked_values(true);
  EXPECT_THAT(find_founders(view), ElementsAre(0));
  view.members[0]->set_has_unchecked_values(true);
  view.members[1]->set_has_unchecked_values(false);
  EXPECT_EQ(decide_start(0, view, view).action, Action::report_damage);
}

TEST(MembershipRules, NoMemberFoundsWhileCopiesDifferWithoutAMajority) {
  const MemberStatus intact = make_digested_replica(498, 500, 1);
  const MemberStatus damaged = make_digested_replica(500, 502, 7);
  const MemberStatus lagging = make_digested_replica(200, 201, 3);
  for (const ClusterView& view : {ClusterView{{damaged, intact, lagging}},
                                  ClusterView{{damaged, intact, damaged, lagging, lagging}}}) {
    EXPECT_THAT(find_founders(view), IsEmpty());
    EXPECT_THAT(decide_start(0, view, view).wait_reason, HasSubstr("store:0 and store:1 hold"));
  }
  EXPECT_THAT(find_founders({{std::nullopt, intact, lagging}, {0}}), ElementsAre(1));
}

TEST(MembershipRules, NoMemberJoinsALeaderOfAMinorityThatALogSupersedes) {
  ClusterView view{{make_voter(true, true, 4), make_replica(9, 900), empty_disk}};
  EXPECT_EQ(decide_start(1, view, view).action, Action::wait);
  EXPECT_EQ(decide_start(2, view, view).action, Action::wait);
  EXPECT_TRUE(is_cold_start_pending(view));
  view.members[0]->set_term(10);
  EXPECT_EQ(decide_start(1, view, view).action, Action::join);
  EXPECT_FALSE(is_cold_start_pending(view));
}

TEST(MembershipRules, LostMemberThatNeverFinishesStartingIsOmitted) {
  ClusterView view{{MemberStatus(), make_replica(2, 900), make_replica(2, 900)}};
  EXPECT_THAT(find_founders(omit_starting_lost_members(view)), IsEmpty());
  view.lost_members = {0};
  EXPECT_THAT(find_founders(omit_starting_lost_members(view)), ElementsAre(1));
  view.members[0] = make_replica(2, 901);
  EXPECT_THAT(find_founders(omit_starting_lost_members(view)), ElementsAre(0));
}

TEST(MembershipRules, EmptyDiskGivesAFounderNoMajorityWhileAnotherDiskIsUnknown) {
  const auto get_action = [](const ClusterView& view) {
    return decide_start(1, view, view).action;
  };
  MemberStatus founder = make_voter(true, true, 4);
  EXPECT_EQ(get_action({{founder, empty_disk, std::nullopt}}), Action::wait);
  EXPECT_EQ(get_action({{founder, empty_disk, MemberStatus()}}), Action::wait);
  EXPECT_EQ(get_action({{founder, empty_disk, std::nullopt}, {2}}), Action::join);
  EXPECT_EQ(get_action({{founder, empty_disk, empty_disk}}), Action::join);
  EXPECT_EQ(get_action({{founder, make_replica(3, 900), std::nullopt}}), Action::join);
  founder.set_has_omitted_members(true);
  EXPECT_EQ(get_action({{founder, empty_disk, std::nullopt}}), Action::join);
}

TEST(MembershipRules, ServingMembersOfTwoClustersAreNoMajority) {
  ClusterView view{{make_voter(true, true, 4), make_voter(true, false, 4),
                    make_voter(true, false, 9), make_replica(9, 900), make_replica(9, 900)}};
  for (std::size_t index = 0; index < 3; ++index) {
    view.members[index]->set_is_serving(true);
  }
  EXPECT_EQ(decide_start(3, view, view).action, Action::wait);
  EXPECT_TRUE(has_serving_member(view, 5));
  EXPECT_FALSE(has_serving_member(view, 10));
}

TEST(MembershipRules, LastTermOutranksLastIndex) {
  EXPECT_THAT(find_founders({{make_replica(2, 900), make_replica(3, 10), make_replica(3, 11)}}),
              ElementsAre(2));
}

TEST(MembershipRules, ExactlyOneMemberWithMostCompleteLogFounds) {
  Random random(1);
  for (int trial = 0; trial < 500; ++trial) {
    ClusterView view;
    std::vector<std::pair<std::uint64_t, std::uint64_t>> positions(trial % 2 == 0 ? 3 : 5);
    for (auto& position : positions) {
      position = {1 + random.draw_index(3), 1 + random.draw_index(3)};
      view.members.emplace_back(make_replica(position.first, position.second));
    }
    const auto founders = find_founders(view);
    ASSERT_EQ(founders.size(), 1);
    ASSERT_THAT(positions, testing::Each(testing::Le(positions[founders[0]])));
  }
}

TEST(MembershipRules, FoundingTermExceedsEveryTermSeen) {
  ClusterView view{{make_replica(3, 20), make_replica(2, 10), empty_disk}};
  view.members[1]->set_term(7);
  EXPECT_EQ(decide_start(0, view, view).term, 8);
}

TEST(MembershipRules, MajorityWaitsForAbsentMemberUnlessDeclaredLost) {
  ClusterView view{{make_replica(2, 10), make_replica(2, 10), std::nullopt}};
  EXPECT_THAT(decide_start(0, view, view).wait_reason, HasSubstr("start-without 2"));
  view.lost_members = {2};
  EXPECT_THAT(find_founders(view), ElementsAre(0));
  EXPECT_GT(decide_start(0, view, view).term, 1000);
}

TEST(MembershipRules, MemberDeclaredLostStillCountsIfItAnswers) {
  EXPECT_THAT(find_founders({{make_replica(2, 10), make_replica(2, 10), make_replica(2, 11)}, {2}}),
              ElementsAre(2));
}

TEST(MembershipRules, DoesNotFoundIfAnotherMemberRanBetweenRounds) {
  const ClusterView previous{{make_replica(2, 11), make_replica(2, 10), empty_disk}};
  ClusterView current = previous;
  EXPECT_EQ(decide_start(0, {}, current).action, Action::wait);
  current.members[2]->set_stop_id(2);
  EXPECT_EQ(decide_start(0, previous, current).action, Action::wait);
  for (const MemberStatus& running : {MemberStatus(), make_voter(false)}) {
    current.members[2] = running;
    EXPECT_THAT(find_founders(current), IsEmpty());
  }
}

TEST(MembershipRules, BootstrapsOnlyWithPermissionAndWithoutAnyLog) {
  EXPECT_THAT(find_founders({{bootstrap_disk, bootstrap_disk, bootstrap_disk}}), ElementsAre(0));
  EXPECT_THAT(find_founders({{bootstrap_disk, bootstrap_disk, make_replica(2, 5)}}),
              ElementsAre(2));
  EXPECT_THAT(find_founders({{empty_disk, empty_disk, empty_disk}, {0, 1, 2}}), IsEmpty());
}

TEST(MembershipRules, LossOfMajorityOfDisksNeedsOperator) {
  ClusterView view{{make_replica(2, 10), empty_disk, empty_disk}};
  EXPECT_THAT(decide_start(0, view, view).wait_reason,
              HasSubstr("confirmed writes may be missing"));
  view.members[2].reset();
  view.lost_members = {2};
  EXPECT_THAT(find_founders(view), IsEmpty());
  view.lost_members = {1, 2};
  EXPECT_THAT(find_founders(view), ElementsAre(0));
}

TEST(MembershipRules, ReplacementWithBootstrapDiskCountsAsLost) {
  const MemberStatus survivor = make_replica(2, 900);
  EXPECT_THAT(find_founders({{survivor, bootstrap_disk, bootstrap_disk}}), IsEmpty());
  EXPECT_THAT(find_founders({{survivor, bootstrap_disk, empty_disk}}), IsEmpty());
  EXPECT_THAT(find_founders({{survivor, bootstrap_disk, bootstrap_disk}, {1, 2}}), ElementsAre(0));
  EXPECT_THAT(find_founders({{survivor, survivor, bootstrap_disk}}), ElementsAre(0));
}

TEST(MembershipRules, DeclarationWithoutAnAcceptedLossStartsNoRenewedStore) {
  MemberStatus kept = make_replica(2, 900);
  kept.set_member_count(5);
  ClusterView view{{kept, kept, std::nullopt}, {2}};
  EXPECT_THAT(find_founders(view), IsEmpty());
  view.accepts_data_loss = true;
  EXPECT_THAT(find_founders(view), ElementsAre(0));
  EXPECT_TRUE(decide_start(0, view, view).accepts_data_loss);
}

TEST(MembershipRules, SingleRestoredBackupOutranksEveryLog) {
  const MemberStatus restored = make_stopped(DiskContent::restored, 1, 1);
  EXPECT_THAT(find_founders({{make_replica(9, 900), restored, empty_disk}}), ElementsAre(1));
  EXPECT_THAT(find_founders({{empty_disk, restored, empty_disk}}), ElementsAre(1));
  EXPECT_THAT(find_founders({{restored, restored, empty_disk}}), IsEmpty());
}

TEST(MembershipRules, VoterStopsOnlyIfThatCompletesColdStart) {
  EXPECT_TRUE(is_cold_start_pending({{make_voter(false), empty_disk, make_replica(2, 5)}}));
  EXPECT_TRUE(is_cold_start_pending({{make_voter(false), make_replica(2, 5), std::nullopt}, {2}}));
  EXPECT_FALSE(is_cold_start_pending({{make_voter(false), empty_disk, std::nullopt}}));
  EXPECT_FALSE(is_cold_start_pending({{make_voter(false), make_voter(true), empty_disk}}));
  EXPECT_FALSE(is_cold_start_pending({{make_voter(false), make_voter(false), make_voter(false)}}));
}

TEST(MembershipRules, MembersJoinInIndexOrder) {
  const ClusterView view{
      {std::nullopt, make_voter(true, true), empty_disk, empty_disk, empty_disk}};
  EXPECT_FALSE(has_earlier_joiner(2, view));
  EXPECT_TRUE(has_earlier_joiner(3, view));
}

TEST(MembershipRules, LaterFoundingOutranksAnyNumberOfEarlierOnesByAnAbsentMember) {
  ClusterView alone{{std::nullopt, std::nullopt, make_replica(2, 900)}, {0, 1}, 999'999};
  for (int count = 0; count < 3; ++count) {
    const StartDecision decision = decide_start(2, alone, alone);
    EXPECT_TRUE(decision.accepts_data_loss);
    alone.members[2] = make_replica(decision.term, 900);
  }
  const ClusterView others{{make_replica(2, 900), make_replica(2, 900), std::nullopt}, {2}};
  EXPECT_GT(decide_start(0, others, others).term, alone.members[2]->term());
  EXPECT_FALSE(decide_start(0, others, others).accepts_data_loss);
}

TEST(MembershipRules, FounderThatOmitsAMemberNeedsThePromisesOfAMajority) {
  MemberStatus pending = make_replica(2, 900);
  pending.set_promised_term(6);
  MemberStatus promised = pending;
  promised.set_promised_term(7);
  const MemberStatus earlier_release = make_replica(2, 900);
  EXPECT_TRUE(has_required_promises({{pending, pending, pending}}, 7));
  EXPECT_FALSE(has_required_promises({{promised, pending, std::nullopt}}, 7));
  EXPECT_TRUE(has_required_promises({{promised, promised, std::nullopt}}, 7));
  EXPECT_TRUE(has_required_promises({{promised, earlier_release, std::nullopt}}, 7));
  EXPECT_TRUE(has_required_promises({{promised, std::nullopt, std::nullopt}}, 7));
  EXPECT_FALSE(has_required_promises({{promised, promised, pending, pending, std::nullopt}}, 7));
  EXPECT_TRUE(has_required_promises({{promised, promised, promised, pending, std::nullopt}}, 7));
}

TEST(MembershipRules, RestoreOutranksOnlyClustersFoundedBeforeIt) {
  MemberStatus restored = make_stopped(DiskContent::restored, 1, 1);
  restored.set_restore_term(500);
  const ClusterView view{{restored, make_replica(499, 900), make_replica(499, 900)}};
  const StartDecision decision = decide_start(0, view, view);
  EXPECT_TRUE(decision.accepts_data_loss);
  const MemberStatus later = make_replica(decision.term, 20);
  EXPECT_THAT(find_founders({{restored, later, later}}), ElementsAre(1));
}

TEST(MembershipRules, LaterRestoreSupersedesOneOnAnotherMember) {
  ClusterView view{{make_stopped(DiskContent::restored, 1, 1),
                    make_stopped(DiskContent::restored, 1, 1), make_replica(2, 900)}};
  view.members[0]->set_restore_term(1'000);
  view.members[1]->set_restore_term(2'000);
  EXPECT_THAT(find_founders(view), ElementsAre(1));
}

TEST(MembershipRules, RestoreOnAnUnusableDiskIsNeitherDroppedNorAppliedLater) {
  ClusterView view{{empty_disk, make_replica(2, 900), make_replica(2, 900)}};
  view.members[0]->set_is_damaged(true);
  view.members[0]->set_restore_term(2'000);
  EXPECT_THAT(decide_start(1, view, view).wait_reason, HasSubstr("store:0 holds a restored"));
  view.lost_members = {0};
  const std::uint64_t term = decide_start(1, view, view).term;
  view.lost_members = {};
  view.members[1] = make_replica(term, 910);
  EXPECT_THAT(find_founders(view), ElementsAre(1));
}

MemberStatus add_history(MemberStatus status, const FoundingIds& established,
                         const FoundingIds& pending = {}) {
  *status.mutable_history() = encode_history({established, pending});
  return status;
}

MemberStatus make_restored(std::uint64_t restore_id, const FoundingIds& established = {}) {
  MemberStatus status =
      add_history(make_stopped(DiskContent::restored, 1, 1), established, {restore_id});
  status.set_restore_id(restore_id);
  return status;
}

TEST(HistoryRules, FoundingThatAMemberJoinedOutranksAnyTerm) {
  const MemberStatus omitted = add_history(make_replica(900, 900), {1}, {2});
  const MemberStatus joiner = add_history(make_replica(5, 20), {1, 3});
  EXPECT_THAT(find_founders({{omitted, joiner, empty_disk}}), ElementsAre(1));
  // This founder failed before it had recorded the join.
  const MemberStatus founder = add_history(make_replica(5, 21), {1}, {3});
  const ClusterView view{{omitted, joiner, founder}, {}, 4};
  EXPECT_THAT(find_founders(view), ElementsAre(2));
  EXPECT_THAT(decide_start(2, view, view).history,
              testing::FieldsAre(ElementsAre(1, 3), ElementsAre(2, 4), std::nullopt));
}

/// Returns the status of member 0 after it has founded a cluster alone from `disk`.
MemberStatus found_alone(const MemberStatus& disk) {
  const ClusterView view{{disk, std::nullopt, std::nullopt}, {1, 2}, 7, true};
  const StartDecision decision = decide_start(0, view, view);
  MemberStatus founder = make_replica(decision.term, disk.last_index() + 1'000);
  *founder.mutable_history() = encode_history(decision.history);
  return founder;
}

TEST(HistoryRules, MajorityThatKeptServingOutranksAMinorityThatNeverServed) {
  const MemberStatus serving = add_history(make_replica(2, 900), {});
  const MemberStatus minority = found_alone(make_replica(2, 500));
  for (const MemberStatus& founder : {minority, found_alone(minority)}) {
    const ClusterView view{{founder, serving, serving}};
    EXPECT_THAT(find_founders(view), ElementsAre(1));
    EXPECT_FALSE(decide_start(1, view, view).accepts_data_loss);
    EXPECT_THAT(find_founders({{founder, empty_disk, make_replica(2, 501)}}), ElementsAre(2));
  }
}

TEST(HistoryRules, CopyOfAMinorityLogIsNoIntactDisk) {
  const MemberStatus minority = found_alone(make_replica(2, 500));
  const MemberStatus later = add_history(make_replica(2, 501), {});
  // Member 1 lost its disk and copied member 0, so a write on members 1, 3 and 4 is gone.
  ClusterView view{{minority, minority, later, std::nullopt, std::nullopt}, {3, 4}, 8};
  ASSERT_THAT(find_founders(view), ElementsAre(2));
  EXPECT_TRUE(decide_start(2, view, view).marks_data_loss);
  EXPECT_FALSE(decide_start(2, view, view).accepts_data_loss);
  view = {{minority, minority, later, later, later}};
  ASSERT_THAT(find_founders(view), ElementsAre(2));
  EXPECT_FALSE(decide_start(2, view, view).marks_data_loss);
}

TEST(KnownIssueHistoryRules, MixedBuildsChooseAFounderAfterAMinorityThatNeverServed) {
  const MemberStatus earlier_build = make_replica(2, 900);
  const ClusterView view{{found_alone(make_replica(2, 500)), earlier_build, earlier_build}};
  // An earlier build reads no history, so it ranks member 0 by its founding's term.
  ClusterView earlier_view = view;
  earlier_view.members[0]->clear_history();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(find_founders(view), find_founders(earlier_view)), "");
}

TEST(HistoryRules, MinorityThatNeverServedKeepsTheWritesOfItsBase) {
  const MemberStatus old_disk = add_history(make_replica(2, 499), {});
  EXPECT_THAT(find_founders({{old_disk, old_disk, found_alone(make_replica(2, 500))}}),
              ElementsAre(2));
}

TEST(HistoryRules, MinorityFoundingThatAMajorityJoinedIsRankedByItsWholeLog) {
  const MemberStatus founder = found_alone(make_replica(2, 500));
  const MemberStatus joiner = add_history(make_replica(founder.term(), 900), {7});
  EXPECT_THAT(find_founders({{joiner, make_replica(2, 9'000), founder}}), ElementsAre(2));
  EXPECT_FALSE(has_established_majority({{joiner, make_replica(2, 9'000), founder}}, {7}));
  EXPECT_TRUE(has_established_majority({{joiner, std::nullopt, joiner}}, {7}));
}

TEST(HistoryRules, LaterLogDoesNotJoinAMinorityThatHasNotServed) {
  const MemberStatus disk = found_alone(make_replica(2, 500));
  MemberStatus leader = make_voter(true, true, disk.term());
  leader.set_has_omitted_members(true);
  *leader.mutable_history() = disk.history();
  expect_join_through_member_2({{make_replica(2, 500), std::nullopt, leader}});
  expect_join_through_member_2({{empty_disk, std::nullopt, leader}});
  ClusterView view{{make_replica(2, 501), std::nullopt, leader}};
  EXPECT_THAT(decide_start(0, view, view).wait_reason, HasSubstr("start-without 1`"));
  view.lost_members = {1};
  EXPECT_TRUE(is_cold_start_pending(view));
}

TEST(HistoryRules, OrdinaryColdStartAddsNoFounding) {
  const MemberStatus member = add_history(make_replica(5, 20), {1});
  const ClusterView view{{member, member, empty_disk}, {}, 4};
  EXPECT_THAT(decide_start(0, view, view).history,
              testing::FieldsAre(ElementsAre(1), IsEmpty(), std::nullopt));
}

TEST(HistoryRules, DivergedHistoriesWaitUntilAnOperatorDiscardsOne) {
  const MemberStatus first = add_history(make_replica(900, 900), {1});
  ClusterView view{{first, add_history(make_replica(5, 200), {2}), make_replica(2, 200)}, {0}};
  EXPECT_THAT(find_founders(view), IsEmpty());
  EXPECT_THAT(decide_start(2, view, view).wait_reason,
              HasSubstr("data of store:1, run `zomara store start-without 0 --accept-data-loss`"));
  view.accepts_data_loss = true;
  EXPECT_THAT(find_founders(view), ElementsAre(1));
  EXPECT_TRUE(decide_start(1, view, view).accepts_data_loss);
  EXPECT_THAT(decide_start(1, view, view).history.pending, testing::Contains(1));
}

TEST(HistoryRules, ServingMajorityReplacesAnotherHistoryOnlyOnCommand) {
  MemberStatus leader = add_history(make_voter(true, true), {1});
  leader.set_is_serving(true);
  MemberStatus follower = leader;
  follower.set_is_leader(false);
  ClusterView view{{add_history(make_replica(1, 900), {2}), follower, leader}, {0}};
  EXPECT_TRUE(decide_start(0, view, view).has_history_conflict);
  view.accepts_data_loss = true;
  expect_join_through_member_2(view);
}

TEST(HistoryRules, LeaderOfAReplacedHistoryIsNotJoinedInAnyTerm) {
  const MemberStatus leader = add_history(make_voter(true, true, 3), {1});
  expect_join_through_member_2({{add_history(make_replica(3, 900), {1}),
                                 add_history(make_voter(true, true, 900), {}, {2}), leader}});
}

TEST(HistoryRules, RestoreReplacesOnlyTheFoundingsThatItsDiskHadRecorded) {
  const MemberStatus replica = add_history(make_replica(900, 900), {1});
  EXPECT_THAT(find_founders({{replica, make_restored(2, {1}), replica}}), ElementsAre(1));
  EXPECT_THAT(find_founders({{replica, make_restored(2), replica}}), IsEmpty());
  EXPECT_THAT(find_founders({{replica, make_restored(2), replica}, {0, 2}, 3, true}),
              ElementsAre(1));
  EXPECT_THAT(find_founders({{replica, make_restored(1), replica}}), ElementsAre(0));
  EXPECT_THAT(find_founders({{make_restored(2), make_restored(3), empty_disk}}), IsEmpty());
}

TEST(HistoryRules, LogOfAnEarlierBuildCompetesByTermUnlessItShowsAFounding) {
  const MemberStatus replica = add_history(make_replica(900, 900), {1});
  EXPECT_THAT(find_founders({{replica, make_replica(901, 901), replica}}), ElementsAre(1));
  EXPECT_THAT(find_founders({{replica, make_replica(2'000'000, 901), replica}}), IsEmpty());
}

TEST(HistoryRules, RestartedMemberGivesAFounderNoMajorityWhileAnotherDiskIsUnknown) {
  ClusterView view{{make_replica(3, 900), std::nullopt, make_voter(true, true, 4)}};
  view.members[2]->set_boot_id(1);
  view.members[2]->add_witness_boot_ids(1);
  view.members[2]->add_witness_boot_ids(2);
  view.members[0]->set_boot_id(2);
  expect_join_through_member_2(view);
  view.members[0]->set_boot_id(3);
  EXPECT_THAT(decide_start(0, view, view).wait_reason, HasSubstr("store:1 may hold later writes"));
  view.members[1] = make_replica(3, 900);
  expect_join_through_member_2(view);
}

}  // namespace
}  // namespace zomara
