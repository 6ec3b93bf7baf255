#pragma once

#include "common/core/time.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

/// Corrects what a leader whose clock was ahead has dated in the future. Confirmations are
/// discarded, because they would cover every incident until that date. Past events become the
/// present, and the programs and orders of that time expire. Returns true if `state` has changed.
bool rewind_switching_state(GridTime now, wire::SwitchingState& state);

}  // namespace zomara
