#include "ops/import/psse_record.hpp"

#include <algorithm>
#include <cctype>
#include <cmath>

#include <boost/algorithm/string.hpp>

#include "common/core/error.hpp"
#include "common/input/decimal_notation.hpp"

namespace zomara {
namespace {

constexpr std::string_view blanks = " \t\r\x1a";
constexpr double max_magnitude = 1e12;

std::string_view trim_blanks(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(blanks)));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

void split_fields(std::string_view text, PsseRecord& record) {
  bool has_field = false;  // Since the last comma.
  while (!(text = trim_blanks(text)).empty() && text[0] != '/') {
    std::size_t size = 1;
    if (text[0] == ',') {
      if (!has_field) {
        record.fields.emplace_back();
      }
    } else if (text[0] == '\'' || text[0] == '"') {
      // A doubled quotation mark is part of the string, and the field keeps both.
      size = text.find(text[0], 1) + 1;
      while (size != 0 && text.substr(size).starts_with(text[0])) {
        size = text.find(text[0], size + 1) + 1;
      }
      if (size == 0) {
        record.throw_error("a quotation mark is not closed");
      }
      record.fields.push_back(trim_blanks(text.substr(1, size - 2)));
    } else {
      size = record.fields.emplace_back(text.substr(0, text.find_first_of(" \t\r,/'\""))).size();
    }
    has_field = text[0] != ',';
    text.remove_prefix(size);
  }
  record.has_slash = !text.empty();
}

}  // namespace

std::string_view PsseRecord::get_text(std::size_t column, std::string_view default_text) const {
  return column > fields.size() || fields[column - 1].empty() ? default_text : fields[column - 1];
}

double PsseRecord::get_number(std::size_t column, std::string_view name,
                              std::optional<double> default_value) const {
  const std::string_view text = get_text(column);
  // Fortran writes the exponent of a double as D.
  const std::optional<double> value =
      text.empty()
          ? default_value
          : DecimalNotation().parse_number(boost::ireplace_first_copy(std::string(text), "d", "e"));
  if (!value) {
    throw_error(fmt::format("{} (field {}) must be a number, got \"{:.40}\"", name, column, text));
  }
  return std::clamp(*value, -max_magnitude, max_magnitude);
}

std::string PsseRecord::get_identifier(std::size_t column) const {
  std::string identifier;
  for (const unsigned char character : get_text(column, "1")) {
    identifier += std::isalnum(character) != 0
                      ? std::string(1, static_cast<char>(std::toupper(character)))
                      : fmt::format("_{:02X}", character);
  }
  return identifier;
}

void PsseRecord::throw_error(std::string_view cause) const {
  throw InputError("{} line {}: {}", file_name, line, cause);
}

PsseLineReader::PsseLineReader(std::string_view text, std::string_view file_name)
    : text_(text.substr(text.starts_with("\xEF\xBB\xBF") ? 3 : 0)), file_name_(file_name) {
  if (text.find('\0') != std::string_view::npos) {
    throw InputError("{}: the file is binary or UTF-16; save it as ANSI or UTF-8 text", file_name);
  }
}

std::optional<std::string_view> PsseLineReader::take_line() {
  while (!text_.empty()) {
    const std::string_view line = text_.substr(0, text_.find_first_of("\r\n"));
    text_.remove_prefix(line.size());
    text_.remove_prefix(text_.starts_with("\r\n") ? 2 : std::min<std::size_t>(text_.size(), 1));
    ++line_;
    if (!trim_blanks(line).starts_with("@!")) {
      return line;
    }
  }
  return std::nullopt;
}

std::optional<PsseRecord> PsseLineReader::read_line() {
  const std::optional<std::string_view> line = take_line();
  if (!line) {
    return std::nullopt;
  }
  PsseRecord record{file_name_, line_};
  split_fields(*line, record);
  return record;
}

std::string format_psse_unit_name(long bus_number, std::string_view identifier) {
  return fmt::format("G{}-{}", bus_number, identifier);
}

}  // namespace zomara
