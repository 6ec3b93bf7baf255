#include "common/input/csv_cell.hpp"

#include <csv.h>

namespace zomara {

std::string quote_csv_cell(const std::string& text) {
  std::string cell(csv_write(nullptr, 0, text.data(), text.size()), '\0');
  csv_write(cell.data(), cell.size(), text.data(), text.size());
  return cell;
}

}  // namespace zomara
