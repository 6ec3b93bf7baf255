#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Losses on a grid with batteries that are armed for relief, with faults of those batteries, of
/// relays and of servers. On a grid with none, it draws the same without battery faults.
void draw_batteries(ScenarioDraft& draft);

}  // namespace zomara
