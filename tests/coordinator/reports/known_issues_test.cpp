#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"
#include "coordinator/reports/report.hpp"

namespace zomara {
namespace {

/// The battery takes 6 MW of the bound, so the second feeder rightly stays closed.
TEST(KnownIssueReport, BlamesARelayForABatterysShareOfTheBound) {
  IncidentReport incident{.openings = {{FeederId{0}, 0, "adaptive", -0.05, 10, 16}},
                          .ranking = {{FeederId{0}, true, 10}, {FeederId{1}, true, 2}}};
  incident.openings[0].reason = {"own_bound", "", 16, 1, 0, 0};
  incident.unit_actions = {{"B01", UnitControl::relief, 6, 6}};
  EXPECT_THAT(incident.explain_next_rank(load_grid()).value(),
              testing::HasSubstr("16.00 MW, so its relay had a lower bound or a fault"));
}

}  // namespace
}  // namespace zomara
