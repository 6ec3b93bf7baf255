#pragma once

#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"

namespace zomara {

/// Sets the dynamics and types of the generators of `source` from a PSS/E DYR file. Throws
/// `InputError`.
void apply_psse_dyr(std::string_view text, const std::string& file_name, PowerFlowCase& source,
                    ImportNotes& notes);

}  // namespace zomara
