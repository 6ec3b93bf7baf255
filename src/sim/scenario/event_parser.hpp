#pragma once

#include "common/input/toml_table.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Reads every `[[event]]` of `root` into `scenario.events`, sorts them and checks that the
/// sequence is possible. The other fields of `scenario` must be set.
void parse_events(const TomlTable& root, Scenario& scenario);

}  // namespace zomara
