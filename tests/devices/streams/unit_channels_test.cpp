#include "devices/streams/stream_session_fixture.hpp"
#include "support/unit_sample_matcher.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::FloatNear;
using testing::HasSubstr;
using testing::IsNan;

/// A stream with no feeder. The first unit has phasors, and the second analogs and a 52b contact.
struct UnitChannelsTest : StreamSessionTest {
  UnitChannelsTest() {
    const DeviceAddress stream = rows[0].stream;
    rows.clear();
    unit_rows = {{.unit_name = "G1",
                  .stream = stream,
                  .station = "North",
                  .voltage_channel = "V1",
                  .current_channel = "I1",
                  .status_channel = "52a"},
                 {.unit_name = "G2",
                  .stream = stream,
                  .station = "South",
                  .mw_channel = "P",
                  .mvar_channel = "P",
                  .power_scale = -0.001,
                  .status_channel = "52A",
                  .is_status_inverted = true}};
  }

  UnitStatus read_status(int first_status = 0) {
    angle_rad += 0.01;
    deliver_data(make_data(49.9, first_status));
    return output.samples.back().units.at(0).status;
  }
};

TEST_F(UnitChannelsTest, ReadsPowerAndStatusInEveryFormat) {
  for (format = 0; format < 16; ++format) {
    start_session();
    deliver_data(make_data());
    EXPECT_THAT(output.samples.at(0).units,
                ElementsAre(match_unit_sample(UnitStatus::online, FloatNear(3, 0.01),
                                              FloatNear(5.196, 0.01)),
                            match_unit_sample(UnitStatus::offline, 1.5, 1.5)));
    EXPECT_FALSE(session->find_fault(now));
  }
  format = 15;
  digital_word = 0xfff7;
  EXPECT_EQ(read_status(), UnitStatus::offline);
}

TEST_F(UnitChannelsTest, InterpolatesPowerAndTakesLaterStatus) {
  options.frames_per_s = rate = 25;
  start_session();
  deliver_data(make_data());
  now += sample_period;
  analog_kw = -500;
  digital_word = 0;
  deliver_data(make_data());
  ASSERT_EQ(output.samples.size(), 3);
  EXPECT_EQ(output.samples[1].units[0].status, UnitStatus::offline);
  EXPECT_FLOAT_EQ(output.samples[1].units[1].output_mw, 1);
}

TEST_F(UnitChannelsTest, InvalidFrameHasUnknownStatusAndNanValues) {
  start_session();
  digital_word = 0;
  for (const int status : {0x8000, 0x4000, 0x2000, 0x1000, 0x0200, 0x01c0}) {
    read_status(status);
    EXPECT_THAT(output.samples.back().units[0],
                match_unit_sample(UnitStatus::unknown, IsNan(), IsNan()));
    EXPECT_EQ(output.samples.back().units[1].status, UnitStatus::online);
  }
  analog_kw = NAN;
  read_status();
  EXPECT_EQ(output.samples.back().units[1].status, UnitStatus::unknown);
}

TEST_F(UnitChannelsTest, RepeatedFramesAreStaleUnlessPowerIsZero) {
  analog_kw = 0;
  start_session();
  for (int count = 0; count < 40; ++count) {
    deliver_data(make_data());
  }
  EXPECT_EQ(output.samples[9].units[0].status, UnitStatus::online);
  EXPECT_THAT(output.samples.back().units,
              ElementsAre(Field(&UnitSample::status, UnitStatus::unknown),
                          Field(&UnitSample::status, UnitStatus::offline)));
  EXPECT_EQ(session->find_fault(now).value().description,
            "Stream tcp://10.0.0.5:4712/7: unit G1: frames repeat the same values");
  EXPECT_THAT(get_fault_description(), HasSubstr("unit G2: no frames arrive"));
}

TEST_F(UnitChannelsTest, SpontaneousPmuNeedsConfigurationAfterSilenceOrFlag) {
  unit_rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
  start_session();
  EXPECT_EQ(read_status(), UnitStatus::online);
  now += 2s;
  EXPECT_EQ(read_status(), UnitStatus::unknown);
  EXPECT_EQ(read_status(), UnitStatus::unknown);
  deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  EXPECT_EQ(read_status(), UnitStatus::online);
  EXPECT_EQ(read_status(0x0400), UnitStatus::unknown);
}

TEST_F(UnitChannelsTest, WrongMappingIsNamedAndSparesOtherUnit) {
  const auto expect_fault = [&](const std::string& expected) {
    start_session();
    for (int count = 0; count < 30; ++count) {
      EXPECT_EQ(read_status(), UnitStatus::unknown);
    }
    EXPECT_THAT(session->find_fault(now).value().description, HasSubstr("unit G1: " + expected));
  };
  unit_rows[0].current_channel = "P";
  expect_fault("current_channel \"P\" is not a current phasor");
  unit_rows[0].current_channel = "I1";
  unit_rows[0].status_channel = "52B";
  expect_fault("status_channel \"52B\" has 0 matches among: 52A");
  EXPECT_EQ(output.samples.back().units[1].status, UnitStatus::offline);
  unit_rows[0].status_channel = "52A";
  valid_inputs = 7;
  expect_fault("DIGUNIT does not mark status_channel \"52A\" as a valid input");
}

}  // namespace
}  // namespace zomara
