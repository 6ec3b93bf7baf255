#include "common/input/csv_cell.hpp"

#include <csv.h>

namespace zomara {

std::string quote_csv_cell(const std::string& text) {
  std::string cell(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(cell.data(), cell.size(), text.data(), text.size());
  return cell;
}

std::string quote_spreadsheet_text(std::string text) {
  const std::size_t first = text.find_first_not_of(' ');
  if (first != std::string::npos && text.find_first_of("=+-@\t\r\n") == first) {
    text.insert(0, 1, '\'');
  }
  return quote_csv_cell(text);
}

}  // namespace zomara
