#pragma once

#include <string>
#include <vector>

// The parts that printable reports share. Each function escapes the text that is not HTML.

namespace zomara::html {

using Cells = std::vector<std::string>;

inline constexpr std::string_view primary_colour = "#14508c";
inline constexpr std::string_view secondary_colour = "#7d8790";
inline constexpr std::string_view limit_colour = "#b3261e";

std::string escape_html(const std::string& text);
std::string format_row(const Cells& cells, std::string_view tag = "td", bool is_broken = false);
std::string format_table(const Cells& headings, const std::string& rows_html);
std::string format_document(const std::string& title, const std::string& subtitle,
                            const std::string& body_html);

}  // namespace zomara::html
