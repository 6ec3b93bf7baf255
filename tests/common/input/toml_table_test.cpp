#include "common/input/system_options.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

SystemOptions parse_options(std::string_view text) {
  return read_system_options(TomlTable::parse(text, "case.toml"));
}

TEST(TomlTable, ErrorsNameFileLineAndCause) {
  const TomlTable table = TomlTable::parse("a = 1.5\nb = true\nc = nan\nd = 1\n", "case.toml");
  EXPECT_INPUT_ERROR(table.get_integer("a", {}), "case.toml line 1: a must be an integer, got 1.5");
  EXPECT_INPUT_ERROR(table.get_number("b", {}), "line 2: b must be a number, got true");
  EXPECT_INPUT_ERROR(table.get_number("c", {0, 1}), "line 3: c must be from 0 to 1");
  EXPECT_INPUT_ERROR(table.get_string("e"), "missing key \"e\"");
  EXPECT_INPUT_ERROR(table.reject_unknown_keys(), "line 4: unknown key \"d\"");
  EXPECT_INPUT_ERROR(table.get_boolean("d"), "line 4: d must be true or false");
}

TEST(TomlTable, DeeplyNestedKeyIsRefused) {
  std::string key;
  for (int depth = 0; depth < 100'000; ++depth) {
    key += "a.";
  }
  EXPECT_INPUT_ERROR(TomlTable::parse(key + "a = 1", "case.toml"), "at most 256 periods");
}

TEST(SystemOptionsFile, LimitsScaleWithNominalFrequencyAndRoundTrip) {
  const SystemOptions options = parse_options(
      format_system_options(parse_options("scheme = \"local_rocof\"\n[system]\nnominal_hz = "
                                          "60\nmaximum_hz = 61\nstart_in_shadow = true")));
  EXPECT_EQ(options.scheme, Scheme::local_rocof);
  EXPECT_EQ(options.nominal_hz, 60);
  EXPECT_DOUBLE_EQ(options.minimum_hz, 58.56);
  EXPECT_EQ(options.maximum_hz, 61);
  EXPECT_TRUE(options.start_in_shadow);
}

TEST(SystemOptionsFile, UnorderedLimitsAreRefused) {
  EXPECT_INPUT_ERROR(parse_options("[system]\nminimum_hz = 49.9"),
                     "line 2: minimum_hz (49.9) must be less than steady_minimum_hz (49.8)");
}

TEST(SystemOptionsFile, ProtectionSettingsInTheWrongUnitAreRefused) {
  for (const std::string assignment :
       {"undervoltage_pu = 70", "undervoltage_pu = 0", "min_breaker_time_s = 0",
        "max_breaker_time_s = 80", "measurement_window_cycles = 0.04",
        "measurement_window_cycles = 40", "network_delay_s = 20", "standalone_loss_mw = 0"}) {
    EXPECT_INPUT_ERROR(parse_options("[system]\n" + assignment),
                       "line 2: " + assignment.substr(0, assignment.find(' ')) + " must be from");
  }
}

TEST(SystemOptionsFile, BreakerTimesMayBeEqualButNotReversed) {
  EXPECT_INPUT_ERROR(parse_options("[system]\nmax_breaker_time_s = 0.04"),
                     "line 2: min_breaker_time_s (0.05) must not exceed max_breaker_time_s (0.04)");
  EXPECT_EQ(parse_options("[system]\nmax_breaker_time_s = 0.05").max_breaker_time_s, 0.05);
}

TEST(SystemOptionsFile, RemovedKeysNameTheUpgradeStep) {
  EXPECT_INPUT_ERROR(parse_options("[system]\nstep_reference_mw = 170"),
                     "line 2: step_reference_mw was removed");
  EXPECT_INPUT_ERROR(parse_options("[system]\nuse_step_evidence = false"),
                     "delete it from [system]");
}

}  // namespace
}  // namespace zomara
