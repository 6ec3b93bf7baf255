#include "ops/import/psse_model.hpp"

#include <array>

#include "common/input/unit_row.hpp"

namespace zomara {
namespace {

using enum ModelKind;

constexpr std::string_view round_rotor = " TD1 TD2 TQ1 TQ2 H D XD XQ XD1 XQ1 X2 XL ";
/// The plant has one subtransient reactance, which is that of the d axis.
constexpr std::string_view subtransient_saliency = " TD1 TD2 TQ1 TQ2 H D XD XQ XD1 XQ1 X2 XQ2 XL ";
constexpr std::string_view salient_pole = " TD1 TD2 TQ2 H D XD XQ XD1 X2 XL ";
constexpr std::string_view simplified_exciter = " TA/TB TB KA TA VRMIN VRMAX ";
constexpr std::string_view early_dc_exciter = " TR KA TA VRMAX VRMIN KE TE KF TF ";
constexpr std::string_view dc_exciter = " TR KA TA TB TC VRMAX VRMIN KE TE KF TF ";
constexpr std::string_view ac_exciter = " TR TB TC KA TA VRMAX VRMIN TE KF TF KC KD KE ";

constexpr std::array layouts = std::to_array<ModelLayout>({
    {"GENROU", machine, round_rotor},
    {"GENROE", machine, round_rotor},
    {"GENTPJ1", machine, subtransient_saliency},
    {"GENTPJU1", machine, subtransient_saliency},
    {"GENSAL", machine, salient_pole, "hy"},
    {"GENSAE", machine, salient_pole, "hy"},
    {"GENCLS", machine, " H D "},
    {"SEXS", exciter, simplified_exciter},
    {"SCRX", exciter, simplified_exciter},
    {"EXST1", exciter, " TR VIMAX VIMIN TC TB KA TA VRMAX VRMIN KC KF TF "},
    {"EXAC4", exciter, " TR VIMAX VIMIN TC TB KA TA VRMAX VRMIN "},
    {"ESAC4A", exciter, " TR VIMAX VIMIN TC TB KA TA VRMAX VRMIN "},
    {"ESST1A", exciter,
     " UEL VOS TR VIMAX VIMIN TC TB TC1 TB1 KA TA VAMAX VAMIN VRMAX VRMIN KC KF TF "},
    {"ESST3A", exciter, " TR VIMAX VIMIN KM TC TB KA TA "},
    {"ESST4B", exciter, " TR KPR KIR V1 V2 TA KPM KIM V3 V4 KG KP "},
    {"IEEET1", exciter, early_dc_exciter},
    {"IEEET2", exciter, early_dc_exciter},
    {"IEEEX1", exciter, dc_exciter},
    {"EXDC2", exciter, dc_exciter},
    {"ESDC1A", exciter, dc_exciter},
    {"ESDC2A", exciter, dc_exciter},
    {"EXAC1", exciter, ac_exciter},
    {"EXAC1A", exciter, ac_exciter},
    {"ESAC1A", exciter, " TR TB TC KA TA VAMAX VAMIN TE KF TF KC KD KE E1 SE1 E2 SE2 VRMAX VRMIN "},
    {"TGOV1", governor, " R T1 VMAX VMIN T2 T3 ", "st"},
    {"IEEEG1", governor, " JBUS M K T1 T2 T3 UO UC VMAX VMIN T4 K1 K2 T5 K3 K4 T6 K5 K6 T7 K7 K8 ",
     "st"},
    {"IEESGO", governor, " T1 T2 T3 T4 T5 T6 K K2 K3 VMAX ", "st"},
    {"HYGOV", governor, " R RT TR TF TG VELM VMAX VMIN TW AT DTURB QNL ", "hy"},
    {"GAST", governor, " R T1 T2 T3 AT KT VMAX ", "gt"},
    {"GGOV1", governor,
     " RSELECT FLAG R TPELEC MAXERR MINERR KP KI KD TD VMAX VMIN TACT KTURB WFNL TB TC TENG TFLOAD "
     "KPLOAD KILOAD LDREF DM ROPEN RCLOSE KIMW ASET KA TA TRATE ",
     "gt"},
    {"DEGOV1", governor, " M T1 T2 T3 KA T4 T5 T6 TD VMAX VMIN R ", "ic"},
});

/// PSS/E's library names its models by these prefixes. The first match applies.
constexpr std::array prefixes = std::to_array<ModelLayout>({
    {"GEN", machine},
    {"REECC", inverter, "", "ba"},
    {"CBEST", inverter, "", "ba"},
    {"PV", inverter, "", "pv"},
    {"REECB", inverter, "", "pv"},
    {"DERA", inverter, "", "pv"},
    {"REGC", inverter},
    {"REGF", inverter},
    // Models of loads and DC lines, whose names begin like those of exciters.
    {"ACMT", other},
    {"DCTC", other},
    {"EXTL", other},
    {"WT", inverter, "", "wt"},
    {"IEEEST", stabilizer},
    {"IEE2ST", stabilizer},
    {"ST2CUT", stabilizer},
    {"STAB", stabilizer},
    {"PSS", stabilizer},
    {"EX", exciter},
    {"ES", exciter},
    {"IEEET", exciter},
    {"IEEEX", exciter},
    {"AC", exciter},
    {"DC", exciter},
    {"ST", exciter},
    {"REX", exciter},
    {"URST", exciter},
    {"BBSEX", exciter},
    {"TGOV", governor, "", "st"},
    {"IEEEG", governor},
    {"WSIEG", governor, "", "st"},
    {"GAST", governor, "", "gt"},
    {"GGOV", governor, "", "gt"},
    {"URGS", governor, "", "gt"},
    {"HYG", governor, "", "hy"},
    {"WSHY", governor, "", "hy"},
    {"WPIDHY", governor, "", "hy"},
    {"WEHGOV", governor, "", "hy"},
    {"PIDGOV", governor, "", "hy"},
    {"DEGOV", governor, "", "ic"},
    {"BBGOV", governor, "", "st"},
    {"CRCMGV", governor, "", "st"},
    {"IEESGO", governor, "", "st"},
    {"IVOGO", governor},
    {"TURCZT", governor},
    {"URCSCT", governor, "", "cs"},
    {"WESGOV", governor, "", "gt"},
    {"H6E", governor, "", "hy"},
    {"TWDM", governor, "", "hy"},
});

/// The largest lag that units.csv accepts.
constexpr double max_exciter_lag_s = 100;

/// With saturation, a self-excited field still has about this KE.
constexpr double min_field_constant = 0.1;

/// Reduces a regulator, a rotating exciter and a rate feedback to one lead and two lags.
void reduce_exciter_loop(const DynamicModel& model, MachineData& data) {
  const double field_constant = std::max(model.get_parameter("KE", 1), min_field_constant);
  const double field_time_s = model.get_parameter("TE") / field_constant;
  const double gain = model.get_parameter("KA") / field_constant;
  const double feedback_time_s = model.get_parameter("TF");
  const double feedback_s = gain * model.get_parameter("KF");
  data.exciter_gain = gain;
  data.exciter_lag_s = model.get_parameter("TB");
  data.exciter_lead_s =
      model.get_parameter("TC", model.get_parameter("TA/TB") * data.exciter_lag_s);
  data.exciter_time_s = model.get_parameter("TR") + model.get_parameter("TA");
  if (data.exciter_lag_s <= data.exciter_lead_s) {
    data.exciter_lead_s = 0;
    data.exciter_lag_s = field_time_s;
  } else {
    data.exciter_time_s += field_time_s;
  }
  // The feedback sets the gain of the whole loop at the frequency of a swing.
  if (feedback_s > 0 && feedback_time_s > 0) {
    const double lag_s = data.exciter_lag_s + feedback_time_s + feedback_s;
    data.exciter_time_s += data.exciter_lag_s * feedback_time_s / lag_s;
    data.exciter_lead_s += feedback_time_s;
    data.exciter_lag_s = lag_s;
  }
}

/// Returns the gain of ESST4B from its regulator to the field, whose voltage KG feeds back.
double compute_field_loop_gain(const DynamicModel& model) {
  const double forward_gain = model.get_parameter("KP") * model.get_parameter("KPM");
  const double feedback_gain = model.get_parameter("KG");
  if (feedback_gain <= 0) {
    return forward_gain;
  }
  return 1 / (feedback_gain + (model.get_parameter("KIM") > 0 ? 0 : 1 / forward_gain));
}

CaseDynamics read_machine(const DynamicModel& model, const CaseGenerator& generator,
                          ImportNotes& notes) {
  CaseDynamics dynamics{model.get_parameter("H"), model.get_parameter("D")};
  MachineData& data = dynamics.machine;
  const double source_pu = generator.source_reactance_pu;
  data.subtransient_pu = model.get_parameter("X2", source_pu);
  data.d_axis = {model.get_parameter("XD", source_pu), model.get_parameter("XD1", source_pu),
                 model.get_parameter("TD1", data.d_axis.transient_time_s),
                 model.get_parameter("TD2", data.d_axis.subtransient_time_s)};
  data.q_axis = {model.get_parameter("XQ", source_pu),
                 model.get_parameter("XQ1", model.get_parameter("XQ", source_pu)),
                 model.get_parameter("TQ1", data.q_axis.transient_time_s),
                 model.get_parameter("TQ2", data.q_axis.subtransient_time_s)};
  data.leakage_pu = model.get_parameter("XL", source_pu / 2);
  data.transformer_pu = generator.transformer_pu;
  // GENTPJ marks a salient-pole machine by a T'qo of 0.
  if (data.q_axis.transient_time_s == 0) {
    data.q_axis.transient_pu = data.q_axis.synchronous_pu;
    data.q_axis.transient_time_s = MachineData().q_axis.transient_time_s;
  }
  if (model.get_parameter("XQ2", data.subtransient_pu) != data.subtransient_pu) {
    notes.add_note("Both axes have the subtransient reactance of the d axis", generator.name);
  }
  if (model.name == "GENCLS") {
    notes.add_note("Every reactance of a classical machine is ZX", generator.name);
  } else {
    notes.add_note("Machines have no saturation and no stator resistance");
  }
  if (dynamics.inertia_h_s == 0) {
    dynamics.inertia_h_s = inertia_range.maximum;
    notes.add_note("An infinite bus, with an H of 0, has an H of 100 s", generator.name);
  }
  return dynamics;
}

}  // namespace

ModelLayout get_model_layout(std::string_view name) {
  if (const auto* match = std::ranges::find(layouts, name, &ModelLayout::name);
      match != layouts.end()) {
    return *match;
  }
  const auto* match = std::ranges::find_if(
      prefixes, [name](const ModelLayout& prefix) { return name.starts_with(prefix.name); });
  return match == prefixes.end() ? ModelLayout{} : *match;
}

double DynamicModel::get_parameter(std::string_view parameter, double default_value) const {
  const std::size_t offset = layout.parameters.find(fmt::format(" {} ", parameter));
  if (offset == std::string_view::npos) {
    return default_value;
  }
  return record.get_number(
      first_parameter_column + std::ranges::count(layout.parameters.substr(0, offset), ' '),
      fmt::format("{} of {}", parameter, name));
}

CaseDynamics convert_machine(const DynamicModel& model, const CaseGenerator& generator,
                             ImportNotes& notes) {
  CaseDynamics dynamics{.has_unknown_machine = true};
  MachineData& data = dynamics.machine;
  if (model.is_converted()) {
    dynamics = read_machine(model, generator, notes);
  } else {
    data.transformer_pu = generator.transformer_pu;
    notes.add_note(
        fmt::format("{} is not converted, so the inertia and reactances are typical", model.name),
        generator.name);
  }
  // With no exciter, the field voltage is constant.
  data.exciter_gain = 1;
  data.exciter_lead_s = 0;
  data.exciter_lag_s = max_exciter_lag_s;
  return dynamics;
}

void convert_exciter(const DynamicModel& model, const CaseGenerator& generator, MachineData& data,
                     ImportNotes& notes) {
  const MachineData typical;
  data.exciter_gain = typical.exciter_gain;
  data.exciter_lead_s = typical.exciter_lead_s;
  data.exciter_lag_s = typical.exciter_lag_s;
  if (!model.is_converted()) {
    notes.add_note(fmt::format("{} is not converted, so the exciter is typical", model.name),
                   generator.name);
    return;
  }
  if (model.name == "ESST4B") {
    // An integrator is a long lag with a high gain.
    const double source_gain = compute_field_loop_gain(model);
    // With no integrator the lead equals the lag, which leaves the proportional gain.
    const double integral_gain = std::max(
        {model.get_parameter("KIR"), model.get_parameter("KPR") / max_exciter_lag_s, 1e-3});
    data.exciter_gain = source_gain * integral_gain * max_exciter_lag_s;
    data.exciter_lead_s = model.get_parameter("KPR") / integral_gain;
    data.exciter_lag_s = max_exciter_lag_s;
    data.exciter_time_s = model.get_parameter("TR") + model.get_parameter("TA");
  } else {
    reduce_exciter_loop(model, data);
  }
  // Lowering the gain and the lag together keeps the transient gain.
  const double excess = std::max({1.0, *data.exciter_gain / exciter_gain_range.maximum,
                                  data.exciter_lag_s / max_exciter_lag_s});
  data.exciter_gain = std::min(*data.exciter_gain / excess, exciter_gain_range.maximum);
  data.exciter_lag_s = std::min(data.exciter_lag_s / excess, max_exciter_lag_s);
  // The limits of a rotating exciter's regulator are not those of the field.
  if (model.get_parameter("TE") == 0) {
    data.field_min_pu = model.get_parameter("VRMIN", typical.field_min_pu);
    data.field_max_pu = model.get_parameter("VRMAX", typical.field_max_pu);
  }
  if (model.name != "SEXS" || excess > 1) {
    notes.add_note(fmt::format("{} is reduced to a SEXS with the same transient gain", model.name),
                   generator.name);
  }
}

}  // namespace zomara
