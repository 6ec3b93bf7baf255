#include "coordinator/api/target.hpp"

#include <algorithm>
#include <charconv>

#include "common/core/error.hpp"

namespace zomara {
namespace {

/// Removes the text up to and including the first `separator`, and returns it without that.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

/// `plus` is what '+' stands for: a space in a query, and itself in a path.
std::string decode_percent(std::string_view text, char plus) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? plus : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    unsigned char value = 0;
    if (digits.size() != 2 ||
        std::from_chars(digits.begin(), digits.end(), value, 16).ptr != digits.end()) {
      throw InputError("the URL has an invalid escape \"%{}\"", digits);
    }
    decoded += static_cast<char>(value);
    index += 2;
  }
  return decoded;
}

}  // namespace

RequestTarget parse_target(std::string_view target) {
  RequestTarget parsed;
  for (std::string_view path = take_until(target, '?'); !path.empty();) {
    parsed.segments.push_back(decode_percent(take_until(path, '/'), '+'));
  }
  while (!target.empty()) {
    std::string_view value = take_until(target, '&');
    const std::string name = decode_percent(take_until(value, '='), ' ');
    if (!name.empty() && !parsed.query.emplace(name, decode_percent(value, ' ')).second) {
      throw InputError("query parameter \"{}\" is repeated", name);
    }
  }
  return parsed;
}

std::optional<Parameters> match_path(std::string_view pattern,
                                     const std::vector<std::string>& segments) {
  Parameters parameters;
  for (const std::string& segment : segments) {
    if (pattern.empty()) {
      return std::nullopt;
    }
    const std::string_view expected = take_until(pattern, '/');
    if (expected.starts_with('{') && !segment.empty()) {
      parameters.emplace(expected.substr(1, expected.size() - 2), segment);
    } else if (expected != segment) {
      return std::nullopt;
    }
  }
  return pattern.empty() ? std::optional(std::move(parameters)) : std::nullopt;
}

}  // namespace zomara
