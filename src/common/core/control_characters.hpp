#pragma once

#include <cctype>
#include <string>

namespace zomara {

/// Replaces each C0 and C1 control character of the UTF-8 `text`, and DEL, with a question mark.
inline std::string replace_control_characters(const std::string& text) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (result.ends_with('\xC2') && byte < 0xA0) {
      result.back() = '?';
    } else {
      result.push_back(std::iscntrl(byte) != 0 ? '?' : character);
    }
  }
  return result;
}

}  // namespace zomara
