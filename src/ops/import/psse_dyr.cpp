#include "ops/import/psse_dyr.hpp"

#include <cmath>
#include <map>

#include <boost/algorithm/string/case_conv.hpp>

#include "common/core/error.hpp"
#include "ops/import/psse_model.hpp"

namespace zomara {
namespace {

using UnitModels = std::map<ModelKind, DynamicModel>;

/// Returns whether `line` begins with a bus number and the name of a generator's model.
bool is_record_start(const PsseRecord& line) {
  const std::string name = boost::to_upper_copy(std::string(line.get_text(2)));
  return line.get_text(1).find_first_not_of("0123456789") == std::string_view::npos &&
         (name == "USRMDL" || get_model_layout(name).kind != ModelKind::other);
}

/// A record may span lines, and ends at a slash.
std::vector<PsseRecord> read_records(std::string_view text, const std::string& file_name) {
  PsseLineReader reader(text, file_name);
  std::vector<PsseRecord> records;
  while (std::optional<PsseRecord> line = reader.read_line()) {
    if (!records.empty() && !records.back().has_slash) {
      PsseRecord& record = records.back();
      // The next model would otherwise be lost among this one's unused parameters.
      if (record.fields.size() >= 4 && is_record_start(*line)) {
        record.throw_error(fmt::format("the record has no closing / before line {}", line->line));
      }
      record.fields.insert(record.fields.end(), line->fields.begin(), line->fields.end());
      record.has_slash = line->has_slash;
    } else if (!line->fields.empty()) {
      records.push_back(std::move(*line));
    }
  }
  if (!records.empty() && !records.back().has_slash) {
    records.back().throw_error("the record has no closing /");
  }
  return records;
}

/// A user-written model has its name and its kind among its leading fields.
DynamicModel identify_model(PsseRecord record) {
  std::string name = boost::to_upper_copy(std::string(record.get_text(2)));
  if (name != "USRMDL") {
    const ModelLayout layout = get_model_layout(name);
    return {std::move(record), std::move(name), layout};
  }
  name = boost::to_upper_copy(std::string(record.get_text(4)));
  ModelLayout layout = get_model_layout(name);
  // PSS/E's own library names its user-written models with this suffix.
  if (!name.ends_with("U1")) {
    layout.parameters = "";
  }
  const std::map<std::string_view, ModelKind> kinds = {{"1", ModelKind::machine},
                                                       {"3", ModelKind::stabilizer},
                                                       {"4", ModelKind::exciter},
                                                       {"5", ModelKind::governor},
                                                       {"101", ModelKind::inverter}};
  if (const auto match = kinds.find(record.get_text(5));
      match != kinds.end() && layout.kind != ModelKind::inverter) {
    layout.kind = match->second;
  }
  // The name, the kind, the type and four counts precede the parameters.
  return {std::move(record), std::move(name), layout, 11};
}

void add_model(DynamicModel model, const std::string& unit_name, UnitModels& models) {
  const ModelKind kind = model.layout.kind;
  const auto match = models.find(kind);
  if (match == models.end() || (kind == ModelKind::inverter && !model.layout.type.empty())) {
    models.insert_or_assign(kind, std::move(model));
  } else if (kind != ModelKind::inverter) {
    model.record.throw_error(fmt::format("{} already has the model {} from line {}", unit_name,
                                         match->second.name, match->second.record.line));
  }
}

void apply_models(const UnitModels& models, CaseGenerator& generator, ImportNotes& notes) {
  const auto find_model = [&models](ModelKind kind) {
    const auto match = models.find(kind);
    return match == models.end() ? nullptr : &match->second;
  };
  for (const auto& [kind, model] : models) {
    generator.type = model.layout.type.empty() ? generator.type : model.layout.type;
  }
  if (find_model(ModelKind::inverter) != nullptr) {
    generator.fuel = "wind";
    notes.add_note("Inverters have the plant's own model; see --unit-type", generator.name);
    return;
  }
  const DynamicModel* machine = find_model(ModelKind::machine);
  if (machine == nullptr) {
    return;
  }
  // A vendor's model of an inverter can have the kind of a machine.
  if (machine->is_converted()) {
    generator.fuel.clear();
  }
  CaseDynamics& dynamics = generator.dynamics.emplace(convert_machine(*machine, generator, notes));
  dynamics.has_stabilizer = find_model(ModelKind::stabilizer) != nullptr;
  if (const DynamicModel* exciter = find_model(ModelKind::exciter)) {
    convert_exciter(*exciter, generator, dynamics.machine, notes);
  } else {
    notes.add_note("Machines with no exciter keep their field voltage", generator.name);
  }
  if (const DynamicModel* governor = find_model(ModelKind::governor)) {
    dynamics.governor = convert_governor(*governor, generator, notes);
  } else if (dynamics.damping_pu > 0) {
    dynamics.governor = make_damping_governor(dynamics.damping_pu);
  }
}

}  // namespace

void apply_psse_dyr(std::string_view text, const std::string& file_name, PowerFlowCase& source,
                    ImportNotes& notes) {
  std::map<std::string, UnitModels> units;
  for (const CaseGenerator& generator : source.generators) {
    units[generator.name];
  }
  bool has_match = false;
  for (PsseRecord& record : read_records(text, file_name)) {
    DynamicModel model = identify_model(std::move(record));
    if (model.layout.kind == ModelKind::other) {
      notes.add_note(fmt::format("The model {:.40} is omitted, at these lines", model.name),
                     std::to_string(model.record.line));
      continue;
    }
    const std::string unit_name = format_psse_unit_name(
        std::lround(model.record.get_number(1, "the bus number")), model.record.get_identifier(3));
    if (const auto unit = units.find(unit_name); unit != units.end()) {
      add_model(std::move(model), unit_name, unit->second);
      has_match = true;
    } else {
      notes.add_note("Models of generators that the main island lacks are omitted",
                     fmt::format("{} of {}", model.name, unit_name));
    }
  }
  if (!has_match) {
    throw InputError("{}: no record is a model of a generator of {}", file_name, source.file_name);
  }
  for (CaseGenerator& generator : source.generators) {
    apply_models(units[generator.name], generator, notes);
  }
}

}  // namespace zomara
