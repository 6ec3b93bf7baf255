#include "common/protocol/island_summaries.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

wire::IncidentSummary make_summary(std::uint32_t rank, std::int64_t expiry_ns) {
  wire::IncidentSummary summary;
  summary.mutable_round()->set_rank(rank);
  summary.mutable_round()->set_expiry_ns(expiry_ns);
  return summary;
}

TEST(IslandSummaries, GiveEachSubstationTheRoundOfItsIsland) {
  wire::IncidentSummary summary = make_summary(10, 100);
  add_island_summary(make_summary(20, 50), std::array{0U, 24U, 300U}, summary);
  add_island_summary(make_summary(30, 20), std::array{12U}, summary);
  set_sent_time(7, summary);
  EXPECT_EQ(get_island_summary(summary, FeederId{300}).round().rank(), 20);
  EXPECT_EQ(get_island_summary(summary, FeederId{12}).round().rank(), 30);
  EXPECT_EQ(get_island_summary(summary, FeederId{12}).sent_ns(), 7);
  EXPECT_EQ(get_island_summary(summary, FeederId{36}).round().rank(), 10);
  EXPECT_EQ(get_live_rank(summary, 20), 20);
  EXPECT_EQ(get_live_rank(summary, 100), 0);
}

TEST(IslandSummaries, TrimmingKeepsWhatConcernsTheGivenFeeders) {
  wire::IncidentSummary summary = make_summary(10, 100);
  EXPECT_EQ(trim_summary(summary, {}), nullptr);
  for (const std::uint32_t difference : {3, 21, 2, 300}) {
    summary.add_excluded_feeders(difference);
  }
  add_island_summary(make_summary(20, 50), std::array{0U, 24U, 300U}, summary);
  const auto trimmed = trim_summary(summary, std::array{FeederId{24}, FeederId{25}, FeederId{26}});
  EXPECT_THAT(trimmed->incident_summary().excluded_feeders(), testing::ElementsAre(24, 2));
  EXPECT_THAT(list_island_substations(trimmed->incident_summary().islands(0)),
              testing::ElementsAre(24));
  EXPECT_EQ(get_island_summary(trimmed->incident_summary(), FeederId{24}).round().rank(), 20);
}

TEST(IslandSummaries, HostsThatNoEntryConcernsShareOneMessage) {
  wire::IncidentSummary summary = make_summary(10, 100);
  summary.add_excluded_feeders(5);
  const SummaryTrimmer trimmer(summary);
  const auto trimmed = trimmer.trim_lists(std::array{FeederId{4}});
  EXPECT_THAT(trimmed->incident_summary().excluded_feeders(), testing::IsEmpty());
  EXPECT_EQ(trimmed->incident_summary().round().rank(), 10);
  EXPECT_EQ(trimmer.trim_lists(std::array{FeederId{6}}), trimmed);
  EXPECT_EQ(trimmer.trim_lists(std::array{FeederId{4}, FeederId{5}}), nullptr);
}

}  // namespace
}  // namespace zomara
