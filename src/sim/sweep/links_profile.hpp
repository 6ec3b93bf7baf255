#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// A large loss over links of `kbit_s`, as whole substations and one control centre fail.
void draw_links(ScenarioDraft& draft, double kbit_s);

}  // namespace zomara
