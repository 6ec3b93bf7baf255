#pragma once

#include <string>

namespace zomara {

/// Returns `text` as a quoted CSV cell.
std::string quote_csv_cell(const std::string& text);

}  // namespace zomara
