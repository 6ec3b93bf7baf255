#include "common/input/feeder_row.hpp"

#include "common/input/grid_files.hpp"

namespace zomara {

std::vector<std::string_view> list_feeder_columns() {
  return {"feeder", "substation",       "peak_mw",  "customers",
          "tariff", "continuity_price", "sheddable"};
}

Feeder parse_feeder_row(const CsvRow& row) {
  const bool is_retired = row.has_value("retired") && row.get_boolean("retired");
  return {
      .name = row.get_text("feeder"),
      .original_name = row.get_text("feeder"),
      .peak_mw = row.get_number("peak_mw", {-max_feeder_mw, max_feeder_mw}),
      .customer_count = row.get_integer("customers", {0, 1e6}),
      .tariff = to_lower_case(row.get_text("tariff")),
      .continuity_price = row.get_number("continuity_price", {0, 1e9}),
      .is_sheddable = row.get_boolean("sheddable") && !is_retired,
      .is_retired = is_retired,
  };
}

}  // namespace zomara
