// Takes a utility's own feeders in place of synthetic ones.

#include <cmath>
#include <set>

#include "common/core/error.hpp"
#include "common/input/csv_cell.hpp"
#include "common/input/feeder_row.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/import/grid_tables.hpp"

namespace zomara {
namespace {

/// A smaller difference between a bus's feeders and its load in the case is rounding.
constexpr double load_tolerance = 0.01;

/// Finds a bus by its number, its imported name or the case's own name.
class BusFinder {
 public:
  explicit BusFinder(const PowerFlowCase& source) : source_(source) {
    for (std::size_t index = 0; index < source.buses.size(); ++index) {
      const CaseBus& bus = source.buses[index];
      for (const std::string& name : {std::to_string(bus.number), bus.get_name(), bus.label}) {
        indexes_[to_lower_case(name)].insert(index);
      }
    }
  }

  std::size_t get_bus(const CsvRow& row) const {
    const std::string& name = row.get_text("substation");
    const auto match = indexes_.find(to_lower_case(name));
    if (match == indexes_.end()) {
      row.throw_error(fmt::format("substation \"{}\" is not a bus of the main island of {}", name,
                                  source_.file_name));
    }
    const std::set<std::size_t>& buses = match->second;
    if (buses.size() > 1) {
      row.throw_error(fmt::format("substation \"{}\" could be {} or {}; write one of those", name,
                                  source_.buses[*buses.begin()].get_name(),
                                  source_.buses[*buses.rbegin()].get_name()));
    }
    return *buses.begin();
  }

 private:
  const PowerFlowCase& source_;
  std::map<std::string, std::set<std::size_t>> indexes_;
};

/// Load that the list omits must stay in the power flow, and no relay can shed it.
std::string format_unlisted_load(const CaseBus& bus, double listed_mw, ImportNotes& notes) {
  const double unlisted_mw = bus.load_mw - listed_mw;
  if (std::abs(unlisted_mw) <= load_tolerance * std::abs(bus.load_mw)) {
    return "";
  }
  if (unlisted_mw < 0 && listed_mw != 0) {
    notes.add_note("Listed feeders exceed the case's load; all loads scale to the generation",
                   fmt::format("{} {:.1f} for {:.1f} MW", bus.get_name(), listed_mw, bus.load_mw));
    return "";
  }
  notes.add_note("Load that the feeder list omits is a feeder that is not sheddable",
                 fmt::format("{} {:.1f} MW", bus.get_name(), unlisted_mw));
  std::string text;
  const double count = std::min<double>(std::ceil(std::abs(unlisted_mw) / max_feeder_mw),
                                        max_feeders_per_substation);
  for (int number = 1; number <= count; ++number) {
    text += fmt::format("{0}-unlisted-{1},{0},{2:.4f},0,unlisted,0,false,false\n", bus.get_name(),
                        number, unlisted_mw / count);
  }
  return text;
}

}  // namespace

std::string format_listed_feeders(const PowerFlowCase& source, const std::filesystem::path& path,
                                  ImportNotes& notes) {
  const BusFinder buses(source);
  std::set<std::string> names;
  std::vector<double> listed_mw(source.buses.size());
  std::string text =
      "feeder,substation,peak_mw,customers,tariff,continuity_price,sheddable,retired\n";
  for (const CsvRow& row :
       parse_csv(read_file(path), path.string(), list_feeder_columns(), {"retired"})) {
    const Feeder feeder = parse_feeder_row(row);
    if (!names.insert(to_lower_case(feeder.name)).second) {
      row.throw_error(fmt::format("feeder \"{}\" appears twice", feeder.name));
    }
    const std::size_t bus = buses.get_bus(row);
    listed_mw[bus] += feeder.peak_mw;
    text += fmt::format("{},{},{:.6f},{},{},{},{},{}\n", quote_csv_cell(feeder.name),
                        source.buses[bus].get_name(), feeder.peak_mw, feeder.customer_count,
                        quote_csv_cell(feeder.tariff), feeder.continuity_price, feeder.is_sheddable,
                        feeder.is_retired);
  }
  if (names.empty()) {
    throw InputError("{}: there is no row below the header", path.string());
  }
  for (std::size_t bus = 0; bus < source.buses.size(); ++bus) {
    text += format_unlisted_load(source.buses[bus], listed_mw[bus], notes);
  }
  return text;
}

}  // namespace zomara
