#pragma once

#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Returns a line of TOML for each "KEY=VALUE" of `[system]` or "TABLE.KEY=VALUE". Throws
/// `InputError` for any other form.
std::string format_assignments(const std::vector<std::string>& assignments);

/// `assignments` replace the file's values, in `Scenario::text` too. Throws `InputError`.
Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& assignments);

}  // namespace zomara
