#include "ops/cli/text_table.hpp"

#include <algorithm>
#include <set>

#include <fmt/args.h>
#include <fmt/format.h>

#include "common/core/control_characters.hpp"

namespace zomara::cli {
namespace {

constexpr std::size_t max_listed_count = 24;

bool is_time_key(const std::string& key) {
  static const std::set<std::string> time_keys = {
      "activation_s", "checked_s", "cleared_s",   "closed_s",
      "committed_s",  "created_s", "decided_s",   "inhibited_until_s",
      "onset_s",      "opened_s",  "raised_s",    "start_s",
      "time_s",       "end_s",     "off_since_s", "since_s",
      "until_s"};
  return time_keys.contains(key);
}

std::string format_heading(const std::string& key) {
  if (is_time_key(key)) {
    return key.substr(0, key.rfind('_')) + (get_display_zone().is_utc() ? "_utc" : "_local");
  }
  return key.starts_with("is_") ? key.substr(3) : key;
}

std::string format_number(const std::string& key, double value) {
  if (is_time_key(key)) {
    return get_display_zone().format_time(
        GridTime(std::chrono::round<std::chrono::milliseconds>(from_seconds(value))));
  }
  if (key.ends_with("_hz")) {
    return fmt::format("{:.3f}", value);
  }
  if (key.ends_with("_mwh") || key == "saidi_minutes" || key == "saifi") {
    return fmt::format("{:.4f}", value);
  }
  if (key.ends_with("_mw") || key == "compensation" || key == "customer_minutes") {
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

TimeZone& get_display_zone() {
  static TimeZone zone = TimeZone::load_system_zone();
  return zone;
}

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

std::string format_fields(std::string_view pattern, const Json& object) {
  fmt::dynamic_format_arg_store<fmt::format_context> arguments;
  for (const auto& [key, value] : object.items()) {
    if (!value.is_object() && pattern.find('{' + key + '}') != std::string_view::npos) {
      arguments.push_back(fmt::arg(key.c_str(), format_value(key, value)));
    }
  }
  return fmt::vformat(pattern, arguments);
}

std::string format_page(const Json& page, const std::vector<std::string>& keys,
                        const std::string& empty_message) {
  std::string text = format_table(page.at("items"), keys, empty_message);
  const std::size_t count = page.at("items").size();
  if (const std::size_t total_count = page.value("total_count", count); count < total_count) {
    text += fmt::format("{} of {} rows; --limit 0 shows all.\n", count, total_count);
  }
  return text;
}

}  // namespace zomara::cli
