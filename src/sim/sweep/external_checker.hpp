#pragma once

#include <filesystem>

#include "sim/sweep/result.hpp"

namespace zomara {

/// Writes `record` under `output_directory` and runs `program RECORD_DIRECTORY`, which must exit
/// with 0 if `result` has no failure and otherwise with 1. Any line "PROMISE: held" or
/// "PROMISE: BROKEN" that it prints must match the verdict too. If all agree, the record is
/// removed. If not, it stays with the program's output, and `result` gets a "checker_disagreement"
/// failure. Throws `InputError` if the program cannot start.
void compare_with_checker(const std::filesystem::path& program,
                          const std::filesystem::path& output_directory, const Scenario& scenario,
                          const RunRecord& record, ScenarioResult& result);

}  // namespace zomara
