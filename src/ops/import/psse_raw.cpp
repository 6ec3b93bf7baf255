#include "ops/import/psse_raw.hpp"

#include <array>
#include <cmath>
#include <complex>
#include <map>
#include <set>

#include <boost/algorithm/string/replace.hpp>

#include "common/core/error.hpp"
#include "ops/import/psse_record.hpp"

namespace zomara {
namespace {

using Impedance = std::complex<double>;

/// The sections between the transformers and the switched shunts. Those with a name move power.
constexpr std::array<std::string_view, 10> skipped_sections = {
    "", "two-terminal DC lines", "VSC DC lines", "", "multi-terminal DC lines", "", "", "",
    "", "FACTS devices"};

/// The buses of transformers' star points are numbered from here, above PSS/E's 999,997.
constexpr long first_star_number = 1'000'001;

struct Winding {
  std::size_t bus = 0;
  double ratio = 1;  ///< In per unit of its bus's base voltage.
  bool has_phase_shift = false;
};

class RawParser {
 public:
  RawParser(std::string_view text, const std::string& file_name, ImportNotes& notes)
      : reader_(text, file_name),
        notes_(notes),
        case_{.file_name = file_name, .max_mw_field = "PT"} {}

  PowerFlowCase parse_case() {
    read_header();
    read_section("bus", &RawParser::add_bus);
    // From version 34, keywords of system-wide data may form a section before the buses.
    if (version_ >= 34 && case_.buses.empty()) {
      read_section("bus", &RawParser::add_bus);
    }
    read_section("load", &RawParser::add_load);
    read_section("fixed shunt", &RawParser::add_fixed_shunt);
    read_section("generator", &RawParser::add_generator);
    read_section("branch", &RawParser::add_line);
    if (version_ >= 34) {
      read_section("system switching device", &RawParser::add_switching_device);
    }
    read_section("transformer", &RawParser::add_transformer);
    may_end_ = true;
    for (const std::string_view name : skipped_sections) {
      skip_section(name);
    }
    read_section("switched shunt", &RawParser::add_switched_shunt);
    skip_section("GNE devices");
    skip_section("induction machines");
    if (case_.buses.empty() || case_.generators.empty()) {
      throw InputError("{}: the case has no bus or no generator", case_.file_name);
    }
    return std::move(case_);
  }

 private:
  void read_header() {
    const std::optional<PsseRecord> header = reader_.read_line();
    const std::string_view version = header ? header->get_text(3) : "";
    if (version.substr(0, 2) < "32" || version.substr(0, 2) > "35" ||
        version.substr(0, version.find('.')).size() != 2) {
      throw InputError(
          "{}: expected a RAW file whose first line has a REV of 32 to 35, got \"{:.40}\"",
          case_.file_name, version);
    }
    version_ = static_cast<int>(header->get_number(3, "REV"));
    case_.base_mva = header->get_number(2, "SBASE", 100);
    if (header->get_number(1, "IC", 0) != 0 || case_.base_mva <= 0) {
      header->throw_error("expected a base case, with an IC of 0 and a positive SBASE");
    }
    if (const double hz = header->get_number(6, "BASFRQ", 0); hz > 0) {
      case_.nominal_hz = hz;
    }
    reader_.skip_line();
    reader_.skip_line();
  }

  /// Returns nothing once the record "Q" has ended the data.
  std::optional<PsseRecord> read_record(std::string_view section) {
    while (!has_ended_) {
      std::optional<PsseRecord> record = reader_.read_line();
      if (!record && !may_end_) {
        throw InputError("{}: the file ends inside the {} data", case_.file_name, section);
      }
      has_ended_ = !record || to_lower_case(record->get_text(1)) == "q";
      if (!has_ended_ && !record->fields.empty()) {
        return record;
      }
    }
    return std::nullopt;
  }

  void read_section(std::string_view name, void (RawParser::*add_record)(const PsseRecord&)) {
    for (auto record = read_record(name); record && record->get_text(1) != "0";
         record = read_record(name)) {
      (this->*add_record)(*record);
    }
  }

  /// A record's later lines may start with 0, but have more fields.
  void skip_section(std::string_view name) {
    bool has_record = false;
    for (auto record = read_record(name);
         record && (record->get_text(1) != "0" || record->fields.size() > 1);
         record = read_record(name)) {
      has_record = true;
    }
    if (has_record && !name.empty()) {
      notes_.add_note("These data are omitted, with the power that they move", std::string(name));
    }
  }

  /// A negative number marks the metered end of a branch.
  std::size_t get_bus(const PsseRecord& record, std::size_t column) const {
    const long number = std::abs(std::lround(record.get_number(column, "the bus number")));
    const auto match = bus_indexes_.find(number);
    if (match == bus_indexes_.end()) {
      record.throw_error(fmt::format("bus {} is not in the bus data", number));
    }
    return match->second;
  }

  long get_bus_number(const PsseRecord& record, std::size_t column) const {
    return case_.buses[get_bus(record, column)].number;
  }

  std::string define_name(const PsseRecord& record, std::string name) {
    if (!names_.insert(name).second) {
      record.throw_error(fmt::format("{} appears twice", name));
    }
    return name;
  }

  void add_bus(const PsseRecord& record) {
    if (version_ >= 34 && case_.buses.empty() &&
        record.get_text(1).find_first_not_of("0123456789") != std::string_view::npos) {
      return;
    }
    const long number = std::lround(record.get_number(1, "the bus number"));
    if (number < 1 || number >= first_star_number) {
      record.throw_error(fmt::format("the bus number must be 1 to 999997, got {}", number));
    }
    if (!bus_indexes_.emplace(number, case_.buses.size()).second) {
      record.throw_error(fmt::format("bus {} appears twice", number));
    }
    const double type = record.get_number(4, "IDE", 1);
    case_.buses.push_back(
        {.number = number,
         .is_isolated = type == 4,
         .is_reference = type == 3,
         .label = boost::replace_all_copy(std::string(record.get_text(2)), "''", "'")});
    is_load_bus_.push_back(type == 1);
    base_voltages_kv_.push_back(record.get_number(3, "BASKV", 0));
    voltages_pu_.push_back(record.get_number(8, "VM", 1));
  }

  void add_load(const PsseRecord& record) {
    const std::size_t index = get_bus(record, 1);
    if (record.get_number(3, "STATUS", 1) == 0) {
      return;
    }
    CaseBus& bus = case_.buses[index];
    const double voltage_pu = voltages_pu_[index];
    // YQ is negative for an inductive load.
    const std::complex<double> dependent_mva =
        voltage_pu * std::complex(record.get_number(8, "IP", 0), record.get_number(9, "IQ", 0)) +
        voltage_pu * voltage_pu *
            std::complex(record.get_number(10, "YP", 0), -record.get_number(11, "YQ", 0));
    bus.load_mw += record.get_number(6, "PL", 0) + dependent_mva.real();
    bus.load_mvar += record.get_number(7, "QL", 0) + dependent_mva.imag();
    if (dependent_mva != 0.0) {
      notes_.add_note("Constant-current and constant-admittance loads count at the case's voltage",
                      bus.get_name());
    }
    if (version_ >= 34 && record.get_number(17, "DGENF", 0) == 1) {
      bus.load_mw -= record.get_number(15, "DGENP", 0);
      bus.load_mvar -= record.get_number(16, "DGENQ", 0);
      notes_.add_note("Distributed generation is subtracted from its load", bus.get_name());
    }
  }

  void add_fixed_shunt(const PsseRecord& record) {
    CaseBus& bus = case_.buses[get_bus(record, 1)];
    if (record.get_number(3, "STATUS", 1) != 0) {
      bus.load_mw += record.get_number(4, "GL", 0);
      bus.shunt_mvar += record.get_number(5, "BL", 0);
    }
  }

  void add_switched_shunt(const PsseRecord& record) {
    CaseBus& bus = case_.buses[get_bus(record, 1)];
    if (record.get_number(version_ >= 35 ? 5 : 4, "STAT", 1) != 0) {
      bus.shunt_mvar += record.get_number(version_ >= 35 ? 12 : 10, "BINIT", 0);
      notes_.add_note("Switched shunts stay at BINIT", bus.get_name());
    }
  }

  void add_generator(const PsseRecord& record) {
    // Version 35 inserts NREG before MBASE, and BASLOD after PB.
    const std::size_t offset = version_ >= 35 ? 1 : 0;
    const double base_mva = record.get_number(9 + offset, "MBASE", 0);
    case_.generators.push_back(
        {.name = define_name(
             record, format_psse_unit_name(get_bus_number(record, 1), record.get_identifier(2))),
         .bus = get_bus(record, 1),
         .output_mw = record.get_number(3, "PG", 0),
         .max_mvar = std::max(std::abs(record.get_number(5, "QT", 9999)),
                              std::abs(record.get_number(6, "QB", -9999))),
         .base_mva = base_mva > 0 ? base_mva : case_.base_mva,
         .is_in_service = record.get_number(15 + offset, "STAT", 1) != 0,
         .max_mw = record.get_number(17 + offset, "PT", 9999),
         .min_mw = record.get_number(18 + offset, "PB", -9999),
         .fuel = record.get_number(27 + 2 * offset, "WMOD", 0) != 0 ? "wind" : "",
         .source_reactance_pu = record.get_number(11 + offset, "ZX", 1),
         .transformer_pu = record.get_number(13 + offset, "XT", 0)});
    CaseGenerator& generator = case_.generators.back();
    if (generator.is_in_service && is_load_bus_[generator.bus]) {
      generator.is_in_service = false;
      notes_.add_note("Generators at a bus with an IDE of 1 are offline, as in PSS/E",
                      generator.name);
    }
    if (version_ >= 35 && record.get_number(20, "BASLOD", 0) != 0) {
      generator.can_raise_output = false;
      notes_.add_note("Generators with a BASLOD other than 0 have no primary response",
                      generator.name);
    }
  }

  /// `impedance` and `charging_pu` are on the case's base.
  CaseBranch& add_branch(std::string name, std::size_t from_bus, std::size_t to_bus,
                         Impedance impedance, double charging_pu = 0) {
    const double scale = 100 / case_.base_mva;
    return case_.branches.emplace_back(CaseBranch{std::move(name), from_bus, to_bus,
                                                  scale * impedance.real(),
                                                  scale * impedance.imag(), charging_pu / scale});
  }

  std::string define_branch_name(const PsseRecord& record, char prefix, std::size_t bus_count,
                                 std::size_t circuit_column) {
    std::string name(1, prefix);
    for (std::size_t column = 1; column <= bus_count; ++column) {
      name += fmt::format("{}-", get_bus_number(record, column));
    }
    return define_name(record, name + record.get_identifier(circuit_column));
  }

  void add_line(const PsseRecord& record) {
    // Version 34 inserts a name and nine more ratings before GI.
    const std::size_t offset = version_ >= 34 ? 10 : 0;
    CaseBranch& branch = add_branch(
        define_branch_name(record, 'L', 2, 3), get_bus(record, 1), get_bus(record, 2),
        {record.get_number(4, "R", 0), record.get_number(5, "X")}, record.get_number(6, "B", 0));
    branch.is_in_service = record.get_number(14 + offset, "ST", 1) != 0;
    const double scale_mva = branch.is_in_service ? case_.base_mva : 0;
    case_.buses[branch.from_bus].load_mw += scale_mva * record.get_number(10 + offset, "GI", 0);
    case_.buses[branch.from_bus].shunt_mvar += scale_mva * record.get_number(11 + offset, "BI", 0);
    case_.buses[branch.to_bus].load_mw += scale_mva * record.get_number(12 + offset, "GJ", 0);
    case_.buses[branch.to_bus].shunt_mvar += scale_mva * record.get_number(13 + offset, "BJ", 0);
  }

  void add_switching_device(const PsseRecord& record) {
    add_branch(define_branch_name(record, 'S', 2, 3), get_bus(record, 1), get_bus(record, 2),
               {0, record.get_number(4, "X", 0)})
        .is_in_service = record.get_number(17, "STAT", 1) != 0;
  }

  PsseRecord read_transformer_line(const PsseRecord& first) {
    std::optional<PsseRecord> record = reader_.read_line();
    if (!record) {
      first.throw_error("the file ends inside this transformer");
    }
    return std::move(*record);
  }

  /// Converts pair `index` of a transformer's second line to the case's base.
  Impedance get_impedance(const PsseRecord& record, std::size_t index, double unit_code) const {
    const double resistance = record.get_number(3 * index + 1, "R", 0);
    const double reactance = record.get_number(3 * index + 2, "X");
    if (unit_code == 1) {
      return {resistance, reactance};
    }
    const double base_mva = record.get_number(3 * index + 3, "SBASE", case_.base_mva);
    // Code 3 gives the load loss in W and the impedance's magnitude.
    const double loss_pu = resistance / 1e6 / base_mva;
    if (base_mva <= 0 || (unit_code == 3 && loss_pu > reactance)) {
      record.throw_error("SBASE must be positive, and the load loss within the impedance");
    }
    return case_.base_mva / base_mva *
           (unit_code == 3
                ? Impedance(loss_pu, std::sqrt(reactance * reactance - loss_pu * loss_pu))
                : Impedance(resistance, reactance));
  }

  Winding get_winding(const PsseRecord& record, std::size_t bus, double unit_code) const {
    const double base_kv = base_voltages_kv_[bus];
    const double nominal_kv = record.get_number(2, "NOMV", 0);
    double ratio = record.get_number(1, "WINDV", unit_code == 2 ? base_kv : 1);
    if (unit_code == 2) {
      ratio /= base_kv;
    } else if (unit_code == 3 && nominal_kv > 0) {
      ratio *= nominal_kv / base_kv;
    }
    if (!std::isfinite(ratio) || ratio <= 0) {
      record.throw_error(fmt::format("WINDV, and BASKV of bus {} for this CW, must be positive",
                                     case_.buses[bus].number));
    }
    return {bus, ratio, record.get_number(3, "ANG", 0) != 0};
  }

  /// The branch is the series element of the transformer's equivalent pi circuit.
  void add_winding_pair(std::string name, const Winding& from, const Winding& to,
                        Impedance impedance, bool is_in_service) {
    CaseBranch& branch =
        add_branch(std::move(name), from.bus, to.bus, impedance * from.ratio * to.ratio);
    branch.has_off_nominal_tap = from.ratio != to.ratio || from.has_phase_shift;
    branch.is_in_service = is_in_service;
  }

  void add_transformer(const PsseRecord& record) {
    const std::size_t winding_count = record.get_number(3, "K", 0) == 0 ? 2 : 3;
    const std::string name = define_branch_name(record, 'T', winding_count, 4);
    const double ratio_code = record.get_number(5, "CW", 1);
    const double impedance_code = record.get_number(6, "CZ", 1);
    for (const double code : {ratio_code, impedance_code}) {
      if (code != 1 && code != 2 && code != 3) {
        record.throw_error(fmt::format("CW and CZ must be 1, 2 or 3, got {}", code));
      }
    }
    if (record.get_number(8, "MAG1", 0) != 0 || record.get_number(9, "MAG2", 0) != 0) {
      notes_.add_note("Magnetizing admittances are omitted", name);
    }
    const double status = record.get_number(12, "STAT", 1);
    const PsseRecord impedances = read_transformer_line(record);
    std::vector<Winding> windings;
    for (std::size_t column = 1; column <= winding_count; ++column) {
      windings.push_back(
          get_winding(read_transformer_line(record), get_bus(record, column), ratio_code));
    }
    if (winding_count == 2) {
      return add_winding_pair(name, windings[0], windings[1],
                              get_impedance(impedances, 0, impedance_code), status != 0);
    }
    const std::array<Impedance, 3> legs = compute_star_legs(name, impedances, impedance_code);
    const Winding star{case_.buses.size()};
    case_.buses.push_back({.number = next_star_number_++});
    notes_.add_note("Three-winding transformers meet at an added bus",
                    fmt::format("{} at {}", name, case_.buses.back().get_name()));
    constexpr std::array<double, 3> open_statuses = {4, 2, 3};
    for (std::size_t index = 0; index < legs.size(); ++index) {
      add_winding_pair(fmt::format("{}-W{}", name, index + 1), windings[index], star, legs[index],
                       status != 0 && status != open_statuses[index]);
    }
  }

  /// A line's reactance must be positive, and one leg's often is not.
  std::array<Impedance, 3> compute_star_legs(const std::string& name, const PsseRecord& record,
                                             double unit_code) {
    std::array<Impedance, 3> pairs;
    for (std::size_t index = 0; index < pairs.size(); ++index) {
      pairs[index] = get_impedance(record, index, unit_code);
    }
    std::array<Impedance, 3> legs;
    for (std::size_t index = 0; index < legs.size(); ++index) {
      legs[index] = (pairs[index] + pairs[(index + 2) % 3] - pairs[(index + 1) % 3]) / 2.0;
    }
    const Impedance lowest =
        std::ranges::min(legs, {}, [](const Impedance& leg) { return leg.imag(); });
    if (lowest.imag() < 0) {
      notes_.add_note("A negative star reactance is moved to the other two windings", name);
      for (Impedance& leg : legs) {
        leg.imag(leg == lowest ? 0 : leg.imag() + lowest.imag());
      }
    }
    return legs;
  }

  PsseLineReader reader_;
  ImportNotes& notes_;
  PowerFlowCase case_;
  int version_ = 0;
  bool may_end_ = false;  ///< The remaining sections are optional.
  bool has_ended_ = false;
  long next_star_number_ = first_star_number;
  std::map<long, std::size_t> bus_indexes_;
  std::set<std::string> names_;
  std::vector<double> base_voltages_kv_;  ///< By bus, without the star points.
  std::vector<double> voltages_pu_;
  std::vector<bool> is_load_bus_;
};

}  // namespace

PowerFlowCase parse_psse_raw(std::string_view text, const std::string& file_name,
                             ImportNotes& notes) {
  return RawParser(text, file_name, notes).parse_case();
}

}  // namespace zomara
