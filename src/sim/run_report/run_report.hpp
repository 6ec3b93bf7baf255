#pragma once

#include "sim/verdict/verdict.hpp"

namespace zomara {

/// Writes report.html in the record's `directory`.
void write_run_report(const std::filesystem::path& directory, const Scenario& scenario,
                      const RunRecord& record, const Verdict& verdict);

}  // namespace zomara
