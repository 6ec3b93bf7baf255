#pragma once

#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"

namespace zomara {

/// Parses the text of a .m file in case format 2 whose data are literals. Row 3 of mpc.gen is the
/// unit G3, and of mpc.branch the line L3. Throws `InputError`.
PowerFlowCase parse_matpower_case(std::string_view text, const std::string& file_name,
                                  ImportNotes& notes);

}  // namespace zomara
