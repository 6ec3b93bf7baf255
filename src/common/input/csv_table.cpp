#include "common/input/csv_table.hpp"

#include <algorithm>
#include <cmath>

#include <csv.h>
#include <fmt/format.h>
#include <boost/algorithm/string/trim.hpp>
#include <boost/locale/utf.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_header_row_count = 100;
constexpr std::size_t max_row_count = 2'000'000;
constexpr std::size_t max_column_count = 16'384;
constexpr std::size_t max_text_size = 200;

/// Splits text into rows that have at least one non-empty cell, without trailing empty cells.
class RowSplitter {
 public:
  RowSplitter(const std::string& file_name, char delimiter) : file_name_(file_name) {
    csv_init(&parser_, 0);
    csv_set_delim(&parser_, delimiter);
  }
  RowSplitter(const RowSplitter&) = delete;
  ~RowSplitter() { csv_free(&parser_); }

  /// Stops after `row_limit` rows.
  std::vector<CsvRow> split_rows(std::string_view text, std::size_t row_limit) && {
    while (!text.empty() && rows_.size() < row_limit) {
      const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
      text.remove_prefix(line.size());
      text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<std::size_t>(text.size(), 1));
      parse_line(line);
      if (row_limit > max_header_row_count) {
        check_multiline_row(line);
      }
    }
    // Each line was terminated, so libcsv still holds a cell only inside an open quotation.
    const std::size_t row_count = rows_.size();
    const std::size_t unterminated_line = row_end_line_ + 1;
    csv_fini(&parser_, append_cell, finish_row, this);
    if (rows_.size() != row_count && row_limit > max_header_row_count) {
      throw InputError("{} line {}: a quotation is not closed", file_name_, unterminated_line);
    }
    return std::move(rows_);
  }

 private:
  void parse_line(std::string_view line) {
    namespace utf = boost::locale::utf;
    ++line_;
    for (const auto* position = line.begin(); position != line.end();) {
      const utf::code_point code = utf::utf_traits<char>::decode(position, line.end());
      if (code == 0 || !utf::is_valid_codepoint(code)) {
        throw InputError("{} line {}: the text is not UTF-8; save the file as CSV UTF-8",
                         file_name_, line_);
      }
    }
    csv_parse(&parser_, line.data(), line.size(), append_cell, finish_row, this);
    csv_parse(&parser_, "\n", 1, append_cell, finish_row, this);
    if (has_too_many_columns_) {
      throw InputError("{} line {}: the row exceeds the limit of {} columns", file_name_, line_,
                       max_column_count);
    }
  }

  /// A stray quote joins every line up to the next quote, so a row of several lines must be strict
  /// CSV.
  void check_multiline_row(std::string_view line) {
    if (row_text_.empty()) {
      if (row_end_line_ == line_ || line.find_first_not_of(" \t") == std::string_view::npos) {
        return;
      }
      row_start_line_ = line_;
    }
    row_text_.append(line).push_back('\n');
    if (row_end_line_ != line_) {
      return;
    }
    csv_parser strict_parser{};
    csv_init(&strict_parser, CSV_STRICT);
    csv_set_delim(&strict_parser, csv_get_delim(&parser_));
    const std::size_t parsed_size =
        csv_parse(&strict_parser, row_text_.data(), row_text_.size(), nullptr, nullptr, nullptr);
    csv_free(&strict_parser);
    if (parsed_size != row_text_.size()) {
      throw InputError(
          "{} line {}: a quotation continues to line {}; quote the whole cell, and double each "
          "quote in it",
          file_name_, row_start_line_, line_);
    }
    row_text_.clear();
  }

  static void append_cell(void* data, std::size_t size, void* context) {
    auto& self = *static_cast<RowSplitter*>(context);
    std::string cell(static_cast<char*>(data), static_cast<char*>(data) + size);
    boost::trim(cell);
    self.has_too_many_columns_ |= ++self.column_count_ > max_column_count;
    if (!cell.empty() && !self.has_too_many_columns_) {
      self.cells_.resize(self.column_count_);
      self.cells_.back() = std::move(cell);
    }
  }

  static void finish_row(int /*terminator*/, void* context) {
    auto& self = *static_cast<RowSplitter*>(context);
    if (!self.cells_.empty()) {
      self.rows_.push_back({self.line_, std::exchange(self.cells_, {})});
    }
    self.column_count_ = 0;
    self.row_end_line_ = self.line_;
  }

  const std::string& file_name_;
  csv_parser parser_{};
  std::vector<CsvRow> rows_;
  std::vector<std::string> cells_;
  std::size_t column_count_ = 0;
  std::size_t line_ = 0;
  std::size_t row_end_line_ = 0;
  std::string row_text_;  ///< The lines of an unfinished row, from `row_start_line_`.
  std::size_t row_start_line_ = 0;
  bool has_too_many_columns_ = false;
};

constexpr std::string_view delimiters = ",;\t";

std::string_view remove_byte_order_mark(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
}

std::string normalize_column_name(std::string_view cell) {
  std::string name = to_lower_case(cell);
  std::ranges::replace(name, ' ', '_');
  return name;
}

struct Header {
  char delimiter = ',';
  CsvRow row{.line = 1};
  std::vector<std::string_view> missing_columns;
};

Header find_header(std::string_view text, const std::string& file_name,
                   const std::vector<std::string_view>& columns) {
  Header best{.missing_columns = columns};
  for (const char delimiter : delimiters) {
    for (CsvRow& row : RowSplitter(file_name, delimiter).split_rows(text, max_header_row_count)) {
      std::vector<std::string_view> missing_columns = columns;
      for (std::string& cell : row.cells) {
        cell = normalize_column_name(cell);
        std::erase(missing_columns, cell);
      }
      if (missing_columns.size() < best.missing_columns.size()) {
        best = {delimiter, std::move(row), std::move(missing_columns)};
      }
    }
  }
  if (!best.missing_columns.empty()) {
    throw InputError("{} line {}: the header lacks {}", file_name, best.row.line,
                     fmt::join(best.missing_columns, ", "));
  }
  return best;
}

}  // namespace

bool CsvRow::has_value(std::string_view column) const {
  const std::size_t index = layout->column_indexes.at(std::string(column));
  return index < cells.size() && !cells[index].empty();
}

const std::string& CsvRow::get_text(std::string_view column) const {
  if (!has_value(column)) {
    throw_error(fmt::format("{} is empty", column));
  }
  const std::size_t index = layout->column_indexes.at(std::string(column));
  const auto is_control = [](unsigned char character) { return character < ' '; };
  if (cells[index].size() > max_text_size || std::ranges::any_of(cells[index], is_control)) {
    throw_error(fmt::format("{} must be one line of at most {} bytes", column, max_text_size));
  }
  return cells[index];
}

double CsvRow::get_number(std::string_view column, NumberRange range) const {
  const std::string& text = get_text(column);
  const std::optional<double> value = layout->notation.parse_number(text);
  if (!value && layout->notation.is_ambiguous(text)) {
    throw_error(fmt::format(
        "{} \"{}\" is ambiguous; remove the thousands separator, or append a 0 to the decimals",
        column, text));
  }
  if (!value) {
    throw_error(fmt::format("{} must be a number, got \"{}\"", column, text));
  }
  if (!range.contains(*value)) {
    throw_error(fmt::format("{} must be from {} to {}, got {}", column, range.minimum,
                            range.maximum, text));
  }
  return *value;
}

std::optional<double> CsvRow::find_number(std::string_view column, NumberRange range) const {
  return has_value(column) ? std::optional(get_number(column, range)) : std::nullopt;
}

int CsvRow::get_integer(std::string_view column, NumberRange range) const {
  const double value = get_number(column, range);
  if (value != std::floor(value)) {
    throw_error(fmt::format("{} must be an integer, got {}", column, get_text(column)));
  }
  return static_cast<int>(value);
}

bool CsvRow::get_boolean(std::string_view column) const {
  const std::string text = to_lower_case(get_text(column));
  const bool is_true = text == "true" || text == "yes" || text == "y" || text == "1";
  if (!is_true && text != "false" && text != "no" && text != "n" && text != "0") {
    throw_error(fmt::format("{} must be true or false, got \"{}\"", column, get_text(column)));
  }
  return is_true;
}

void CsvRow::throw_error(std::string_view cause) const {
  throw InputError("{} line {}: {}", layout->file_name, line, cause);
}

std::vector<std::string> find_csv_header(
    std::string_view text, const std::string& file_name,
    const std::function<bool(const std::vector<std::string>&)>& is_header) {
  text = remove_byte_order_mark(text);
  for (const char delimiter : delimiters) {
    for (CsvRow& row : RowSplitter(file_name, delimiter).split_rows(text, max_header_row_count)) {
      std::ranges::transform(row.cells, row.cells.begin(), normalize_column_name);
      if (is_header(row.cells)) {
        return std::move(row.cells);
      }
    }
  }
  return {};
}

std::vector<CsvRow> parse_csv(std::string_view text, const std::string& file_name,
                              const std::vector<std::string_view>& columns,
                              const std::vector<std::string_view>& optional_columns) {
  text = remove_byte_order_mark(text);
  const Header header = find_header(text, file_name, columns);
  const std::vector<std::string>& names = header.row.cells;
  const auto layout = std::make_shared<CsvLayout>(
      CsvLayout{file_name, {}, DecimalNotation(header.delimiter == ',')});
  std::vector<std::string_view> known_columns = columns;
  known_columns.insert(known_columns.end(), optional_columns.begin(), optional_columns.end());
  for (const std::string_view column : known_columns) {
    if (std::ranges::count(names, column) > 1) {
      throw InputError("{} line {}: column {} appears twice", file_name, header.row.line, column);
    }
    layout->column_indexes.emplace(column, std::ranges::find(names, column) - names.begin());
  }

  std::vector<CsvRow> rows =
      RowSplitter(file_name, header.delimiter).split_rows(text, max_row_count + 1);
  if (rows.size() > max_row_count) {
    throw InputError("{}: the file exceeds the limit of {} rows", file_name, max_row_count);
  }
  std::erase_if(rows, [&](const CsvRow& row) { return row.line <= header.row.line; });
  for (CsvRow& row : rows) {
    row.layout = layout;
    if (row.cells.size() > names.size()) {
      row.throw_error(fmt::format("the row has {} cells but the header has {}", row.cells.size(),
                                  names.size()));
    }
    for (const auto& [column, index] : layout->column_indexes) {
      if (index < row.cells.size()) {
        layout->notation.observe_cell(row.cells[index]);
      }
    }
  }
  return rows;
}

}  // namespace zomara
