#include "relay/decision/fleet_evidence.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "relay/decision/tables.hpp"

namespace zomara {
namespace {

TEST(FleetEvidence, SupportsACutOnlyIfAnotherRelayFindsALossProbable) {
  const Grid grid = load_grid();
  const std::vector<FeederId>& feeders = grid.substations.front().feeders;
  FleetEvidence evidence(grid, feeders);
  wire::IncidentSignal signal;
  signal.set_sample_ns(to_nanoseconds(start_time));
  signal.set_ceiling_mw(100);
  evidence.record_ceiling(feeders[1], signal);
  signal.set_is_loss_probable(true);
  evidence.record_ceiling(feeders[0], signal);
  EXPECT_FALSE(evidence.has_corroboration(feeders[0], 50, start_time));
  evidence.record_ceiling(feeders[1], signal);
  EXPECT_TRUE(evidence.has_corroboration(feeders[0], 50, start_time));
}

}  // namespace
}  // namespace zomara
