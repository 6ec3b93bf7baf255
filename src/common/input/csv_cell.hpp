#pragma once

#include <string>

namespace zomara {

/// Returns `text` as a quoted CSV cell.
std::string quote_csv_cell(const std::string& text);

/// Quotes `text`. A leading apostrophe keeps a spreadsheet from evaluating it as a formula.
std::string quote_spreadsheet_text(std::string text);

}  // namespace zomara
