#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace zomara {

/// The fields of one line of a PSS/E file, or of one DYR record. Columns count from 1, as in the
/// format's manual. Every failure is an `InputError` "FILE line N: cause".
struct PsseRecord {
  std::string_view file_name;
  std::size_t line = 0;
  std::vector<std::string_view> fields;  ///< Without quotes and padding.
  bool has_slash = false;                ///< It ends a DYR record, and starts a comment.

  std::string_view get_text(std::size_t column, std::string_view default_text = "") const;

  /// An empty or omitted field has `default_value`, and is an error without one.
  double get_number(std::size_t column, std::string_view name,
                    std::optional<double> default_value = std::nullopt) const;

  /// The circuit or machine identifier in `column`, in the form that names use.
  std::string get_identifier(std::size_t column) const;

  [[noreturn]] void throw_error(std::string_view cause) const;
};

/// Reads free-format lines: commas or blanks separate fields, and two commas omit one.
class PsseLineReader {
 public:
  /// Both arguments must outlive the reader and its records.
  PsseLineReader(std::string_view text, std::string_view file_name);

  /// Returns the next line that is not a comment starting with "@!", or nothing at the end.
  std::optional<PsseRecord> read_line();

  /// Skips a line of free text.
  void skip_line() { take_line(); }

 private:
  std::optional<std::string_view> take_line();

  std::string_view text_;
  std::string_view file_name_;
  std::size_t line_ = 0;
};

/// The name of the unit with `identifier` at the bus with `bus_number`, such as G101-1.
std::string format_psse_unit_name(long bus_number, std::string_view identifier);

}  // namespace zomara
