#include "ops/import/psse_fixture.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

const std::string steam_governor = "'TGOV1' 1  0.04 0.3 1.0 0.0 0.0 3.0 0.0";
const std::string simple_exciter = "'SEXS' 1  0.2 5.0 150 0.04 -1 4.5";

double compute_transient_gain(const MachineData& machine) {
  return machine.exciter_gain.value() * machine.exciter_lead_s / machine.exciter_lag_s;
}

TEST_F(PsseImport, KeepsTheModelsThatThePlantHas) {
  const Unit unit = import_case().units.at(0);
  EXPECT_EQ(unit.name, "G101-1");
  EXPECT_EQ(unit.type, "steam");
  EXPECT_EQ(unit.rating_mva, 120);
  EXPECT_EQ(unit.inertia_h_s, 4);
  EXPECT_EQ(unit.machine.d_axis.transient_pu, 0.32);
  EXPECT_EQ(unit.machine.q_axis.subtransient_time_s, 0.06);
  EXPECT_EQ(unit.machine.transformer_pu, 0);
  EXPECT_EQ(unit.machine.exciter_gain, 150);
  EXPECT_EQ(unit.machine.exciter_lead_s, 1);
  EXPECT_EQ(unit.machine.field_min_pu, -1);
  EXPECT_NEAR(unit.max_mw / unit.droop_pu, 120 / 0.04, 150);
  EXPECT_NEAR(unit.servo_time_s, 0.3, 0.04);
  EXPECT_NEAR(unit.turbine_time_s, 3, 0.3);
}

TEST_F(PsseImport, ConvertsAMachineFromMbaseToItsRating) {
  const Unit unit = import_case().units.at(1);
  EXPECT_EQ(unit.name, "G103-H");
  EXPECT_EQ(unit.type, "hydro");
  EXPECT_EQ(unit.rating_mva, 50);
  EXPECT_EQ(unit.get_kinetic_energy_mw_s(), 150);
  EXPECT_EQ(unit.machine.d_axis.synchronous_pu, 1.1);
  EXPECT_EQ(unit.machine.q_axis.transient_pu, 0.7);
  EXPECT_EQ(unit.machine.transformer_pu, 0.05);
  EXPECT_GT(unit.damping_pu, 0);
  EXPECT_NEAR(compute_transient_gain(unit.machine), 200.0 / 7, 0.01);
}

TEST_F(PsseImport, ListsEachApproximationAndOmission) {
  const Grid grid = import_case();
  EXPECT_EQ(grid.units.at(2).type, "wind");
  EXPECT_EQ(grid.units.at(3).primary_response_mw, 0);
  EXPECT_EQ(grid.units.at(3).machine.subtransient_pu, 0.3);
  for (const char* text :
       {"EXST1 is reduced to a SEXS with the same transient gain: G103-H.", "HYGOV is fitted",
        "stabilizer is replaced by a typical damping_pu: G103-H.", "CLODBL is omitted",
        "GENCLS of G999-1.", "no governor have no primary response: G105-1."}) {
    EXPECT_THAT(notes, HasSubstr(text));
  }
}

/// Each of these has a droop of 4% on MBASE, a limit of 90 MW, and lags of about 0.3 and 3 s.
TEST_F(PsseImport, ReadsEachGovernorsParameters) {
  const std::string original = dyr;
  for (const char* model :
       {"'GAST' 1 0.04 0.3 3 3 1 2 0.75 0 0",
        "'IEEEG1' 1 0 0 25 0 0 0.3 1 -1 0.75 0 0 0 0 3 1 0 0 0 0 0 0 0",
        "'IEESGO' 1 0 0 0.3 0 3 0 25 1 0 0.75 0", "'DEGOV1' 1 0 0 0 0 8.33 0 0.3 0 0 0.75 0 0.04 0",
        "'GGOV1' 1 1 0 .02 1 1 -1 0 11.1 0 1 1 0 .3 1.5 0 0 0 0 3 2 1 1.5 0 1 -1 0 1 10 .1 60"}) {
    dyr = original;
    replace_text(dyr, steam_governor, model);
    const Unit unit = import_case().units.at(0);
    EXPECT_EQ(unit.max_mw, 90) << model;
    EXPECT_NEAR(unit.max_mw / unit.droop_pu, 120 / 0.04, 200) << model;
    EXPECT_NEAR(unit.servo_time_s + unit.turbine_time_s, 3.3, 0.4) << model;
  }
}

/// Each of these has a gain of 100, and a feedback or lead and lag that leaves about a fifth of it.
TEST_F(PsseImport, ReadsEachExcitersParameters) {
  const std::string original = dyr;
  for (const char* model :
       {"'EXAC4' 1 0 1 -1 1 5 100 0.02 5 -4 0", "'ESST3A' 1 0 1 -1 8 1 5 100 0.02",
        "'ESST1A' 1 1 1 0 1 -1 1 5 0 0 100 0.02 9 -9 5 -4 0 0 1",
        "'IEEET1' 1 0 100 0.02 5 -4 1 0.5 0.035 1", "'ESDC1A' 1 0 100 0.02 0 0 5 -4 1 0.5 0.035 1",
        "'EXAC1' 1 0 0 0 100 0.02 5 -4 0.5 0.035 1 0 0 1",
        "'ESAC1A' 1 0 0 0 100 0.02 9 -9 0.5 0.035 1 0 0 1 0 0 0 0 5 -4",
        "'ESST4B' 1 0 4 0.2 1 -1 0.02 1 0 1 -1 0 5"}) {
    dyr = original;
    replace_text(dyr, simple_exciter, model);
    const MachineData machine = import_case().units.at(0).machine;
    EXPECT_NEAR(machine.exciter_gain.value(), 100, 0.01) << model;
    EXPECT_NEAR(compute_transient_gain(machine), 20, 0.01) << model;
  }
}

TEST_F(PsseImport, Esst4bKeepsItsTransientGainWithNoIntegratorOrWithAFieldLoop) {
  const std::string original = dyr;
  for (const char* model :
       {"'ESST4B' 1 0 4 0 1 -1 0.02 1 0 1 -1 0 5", "'ESST4B' 1 0 20 20 1 -1 0.02 0 15 1 -1 1 5",
        "'ESST4B' 1 0 25 5 1 -1 0.02 1 0 1 -1 1 4"}) {
    dyr = original;
    replace_text(dyr, simple_exciter, model);
    EXPECT_NEAR(compute_transient_gain(import_case().units.at(0).machine), 20, 0.01) << model;
  }
}

TEST_F(PsseImport, CarriageReturnEndsALine) {
  import_case();
  const std::string expected = read_grid_files();
  replace_text(raw, "\n", "\r");
  replace_text(dyr, "\n", "\r");
  import_case();
  EXPECT_EQ(read_grid_files(), expected);
}

TEST_F(PsseImport, UnknownControlsAreTypicalAndNotAbsent) {
  replace_text(dyr, steam_governor, "'USRMDL' 1 'OURGOV' 5 0 0 1 1 1 0.3");
  replace_text(dyr, simple_exciter, "'ESAC8B' 1 0 1");
  const Unit unit = import_case().units.at(0);
  EXPECT_GT(unit.primary_response_mw, 0);
  EXPECT_EQ(unit.machine.exciter_lag_s, MachineData().exciter_lag_s);
  EXPECT_THAT(notes, HasSubstr("OURGOV is not converted, so the governor is typical: G101-1."));
  EXPECT_THAT(notes, HasSubstr("ESAC8B is not converted, so the exciter is typical: G101-1."));
}

TEST_F(PsseImport, ReadsGentpjAsALibraryModelAndAsAUserModel) {
  const std::string original = dyr;
  for (const char* model : {"'GENTPJ1' 1", "'USRMDL' 1 'GENTPJU1' 1 1 0 16 6 1"}) {
    dyr = original;
    replace_text(dyr, "'GENROU' 1", model);
    replace_text(dyr, "0.22 0.15 0.1 0.4 /", "0.22 0.24 0.15 0.1 0.4 0.05 /");
    const Unit unit = import_case().units.at(0);
    EXPECT_EQ(unit.inertia_h_s, 4) << model;
    EXPECT_EQ(unit.machine.subtransient_pu, 0.22) << model;
    EXPECT_EQ(unit.machine.leakage_pu, 0.15) << model;
    EXPECT_THAT(notes, HasSubstr("subtransient reactance of the d axis: G101-1."));
  }
  replace_text(dyr, "7.0 0.04 0.6 0.06", "7.0 0.04 0 0.06");
  EXPECT_EQ(import_case().units.at(0).machine.q_axis.transient_pu, 1.8);
}

TEST_F(PsseImport, UnknownMachineKeepsItsControls) {
  const Unit expected = import_case().units.at(0);
  replace_text(dyr, "101 'GENROU' 1", "101 'GENQEC' 1");
  replace_text(dyr, "105 'GENCLS' 1", "105 'USRMDL' 1 'OURGEN' 1 1 0 2 1 1");
  const Grid grid = import_case();
  EXPECT_EQ(grid.units.at(0).inertia_h_s, 3.4);
  EXPECT_EQ(grid.units.at(0).droop_pu, expected.droop_pu);
  EXPECT_EQ(grid.units.at(0).turbine_time_s, expected.turbine_time_s);
  EXPECT_EQ(grid.units.at(0).machine.exciter_gain, 150);
  EXPECT_EQ(grid.units.at(3).primary_response_mw, 0);
  EXPECT_THAT(notes, HasSubstr("GENQEC is not converted, so the inertia and reactances are"));
}

TEST_F(PsseImport, InverterModelsAddNoInertia) {
  const std::string original = dyr;
  for (const char* model : {"'DERA1' 1", "'REGFMA1' 1", "'USRMDL' 1 'VENDOR' 101 1 0 2 1 1",
                            "'USRMDL' 1 'REGCAU1' 1 1 0 2 1 1"}) {
    dyr = original;
    replace_text(dyr, "105 'GENCLS' 1", std::string("105 ") + model);
    EXPECT_EQ(import_case().units.at(3).inertia_h_s, 0) << model;
  }
}

TEST_F(PsseImport, LoadAndDcModelsAreNotExciters) {
  dyr += "101 'EXTLBL' 1 0.1 0.1 /\n101 'ACMTBL' 1 0.1 /\n'LINK' 'DCTC1T' 1 0.1 /\n";
  EXPECT_EQ(import_case().units.at(0).machine.exciter_gain, 150);
  EXPECT_THAT(notes, HasSubstr("The model EXTLBL is omitted"));
}

TEST_F(PsseImport, RefusesTooManyGeneratorsBeforeItReadsTheirModels) {
  std::string generators;
  for (std::size_t index = 0; index < max_unit_count; ++index) {
    generators += "101,'X" + std::to_string(index) + "',1\n";
  }
  raw.insert(raw.find('\n', raw.find("BEGIN GENERATOR")) + 1, generators);
  dyr = "'";
  EXPECT_INPUT_ERROR(import_case(), "the main island must have 1 to 640 generators, got 64");
}

TEST_F(PsseImport, EquivalentMachineKeepsItsInertiaAndDamping) {
  replace_text(dyr, "105 'GENCLS' 1  2.0 0.0", "105 'GENCLS' 1  400 40");
  const Unit unit = import_case().units.at(3);
  EXPECT_NEAR(unit.get_kinetic_energy_mw_s(), 4000, 1);
  EXPECT_NEAR(unit.max_mw / unit.droop_pu, 400, 1);
}

TEST_F(PsseImport, RefusesABadDyrFile) {
  const std::string original = dyr;
  for (const auto& [old_text, new_text, message] :
       {std::tuple("0.22 0.15 0.1 0.4 /", "/", "case.dyr line 2: X2 of GENROU (field 14)"),
        {"103 'EXST1' H", "101 'EXST1' 1", "line 7: G101-1 already has the model SEXS from line 4"},
        {"4.5 / a comment", "4.5", "line 4: the record has no closing / before line 5"},
        {"999 'GENCLS' 1  2.0 0.0 /", "999", "line 12: the record has no closing /"}}) {
    dyr = original;
    replace_text(dyr, old_text, new_text);
    EXPECT_INPUT_ERROR(import_case(), message);
  }
  dyr = std::string("\xFF\xFE/\0", 4);
  EXPECT_INPUT_ERROR(import_case(), "case.dyr: the file is binary or UTF-16");
  dyr = "999 'GENCLS' 1 2 0 /";
  EXPECT_INPUT_ERROR(import_case(), "no record is a model of a generator");
}

}  // namespace
}  // namespace zomara
