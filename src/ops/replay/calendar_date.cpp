#include "ops/replay/calendar_date.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <regex>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

/// The indexes of the year, the month and the day.
using FieldOrder = std::array<std::size_t, 3>;

std::vector<int> parse_fields(const std::string& date) {
  constexpr std::array<std::string_view, 12> month_names = {
      "jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"};
  static const std::regex compact_pattern(R"(^(\d{4})(\d\d)(\d\d)$)");
  static const std::regex field_pattern(R"((\d{1,4})|[a-z]+)");
  const std::string text = std::regex_replace(to_lower_case(date), compact_pattern, "$1-$2-$3");
  std::vector<int> fields;
  for (std::sregex_iterator match(text.begin(), text.end(), field_pattern), end; match != end;
       ++match) {
    const auto* month = std::ranges::find(month_names, match->str().substr(0, 3));
    if ((*match)[1].matched) {
      fields.push_back(std::stoi(match->str()));
    } else if (month != month_names.end()) {
      fields.push_back(static_cast<int>(month - month_names.begin()) + 1);
    }
  }
  return fields;
}

std::chrono::year_month_day make_date(const std::vector<int>& fields, const FieldOrder& order) {
  return std::chrono::year(fields[order[0]]) / fields[order[1]] / fields[order[2]];
}

}  // namespace

bool may_be_consecutive_dates(const std::string& previous, const std::string& next) {
  const std::vector<int> previous_fields = parse_fields(previous);
  const std::vector<int> next_fields = parse_fields(next);
  if (previous_fields.size() != 3 || next_fields.size() != 3) {
    return true;
  }
  constexpr std::array<FieldOrder, 3> orders = {{{0, 1, 2}, {2, 1, 0}, {2, 0, 1}}};
  return std::ranges::any_of(orders, [&](const FieldOrder& order) {
    const auto date = make_date(previous_fields, order);
    return date.ok() &&
           make_date(next_fields, order) == std::chrono::sys_days(date) + std::chrono::days(1);
  });
}

}  // namespace zomara
