#include "coordinator/reports/html.hpp"

#include <fmt/format.h>
#include <boost/property_tree/detail/xml_parser_utils.hpp>

namespace zomara {

std::string_view get_report_style();

namespace html {

std::string escape_html(const std::string& text) {
  return boost::property_tree::xml_parser::encode_char_entities(text);
}

std::string format_row(const Cells& cells, std::string_view tag, bool is_broken) {
  std::string html = is_broken ? R"(<tr class="broken">)" : "<tr>";
  for (const std::string& cell : cells) {
    html += fmt::format("<{0}>{1}</{0}>", tag, escape_html(cell));
  }
  return html + "</tr>\n";
}

std::string format_table(const Cells& headings, const std::string& rows_html) {
  return rows_html.empty()
             ? "<p>None.</p>"
             : fmt::format("<table>{}{}</table>", format_row(headings, "th"), rows_html);
}

std::string format_document(const std::string& title, const std::string& subtitle,
                            const std::string& body_html) {
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>{0}</title>\n"
      "<style>{1}</style>\n<h1>{0}</h1>\n<p>{2}</p>\n{3}</html>\n",
      escape_html(title), get_report_style(), escape_html(subtitle), body_html);
}

}  // namespace html
}  // namespace zomara
