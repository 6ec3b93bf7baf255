#include "store/etcd/member_selection.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

etcd::StatusResponse make_status(std::uint64_t member_id, std::uint64_t leader_id,
                                 std::uint64_t term) {
  etcd::StatusResponse status;
  status.mutable_header()->set_member_id(member_id);
  status.set_leader_id(leader_id);
  status.set_term(term);
  return status;
}

TEST(MemberSelection, PrefersLeaderOfNewestTerm) {
  const EtcdStatuses statuses{make_status(10, 10, 2), make_status(11, 12, 3),
                              make_status(12, 12, 3)};
  EXPECT_EQ(select_member(statuses), 2);
  EXPECT_EQ(find_confirmed_leader(statuses), 2);
}

TEST(MemberSelection, PrefersFollowerToDeposedLeader) {
  const EtcdStatuses statuses{make_status(10, 10, 2), make_status(11, 12, 3), std::nullopt};
  EXPECT_EQ(select_member(statuses), 1);
  EXPECT_EQ(find_confirmed_leader(statuses), std::nullopt);
}

TEST(MemberSelection, LeaderWithoutMajorityIsNotConfirmed) {
  EXPECT_EQ(find_confirmed_leader({make_status(10, 10, 2), make_status(11, 0, 2), std::nullopt}),
            std::nullopt);
}

TEST(MemberSelection, SelectsNoMemberDuringElection) {
  EXPECT_EQ(select_member({std::nullopt, make_status(11, 0, 3), make_status(12, 0, 3)}),
            std::nullopt);
}

}  // namespace
}  // namespace zomara
