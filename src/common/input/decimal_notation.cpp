#include "common/input/decimal_notation.hpp"

#include <charconv>
#include <cmath>
#include <string>

namespace zomara {
namespace {

bool has_valid_grouping(std::string_view digits, char separator) {
  if (digits.empty() || digits.starts_with('0') || digits.starts_with(separator)) {
    return false;
  }
  for (std::size_t index = 0; index < digits.size(); ++index) {
    if ((digits[index] == separator) != ((digits.size() - index) % 4 == 0)) {
      return false;
    }
  }
  return digits.find_first_of("eE") == std::string_view::npos;
}

std::optional<double> parse_with_decimal_mark(std::string_view text, char decimal_mark) {
  const char separator = decimal_mark == '.' ? ',' : '.';
  const double sign = text.starts_with('-') ? -1 : 1;
  if (text.starts_with('-') || text.starts_with('+')) {
    text.remove_prefix(1);
  }
  const std::size_t mark_index = text.find(decimal_mark);
  const std::size_t separator_index = text.rfind(separator);
  if (separator_index != std::string_view::npos &&
      (separator_index > mark_index ||
       !has_valid_grouping(text.substr(0, mark_index), separator))) {
    return std::nullopt;
  }
  std::string digits;
  for (const char character : text) {
    if (character != separator) {
      digits += character == decimal_mark ? '.' : character;
    }
  }
  double value = 0;
  const char* end = digits.data() + digits.size();
  const auto result = std::from_chars(digits.data(), end, value);
  if (result.ec != std::errc() || result.ptr != end || !std::isfinite(value) || value < 0) {
    return std::nullopt;
  }
  return sign * value;
}

}  // namespace

void DecimalNotation::observe_cell(std::string_view text) {
  const bool fits_period = parse_with_decimal_mark(text, '.').has_value();
  const bool fits_comma = parse_with_decimal_mark(text, ',').has_value();
  has_decimal_period_ |= fits_period && !fits_comma;
  has_decimal_comma_ |= fits_comma && !fits_period;
}

bool DecimalNotation::is_ambiguous(std::string_view text) const {
  return !parse_number(text) && parse_with_decimal_mark(text, '.');
}

std::optional<double> DecimalNotation::parse_number(std::string_view text) const {
  const std::optional<double> period_value = parse_with_decimal_mark(text, '.');
  const std::optional<double> comma_value = parse_with_decimal_mark(text, ',');
  if (!period_value || !comma_value || period_value == comma_value) {
    return period_value ? period_value : comma_value;
  }
  if (has_decimal_period_ != has_decimal_comma_) {
    return has_decimal_period_ ? period_value : comma_value;
  }
  const bool has_comma = has_decimal_comma_ || text.find(',') != std::string_view::npos;
  return is_period_default_ && !has_comma ? period_value : std::nullopt;
}

}  // namespace zomara
