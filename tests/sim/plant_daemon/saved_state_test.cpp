#include "sim/plant_daemon/saved_state.hpp"

#include <gtest/gtest.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(SavedPlantState, BreakerKeepsItsStateWhenTheCaseOfItsNameChanges) {
  const TemporaryDirectory directory;
  const SavedPlantState state{.breakers = {{}, {3, true}}};
  save_plant_state(state, directory / "state.toml", {.feeders = {{"Bay1"}, {"Mill1"}}});
  EXPECT_EQ(load_plant_state(directory / "state.toml", {.feeders = {{"Bay1"}, {"MILL1"}}}).breakers,
            state.breakers);
}

}  // namespace
}  // namespace zomara
