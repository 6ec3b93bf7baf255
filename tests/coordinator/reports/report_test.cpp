#include "coordinator/reports/report.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;
using testing::Not;

IncidentReport make_incident() {
  return {.title = "Test incident",
          .nadir_hz = 49.5,
          .losses = {{0, "G14", 3.5}},
          .trace = {{-0.02, 50, 50, 50}, {0, NAN, NAN, NAN}, {0.02, 49.6, 49.5, 49.7}},
          .openings = {{FeederId{0}, 0, "adaptive", -0.05, 1.25, 3.4},
                       {FeederId{3}, 0.01, "adaptive", -0.05, 2, 3.6}},
          .ranking = {{FeederId{0}, true},
                      {FeederId{1}, true},
                      {FeederId{2}, false},
                      {FeederId{3}, true},
                      {FeederId{4}, true}},
          .known_faults = {{FeederId{1}, "crash"}}};
}

TEST(IncidentReportTest, SkippedRanksAreArmedClosedAndInsideTheCut) {
  EXPECT_EQ(make_incident().list_skipped_ranks(), std::vector<std::size_t>{2});
}

TEST(IncidentReportTest, HtmlHasTotalsAndKeepsNamesAsText) {
  Grid grid = load_grid();
  grid.feeders[1].name = "<script>";
  const std::string html = format_html_report(
      {"Report", "", {{"3 order", PromiseState::broken, "a < b"}}, {make_incident()}}, grid, {});
  EXPECT_THAT(html, HasSubstr("<td>residential_basic</td><td>2</td><td>3.25</td><td>517</td>"));
  EXPECT_THAT(html, HasSubstr("<td>2</td><td>&lt;script&gt;</td><td>S01</td><td>crash</td>"));
  EXPECT_THAT(html, HasSubstr("<td>BROKEN</td><td>a &lt; b</td>"));
  EXPECT_THAT(html, Not(testing::ContainsRegex("<script|http|nan")));
}

TEST(IncidentReportTest, TotalSaysThatALoadIsUnknown) {
  IncidentReport incident = make_incident();
  incident.openings[0].load_mw.reset();
  EXPECT_EQ(format_total_mw(incident.sum_shed_load()), "at least 2.00");
}

TEST(IncidentReportTest, ComparesTheNextArmedRankWithTheLargestBound) {
  IncidentReport incident = make_incident();
  const Grid grid = load_grid();
  EXPECT_EQ(incident.explain_next_rank(grid), std::nullopt);
  incident.openings[0].reason = {"own_bound", "", 3.6, 1, 0, 0};
  incident.openings[1].reason = {"top_up", "", 3.4, 4, 2.25, 1};
  incident.ranking[3].load_mw = 2;
  incident.ranking[4].was_armed = false;
  incident.ranking.push_back({FeederId{5}, true, 1.5});
  EXPECT_EQ(incident.explain_next_rank(grid),
            "Rank 5 (F005) was disarmed. Rank 6 (F006) opens at a bound of 4.00 MW: 4.25 MW ranked "
            "before it, less 1.00 MW known not to open, plus half of its own 1.50 MW. The largest "
            "recorded bound was 3.60 MW.");
}

TEST(IncidentReportTest, ExplainsTheNextRankIfTheOrderChangedOnlyAboveIt) {
  IncidentReport incident = make_incident();
  const Grid grid = load_grid();
  incident.openings[1].reason = {"top_up", "", 3.4, 4, 2.25, 1};
  incident.ranking.push_back({FeederId{5}, true, 1.5});
  incident.ranking.push_back({FeederId{6}, true, 1.5});
  const std::optional<std::string> expected_text = incident.explain_next_rank(grid);
  std::vector<ReportedRank>& later_ranking = incident.later_rankings[1000] = incident.ranking;
  std::swap(later_ranking[5], later_ranking[6]);
  EXPECT_EQ(incident.explain_next_rank(grid), expected_text);
  std::swap(later_ranking[4], later_ranking[5]);
  EXPECT_THAT(incident.explain_next_rank(grid).value(), HasSubstr("The order changed"));
}

TEST(IncidentReportTest, ComtradeClaimsNoLockedClockAndKeepsNamesDistinct) {
  Grid grid = load_grid();
  grid.feeders[0].name = "North,1";
  grid.feeders[3].name = "North1";
  const std::string text = format_comtrade(make_incident(), GridTime(86'401s), grid, 50);
  EXPECT_THAT(text, HasSubstr("1,North1~1 open,,S01,0\r\n2,North1 open,"));
  EXPECT_THAT(text, HasSubstr("\r\nF,3\r\n"));
}

TEST(IncidentReportTest, ComtradeHasScaledSamplesAndBreakerChannels) {
  const std::string text = format_comtrade(make_incident(), GridTime(86'401s), load_grid(), 50);
  EXPECT_THAT(text, HasSubstr("5,3A,2D\r\n1,Frequency mean,,,Hz,0.0001,50,0,"));
  EXPECT_THAT(text, HasSubstr("50,3\r\n02/01/1970,00:00:00.980000\r\n02/01/1970,00:00:01.000000"));
  EXPECT_THAT(text, testing::EndsWith(
                        "1,0,0,0,0,0,0\r\n2,20000,,,,1,0\r\n3,40000,-4000,-5000,-3000,1,1\r\n"));
}

TEST(IncidentReportTest, DoesNotCompareALaterTableWithTheBoundOfTheWholeIncident) {
  IncidentReport incident = make_incident();
  incident.openings[0].reason = {"fleet_bound", "", 1.25, 1, 0, 0};
  incident.openings[1].reason = {"top_up", "", 3.4, 4, 0, 0};
  incident.openings[1].table_version = 2;
  incident.openings[1].command_time_s = 2;
  incident.ranking[0].load_mw = 1.25;
  incident.ranking[3].load_mw = 2;
  incident.ranking[4].load_mw = 1;
  EXPECT_THAT(incident.explain_next_rank(load_grid()).value(),
              AllOf(HasSubstr("3.25 MW ranked before it"), Not(HasSubstr("fault"))));
}

}  // namespace
}  // namespace zomara
