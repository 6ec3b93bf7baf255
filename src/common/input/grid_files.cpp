#include "common/input/grid_files.hpp"

#include <algorithm>
#include <array>
#include <unordered_map>

#include <boost/pending/disjoint_sets.hpp>

#include "common/core/error.hpp"
#include "common/input/csv_table.hpp"
#include "common/input/feeder_row.hpp"
#include "common/input/files.hpp"
#include "common/input/fleet.hpp"
#include "common/input/unit_row.hpp"

namespace zomara {

std::string_view get_built_in_dispatch();
std::string_view get_built_in_feeders();
std::string_view get_built_in_lines();
std::string_view get_built_in_substations();
std::string_view get_built_in_units();

namespace {

/// A grid's lowest load is rarely under this share of its peak.
constexpr double min_load_share = 1.0 / 3;

struct GridFile {
  std::string_view name;
  std::string_view (*get_built_in_text)();

  std::string read_text(const std::filesystem::path& directory) const {
    return directory.empty() ? std::string(get_built_in_text()) : read_file(directory / name);
  }
};

constexpr GridFile dispatch_file{"dispatch.csv", get_built_in_dispatch};
constexpr GridFile feeders_file{"feeders.csv", get_built_in_feeders};
constexpr GridFile lines_file{"lines.csv", get_built_in_lines};
constexpr GridFile substations_file{"substations.csv", get_built_in_substations};
constexpr GridFile units_file{"units.csv", get_built_in_units};
constexpr std::array grid_files = {dispatch_file, feeders_file, lines_file, substations_file,
                                   units_file};

constexpr std::size_t max_dispatch_count = 10'000;

/// The names that one column defines, without regard to letter case.
class NameIndex {
 public:
  NameIndex(std::string_view column, std::size_t max_count)
      : column_(column), max_count_(max_count) {}

  bool contains_name(const CsvRow& row) const {
    return indexes_.contains(to_lower_case(row.get_text(column_)));
  }

  const std::string& define_name(const CsvRow& row) {
    const std::string& name = row.get_text(column_);
    if (!indexes_.emplace(to_lower_case(name), indexes_.size()).second) {
      row.throw_error(fmt::format("{} \"{}\" appears twice", column_, name));
    }
    if (indexes_.size() > max_count_) {
      row.throw_error(fmt::format("the {} count exceeds the limit of {}", column_, max_count_));
    }
    return name;
  }

  template <typename Id>
  Id resolve_name(const CsvRow& row, std::string_view column) const {
    const auto match = indexes_.find(to_lower_case(row.get_text(column)));
    if (match == indexes_.end()) {
      row.throw_error(fmt::format("unknown {} \"{}\"", column, row.get_text(column)));
    }
    return static_cast<Id>(match->second);
  }

 private:
  std::string_view column_;
  std::size_t max_count_;
  std::unordered_map<std::string, std::size_t> indexes_;
};

class GridReader {
 public:
  explicit GridReader(const std::filesystem::path& directory) : directory_(directory) {}

  Grid read_grid() && {
    const std::vector<CsvRow> bus_rows =
        read_rows(substations_file, {"substation", "x_km", "y_km"},
                  {"motor_share", "power_factor", "capacitor_share", "load_voltage_exponent"});
    for (const CsvRow& row : bus_rows) {
      grid_.buses.push_back(
          {buses_.define_name(row), row.get_number("x_km", {-1e5, 1e5}),
           row.get_number("y_km", {-1e5, 1e5}), row.find_number("motor_share", {0, 0.9}),
           row.find_number("power_factor", {0.5, 1}), row.find_number("capacitor_share", {0, 2}),
           row.find_number("load_voltage_exponent", {0, 3})});
    }
    read_lines(bus_rows);
    read_units();
    read_feeders();
    read_dispatches();
    return std::move(grid_);
  }

 private:
  std::vector<CsvRow> read_rows(const GridFile& file, const std::vector<std::string_view>& columns,
                                const std::vector<std::string_view>& optional_columns = {},
                                bool may_be_empty = false) const {
    const std::string file_name = (directory_ / file.name).string();
    std::vector<CsvRow> rows =
        parse_csv(file.read_text(directory_), file_name, columns, optional_columns);
    if (rows.empty() && !may_be_empty) {
      throw InputError("{}: there is no row below the header", file_name);
    }
    return rows;
  }

  void read_lines(const std::vector<CsvRow>& bus_rows) {
    NameIndex names("line", max_line_count);
    boost::disjoint_sets_with_storage<> islands(grid_.buses.size());
    for (const CsvRow& row :
         read_rows(lines_file, {"line", "from_substation", "to_substation", "reactance_pu"},
                   {"resistance_pu", "charging_pu"}, true)) {
      const Line line{names.define_name(row),
                      buses_.resolve_name<BusId>(row, "from_substation"),
                      buses_.resolve_name<BusId>(row, "to_substation"),
                      row.get_number("reactance_pu", {1e-5, 100}),
                      row.find_number("resistance_pu", {0, 100}),
                      row.find_number("charging_pu", {0, 100})};
      if (line.from_bus == line.to_bus) {
        row.throw_error("from_substation and to_substation must differ");
      }
      islands.union_set<std::size_t>(to_index(line.from_bus), to_index(line.to_bus));
      grid_.lines.push_back(line);
    }
    for (std::size_t bus = 1; bus < grid_.buses.size(); ++bus) {
      if (islands.find_set(bus) != islands.find_set(std::size_t{0})) {
        bus_rows[bus].throw_error(fmt::format("lines.csv does not connect \"{}\" to \"{}\"",
                                              grid_.buses[bus].name, grid_.buses[0].name));
      }
    }
  }

  void read_units() {
    for (const CsvRow& row :
         read_rows(units_file, {"unit", "substation", "type", "max_mw", "rating_mva"},
                   list_optional_unit_columns())) {
      Unit& unit = grid_.units.emplace_back(parse_unit_row(row));
      unit.name = units_.define_name(row);
      unit.bus = buses_.resolve_name<BusId>(row, "substation");
    }
  }

  void read_feeders() {
    NameIndex names("feeder", max_feeder_count);
    std::vector<std::size_t> feeder_counts(grid_.buses.size());
    double total_mw = 0;
    for (const CsvRow& row : read_rows(feeders_file, list_feeder_columns(), {"retired"})) {
      names.define_name(row);
      Feeder& feeder = grid_.feeders.emplace_back(parse_feeder_row(row));
      feeder.bus = buses_.resolve_name<BusId>(row, "substation");
      total_mw += feeder.peak_mw;
      if (++feeder_counts[to_index(feeder.bus)] > max_feeders_per_substation) {
        row.throw_error(fmt::format("substation \"{}\" exceeds the limit of {} feeders",
                                    grid_[feeder.bus].name, max_feeders_per_substation));
      }
    }
    if (total_mw <= 0) {
      throw InputError("{}: the sum of peak_mw must be positive, got {}",
                       (directory_ / feeders_file.name).string(), total_mw);
    }
  }

  void read_dispatches() {
    NameIndex names("dispatch", max_dispatch_count);
    std::vector<std::vector<bool>> has_row;
    std::vector<const CsvRow*> first_rows;
    const std::vector<CsvRow> rows =
        read_rows(dispatch_file, {"dispatch", "unit", "output_mw"}, {"online"});
    for (const CsvRow& row : rows) {
      if (!names.contains_name(row)) {
        grid_.dispatches.push_back(
            {to_lower_case(names.define_name(row)), std::vector<double>(grid_.units.size())});
        has_row.emplace_back(grid_.units.size());
        first_rows.push_back(&row);
      }
      const auto dispatch = names.resolve_name<std::size_t>(row, "dispatch");
      const auto unit = units_.resolve_name<std::size_t>(row, "unit");
      if (has_row[dispatch][unit]) {
        row.throw_error(fmt::format("unit \"{}\" appears twice in dispatch \"{}\"",
                                    row.get_text("unit"), row.get_text("dispatch")));
      }
      has_row[dispatch][unit] = true;
      read_output(row, to_id<UnitId>(unit), grid_.dispatches[dispatch]);
    }
    check_dispatch_names(first_rows, has_row);
  }

  /// A misspelled name takes one row out of a dispatch, and makes it a dispatch of its own.
  void check_dispatch_names(const std::vector<const CsvRow*>& first_rows,
                            const std::vector<std::vector<bool>>& has_row) const {
    double peak_mw = 0;
    for (const Feeder& feeder : grid_.feeders) {
      peak_mw += feeder.peak_mw;
    }
    std::vector<std::size_t> single_row_dispatches;
    std::vector<bool> is_omitted(grid_.units.size());
    for (std::size_t dispatch = 0; dispatch < has_row.size(); ++dispatch) {
      if (std::ranges::count(has_row[dispatch], true) == 1) {
        single_row_dispatches.push_back(dispatch);
        continue;
      }
      for (std::size_t unit = 0; unit < is_omitted.size(); ++unit) {
        is_omitted[unit] = is_omitted[unit] || !has_row[dispatch][unit];
      }
    }
    for (const std::size_t dispatch : single_row_dispatches) {
      const CsvRow& row = *first_rows[dispatch];
      const auto unit = units_.resolve_name<std::size_t>(row, "unit");
      const double output_mw = grid_.dispatches[dispatch].output_mw[unit];
      if (is_omitted[unit] && output_mw < min_load_share * peak_mw) {
        row.throw_error(fmt::format(
            "dispatch \"{}\" has only this row, with {} MW for a peak load of {:.0f} MW; correct "
            "its name, or confirm it with a second row whose output_mw is 0",
            row.get_text("dispatch"), output_mw, peak_mw));
      }
    }
  }

  void read_output(const CsvRow& row, UnitId id, Dispatch& dispatch) const {
    const Unit& unit = grid_[id];
    const bool is_condenser = unit.kind == UnitKind::condenser;
    const double output_mw =
        is_condenser ? 0 : row.get_number("output_mw", {unit.get_min_mw(), unit.max_mw});
    const bool is_online =
        row.has_value("online") ? row.get_boolean("online") : output_mw != 0 || is_condenser;
    if (!is_online && output_mw != 0) {
      row.throw_error(fmt::format("output_mw must be 0 if online is false, got {}", output_mw));
    }
    dispatch.output_mw[to_index(id)] = output_mw;
    if (is_online && output_mw == 0) {
      dispatch.idle_units.push_back(id);
    }
  }

  const std::filesystem::path& directory_;
  Grid grid_;
  NameIndex buses_{"substation", max_bus_count};
  NameIndex units_{"unit", max_unit_count};
};

}  // namespace

Grid load_grid(const std::filesystem::path& directory, std::size_t relay_count) {
  Grid grid = GridReader(directory).read_grid();
  const bool is_split = relay_count != 0 && relay_count != grid.feeders.size();
  if (is_split) {
    split_feeders(grid, relay_count);
  }
  group_substations(grid, is_split);
  return grid;
}

void copy_grid_files(const std::filesystem::path& directory,
                     const std::filesystem::path& output_directory) {
  std::filesystem::create_directories(output_directory);
  for (const GridFile& file : grid_files) {
    write_file(output_directory / file.name, file.read_text(directory));
  }
}

bool have_equal_grid_files(const std::filesystem::path& left, const std::filesystem::path& right) {
  return std::ranges::all_of(grid_files, [&](const GridFile& file) {
    return file.read_text(left) == file.read_text(right);
  });
}

}  // namespace zomara
