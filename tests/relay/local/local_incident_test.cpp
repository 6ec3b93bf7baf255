#include "relay/local/local_incident.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace zomara {
namespace {

using enum LocalState;

TEST(LocalStates, AdvanceFromADisturbanceToAStepToAMissedShed) {
  EXPECT_EQ(get_next_state(idle, LocalEvent::disturbance), watching);
  EXPECT_EQ(get_next_state(watching, LocalEvent::step), following);
  EXPECT_EQ(get_next_state(following, LocalEvent::missed_shed), standalone);
}

RC_GTEST_PROP(LocalStates, OnlyARoundEndsStandalone, ()) {
  LocalState state = standalone;
  for (const LocalEvent event : *rc::gen::container<std::vector<LocalEvent>>(
           rc::gen::element(LocalEvent::disturbance, LocalEvent::step, LocalEvent::missed_shed))) {
    state = get_next_state(state, event);
  }
  RC_ASSERT(state == standalone);
  RC_ASSERT(get_next_state(state, LocalEvent::round) == following);
}

}  // namespace
}  // namespace zomara
