#pragma once

#include "ops/import/import_notes.hpp"
#include "ops/import/power_flow_case.hpp"
#include "ops/import/psse_record.hpp"

// Converts the dynamic models of a DYR file to the plant's machine, exciter and governor.
namespace zomara {

enum class ModelKind : std::uint8_t { machine, exciter, governor, stabilizer, inverter, other };

struct ModelLayout {
  std::string_view name;
  ModelKind kind = ModelKind::other;
  /// The names of its leading parameters in the order of the file, between spaces. It is empty for
  /// a model that is not converted.
  std::string_view parameters;
  std::string_view type;  ///< The `CaseGenerator::type` that it implies.
};

/// `name` is in upper case. An unknown model has only its likely kind.
ModelLayout get_model_layout(std::string_view name);

/// One record of a DYR file.
struct DynamicModel {
  PsseRecord record;
  std::string name;
  ModelLayout layout;
  /// The bus, the model's name and the machine's identifier come first.
  std::size_t first_parameter_column = 4;

  bool is_converted() const { return !layout.parameters.empty(); }

  /// Returns `default_value` if the model has no such parameter.
  double get_parameter(std::string_view parameter, double default_value = 0) const;
};

/// The result has no exciter and no governor.
CaseDynamics convert_machine(const DynamicModel& model, const CaseGenerator& generator,
                             ImportNotes& notes);
void convert_exciter(const DynamicModel& model, const CaseGenerator& generator, MachineData& data,
                     ImportNotes& notes);

// A machine's D opposes any deviation from nominal speed, and the plant's damping only a swing. So
// these add D to the governor's gain. `generator` must have its dynamics.
CaseGovernor make_damping_governor(double damping_pu);
CaseGovernor convert_governor(const DynamicModel& model, const CaseGenerator& generator,
                              ImportNotes& notes);

}  // namespace zomara
