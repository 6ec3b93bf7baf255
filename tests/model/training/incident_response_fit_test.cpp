#include "model/training/incident_response_fit.hpp"

#include <gtest/gtest.h>

#include "model/training/shed_draw.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

TEST(IncidentResponseFit, OmitsALineWhoseOpeningLeavesABusWithNoSource) {
  const Grid grid = load_grid();
  ModelInputs inputs = make_model_inputs(grid);
  // With L03 out, L02 alone supplies S03, which has no unit.
  inputs.open_lines = {2};
  inputs.bus_load_mw[2] = 40;
  const std::vector<TrainedIncident> incidents = train_incidents(grid, {}, inputs, 2).incidents;
  EXPECT_TRUE(std::ranges::any_of(incidents, [](const TrainedIncident& incident) {
    return incident.source.has_opened_line();
  }));
  for (const TrainedIncident& incident : incidents) {
    for (const IncidentResponse& response : incident.responses) {
      ASSERT_TRUE(std::ranges::all_of(response.loss,
                                      [](const SignatureRow& row) {
                                        return std::isfinite(row.mean + row.residual.get_value() +
                                                             row.scale.get_value());
                                      }))
          << "opened_line = " << incident.source.opened_line();
    }
  }
}

TEST(ShedDraw, OpensTheAmountAtOtherBusesInEachDraw) {
  const Grid grid = load_grid();
  const ModelInputs inputs = make_model_inputs(grid);
  Random random(1);
  const std::vector<double> first_mw = ShedDraw(grid, inputs, random).select_loads_mw(40);
  EXPECT_NEAR(std::reduce(first_mw.begin(), first_mw.end()), 40, 1e-9);
  // About 25 whole feeders of the lowest price open, so many of the 40 buses shed nothing.
  EXPECT_GT(std::ranges::count(first_mw, 0.0), 10);
  EXPECT_NE(ShedDraw(grid, inputs, random).select_loads_mw(40), first_mw);
}

}  // namespace
}  // namespace zomara
