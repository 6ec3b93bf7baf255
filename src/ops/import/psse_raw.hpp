#pragma once

#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"

namespace zomara {

/// Parses a PSS/E RAW file of version 32 to 35. Throws `InputError`.
PowerFlowCase parse_psse_raw(std::string_view text, const std::string& file_name,
                             ImportNotes& notes);

}  // namespace zomara
