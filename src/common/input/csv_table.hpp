#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/input/decimal_notation.hpp"
#include "common/input/number_range.hpp"

namespace zomara {

/// What the rows of one file share.
struct CsvLayout {
  std::string file_name;
  std::map<std::string, std::size_t, std::less<>> column_indexes;
  DecimalNotation notation;
};

/// One data row. Every failure is an `InputError` "FILE line N: cause".
struct CsvRow {
  std::size_t line = 0;
  std::vector<std::string> cells;
  std::shared_ptr<const CsvLayout> layout;

  bool has_value(std::string_view column) const;
  const std::string& get_text(std::string_view column) const;
  double get_number(std::string_view column, NumberRange range = {}) const;
  /// Returns no value for an empty cell.
  std::optional<double> find_number(std::string_view column, NumberRange range = {}) const;
  int get_integer(std::string_view column, NumberRange range) const;
  bool get_boolean(std::string_view column) const;

  [[noreturn]] void throw_error(std::string_view cause) const;
};

/// Returns the column names, as `parse_csv` expects them, of the first row that satisfies
/// `is_header`. The result is empty if no row does.
std::vector<std::string> find_csv_header(
    std::string_view text, const std::string& file_name,
    const std::function<bool(const std::vector<std::string>&)>& is_header);

/// Returns the rows below the header that names all of `columns`. It accepts UTF-8 as spreadsheets
/// save it: commas, semicolons or tabs, decimal commas, a byte-order mark, any letter case and
/// column order, extra columns, empty rows, and a title above the header.
/// If the header lacks one of `optional_columns`, no row has a value for it.
std::vector<CsvRow> parse_csv(std::string_view text, const std::string& file_name,
                              const std::vector<std::string_view>& columns,
                              const std::vector<std::string_view>& optional_columns = {});

}  // namespace zomara
