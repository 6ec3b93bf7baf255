#include "ops/cli/text_table.hpp"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "common/core/control_characters.hpp"
#include "common/core/time_format.hpp"

namespace zomara::cli {
namespace {

constexpr std::size_t max_listed_count = 24;

bool is_time_key(const std::string& key) {
  static const std::set<std::string> time_keys = {
      "activation_s", "checked_s",         "cleared_s", "closed_s", "committed_s", "created_s",
      "decided_s",    "inhibited_until_s", "onset_s",   "opened_s", "raised_s",    "start_s",
      "time_s"};
  return time_keys.contains(key);
}

std::string format_heading(const std::string& key) {
  if (is_time_key(key)) {
    return key.substr(0, key.rfind('_')) + "_utc";
  }
  return key.starts_with("is_") ? key.substr(3) : key;
}

std::string format_number(const std::string& key, double value) {
  if (is_time_key(key)) {
    return format_utc(GridTime(std::chrono::round<std::chrono::milliseconds>(from_seconds(value))));
  }
  if (key.ends_with("_hz")) {
    return fmt::format("{:.3f}", value);
  }
  if (key.ends_with("_mw")) {
    return fmt::format("{:.2f}", value);
  }
  return key.ends_with("_s") ? fmt::format("{:.1f}", value) : fmt::to_string(value);
}

std::string format_list(const Json& items) {
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < std::min(items.size(), max_listed_count); ++index) {
    texts.push_back(format_value("", items[index]));
  }
  if (items.size() > max_listed_count) {
    texts.push_back(fmt::format("and {} more (see --json)", items.size() - max_listed_count));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

}  // namespace

std::string format_value(const std::string& key, const Json& value) {
  if (value.empty()) {
    return "-";
  }
  if (value.is_boolean()) {
    return value ? "yes" : "no";
  }
  if (value.is_number()) {
    return format_number(key, value);
  }
  if (value.is_array()) {
    return format_list(value);
  }
  // Names and notes are users' text, which must not reach the terminal as escape sequences.
  return replace_control_characters(value.get<std::string>());
}

std::string format_table(const Json& items, const std::vector<std::string>& keys,
                         const std::string& empty_message) {
  if (items.empty()) {
    return empty_message + '\n';
  }
  std::vector<std::string> lines(items.size() + 1);
  for (const std::string& key : keys) {
    std::vector<std::string> cells = {format_heading(key)};
    std::size_t width = cells.front().size();
    bool is_numeric = false;
    for (const Json& item : items) {
      width = std::max(width, cells.emplace_back(format_value(key, item.at(key))).size());
      is_numeric = is_numeric || item.at(key).is_number();
    }
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += is_numeric ? fmt::format("{:>{}}  ", cells[index], width)
                                 : fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  std::string text;
  for (const std::string& line : lines) {
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace zomara::cli
