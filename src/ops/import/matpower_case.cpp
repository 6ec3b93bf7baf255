#include "ops/import/matpower_case.hpp"

#include <cmath>
#include <map>

#include <boost/algorithm/string.hpp>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/decimal_notation.hpp"

namespace zomara {
namespace {

constexpr double max_magnitude = 1e9;

struct MatrixRow {
  std::string_view file_name;
  std::size_t line = 0;
  std::vector<std::string_view> cells;

  /// `column` counts from 1, as in MATPOWER's manual. An infinite limit is `max_magnitude`.
  double get_number(std::size_t column, std::string_view name) const {
    if (column > cells.size()) {
      throw_error(
          fmt::format("the row has {} columns, and {} is column {}", cells.size(), name, column));
    }
    const std::string text = to_lower_case(cells[column - 1]);
    if (text == "inf" || text == "-inf") {
      return text == "inf" ? max_magnitude : -max_magnitude;
    }
    const std::optional<double> value = DecimalNotation().parse_number(text);
    if (!value) {
      throw_error(fmt::format("{} must be a number, got \"{:.40}\"", name, cells[column - 1]));
    }
    return std::clamp(*value, -max_magnitude, max_magnitude);
  }

  [[noreturn]] void throw_error(std::string_view cause) const {
    throw InputError("{} line {}: {}", file_name, line, cause);
  }
};

/// Splits a line into quoted strings, words and the characters `=;[]{}(`, up to its comment.
std::vector<std::string_view> split_tokens(std::string_view line) {
  std::vector<std::string_view> tokens;
  while (true) {
    line.remove_prefix(std::min(line.size(), line.find_first_not_of(" \t\r,\xEF\xBB\xBF")));
    if (line.empty() || line[0] == '%' || line[0] == '#') {
      return tokens;
    }
    const bool is_quoted = line[0] == '\'' || line[0] == '"';
    const std::size_t size =
        is_quoted ? line.find(line[0], 1) + 1 : line.find_first_of(" \t\r,%#=;[]{}(");
    line.remove_prefix(tokens.emplace_back(line.substr(0, std::max<std::size_t>(size, 1))).size());
  }
}

/// Collects the assignments `STRUCT.FIELD = VALUE`, where a scalar is a matrix of one row.
class AssignmentReader {
 public:
  AssignmentReader(std::string_view text, std::string_view file_name) : row_{file_name} {
    bool is_in_block_comment = false;
    while (!text.empty()) {
      const std::string_view line = text.substr(0, text.find('\n'));
      text.remove_prefix(std::min(text.size(), line.size() + 1));
      ++row_.line;
      const std::string trimmed_line = boost::trim_copy(std::string(line));
      is_in_block_comment = trimmed_line == "%{" || (is_in_block_comment && trimmed_line != "%}");
      if (!is_in_block_comment) {
        read_line(split_tokens(line));
      }
    }
    if (is_in_brackets_) {
      row_.throw_error("the file ends inside a matrix");
    }
  }

  const std::vector<MatrixRow>& get_optional_rows(std::string_view field) { return fields_[field]; }

  const std::vector<MatrixRow>& get_rows(std::string_view field) {
    if (fields_[field].empty()) {
      throw InputError("{}: mpc.{} is missing; expected a .m file in MATPOWER case format 2",
                       row_.file_name, field);
    }
    return fields_[field];
  }

 private:
  void read_line(const std::vector<std::string_view>& tokens) {
    for (std::size_t index = 0; index < tokens.size(); ++index) {
      const std::string_view token = tokens[index];
      if (token == "...") {
        return;
      }
      if (rows_ == nullptr) {
        if (index + 1 < tokens.size() && (index == 0 || tokens[index - 1] == ";")) {
          begin_statement(token, tokens[index + 1]);
        }
      } else if (token == ";") {
        finish_row();
      } else if (token == "[" || token == "{" || token == "]" || token == "}") {
        is_in_brackets_ = token == "[" || token == "{";
      } else if (token != "=") {
        row_.cells.push_back(token);
      }
    }
    finish_row();
  }

  void begin_statement(std::string_view target, std::string_view next_token) {
    const std::size_t dot_index = target.find('.');
    const std::string_view field = dot_index == target.npos ? "" : target.substr(dot_index + 1);
    if (next_token == "=" && !field.empty()) {
      rows_ = &(fields_[field] = {});
    } else if (field == "bus" || field == "gen" || field == "branch") {
      row_.throw_error(fmt::format(
          "a statement changes {}; evaluate the case with MATPOWER's savecase, and import that",
          target));
    }
  }

  void finish_row() {
    if (!row_.cells.empty()) {
      rows_->push_back(row_);
      row_.cells.clear();
    }
    rows_ = is_in_brackets_ ? rows_ : nullptr;
  }

  std::map<std::string_view, std::vector<MatrixRow>> fields_;
  std::vector<MatrixRow>* rows_ = nullptr;
  MatrixRow row_;
  bool is_in_brackets_ = false;
};

void read_generator_labels(const std::vector<MatrixRow>& rows, std::string CaseGenerator::*label,
                           PowerFlowCase& result) {
  std::vector<std::string> labels;
  for (const MatrixRow& row : rows) {
    std::ranges::transform(row.cells, std::back_inserter(labels), to_lower_case);
  }
  if (!labels.empty() && labels.size() != result.generators.size()) {
    rows.front().throw_error(fmt::format("the array has {} entries, and mpc.gen has {} rows",
                                         labels.size(), result.generators.size()));
  }
  for (std::size_t index = 0; index < labels.size(); ++index) {
    result.generators[index].*label = boost::trim_copy_if(labels[index], boost::is_any_of("'\" "));
  }
}

void convert_dispatchable_loads(PowerFlowCase& source, ImportNotes& notes) {
  std::erase_if(source.generators, [&](const CaseGenerator& generator) {
    const bool is_load = generator.min_mw < 0 && generator.max_mw <= 0;
    if (is_load) {
      source.buses[generator.bus].load_mw -= generator.is_in_service ? generator.output_mw : 0;
      notes.add_note("Dispatchable loads are part of their bus's load", generator.name);
    }
    return is_load;
  });
}

}  // namespace

PowerFlowCase parse_matpower_case(std::string_view text, const std::string& file_name,
                                  ImportNotes& notes) {
  AssignmentReader reader(text, file_name);
  const MatrixRow& base_row = reader.get_rows("baseMVA").front();
  PowerFlowCase result{file_name, base_row.get_number(1, "baseMVA"), std::nullopt, "PMAX"};
  if (result.base_mva <= 0 || base_row.cells.size() > 1) {
    base_row.throw_error("baseMVA must be one positive number");
  }
  std::map<long, std::size_t> bus_indexes;
  for (const MatrixRow& row : reader.get_rows("bus")) {
    const long number = std::lround(row.get_number(1, "BUS_I"));
    if (!bus_indexes.emplace(number, bus_indexes.size()).second) {
      row.throw_error(fmt::format("bus {} appears twice", number));
    }
    result.buses.push_back({number, row.get_number(2, "BUS_TYPE") == 4,
                            row.get_number(3, "PD") + row.get_number(5, "GS"),
                            row.get_number(4, "QD"), row.get_number(6, "BS"),
                            row.get_number(2, "BUS_TYPE") == 3});
  }
  const auto get_bus = [&](const MatrixRow& row, std::size_t column, std::string_view name) {
    const auto match = bus_indexes.find(std::lround(row.get_number(column, name)));
    if (match == bus_indexes.end()) {
      row.throw_error(fmt::format("{} {} is not in mpc.bus", name, row.cells[column - 1]));
    }
    return match->second;
  };
  for (const MatrixRow& row : reader.get_rows("gen")) {
    result.generators.push_back(
        {fmt::format("G{}", result.generators.size() + 1), get_bus(row, 1, "GEN_BUS"),
         row.get_number(2, "PG"),
         std::max(std::abs(row.get_number(4, "QMAX")), std::abs(row.get_number(5, "QMIN"))),
         row.get_number(7, "MBASE"), row.get_number(8, "GEN_STATUS") > 0, row.get_number(9, "PMAX"),
         row.get_number(10, "PMIN")});
  }
  const double impedance_scale = 100 / result.base_mva;
  for (const MatrixRow& row : reader.get_rows("branch")) {
    const double ratio = row.get_number(9, "TAP");
    result.branches.push_back(
        {fmt::format("L{}", result.branches.size() + 1), get_bus(row, 1, "F_BUS"),
         get_bus(row, 2, "T_BUS"), row.get_number(3, "BR_R") * impedance_scale,
         row.get_number(4, "BR_X") * impedance_scale, row.get_number(5, "BR_B") / impedance_scale,
         (ratio != 0 && ratio != 1) || row.get_number(10, "SHIFT") != 0,
         row.get_number(11, "BR_STATUS") > 0});
  }
  read_generator_labels(reader.get_optional_rows("gentype"), &CaseGenerator::type, result);
  read_generator_labels(reader.get_optional_rows("genfuel"), &CaseGenerator::fuel, result);
  if (const std::size_t row_count = reader.get_optional_rows("dcline").size(); row_count > 0) {
    notes.add_note(fmt::format("mpc.dcline is omitted, with {} rows", row_count));
  }
  convert_dispatchable_loads(result, notes);
  return result;
}

}  // namespace zomara
