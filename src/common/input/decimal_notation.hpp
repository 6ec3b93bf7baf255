#pragma once

#include <optional>
#include <string_view>

namespace zomara {

/// Decides from all the cells of one file whether "1,234" and "1.234" have a decimal mark or a
/// thousands separator.
class DecimalNotation {
 public:
  /// With `is_period_default`, "1.234" has a decimal mark unless other cells contradict that.
  explicit DecimalNotation(bool is_period_default = true) : is_period_default_(is_period_default) {}

  void observe_cell(std::string_view text);

  /// True if `text` has two values and the observed cells do not select one.
  bool is_ambiguous(std::string_view text) const;

  /// Empty if `text` is not a number or is ambiguous.
  std::optional<double> parse_number(std::string_view text) const;

 private:
  bool is_period_default_;
  bool has_decimal_period_ = false;
  bool has_decimal_comma_ = false;
};

}  // namespace zomara
