#include "devices/streams/stream_session.hpp"

#include <complex>
#include <numbers>
#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "devices/streams/stream_session_fixture.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

TEST_F(StreamSessionTest, SavedConfigurationServesTheNextSessionUntilItChanges) {
  rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
  start_session();
  const std::string saved_frame = output.configuration_frame.value();
  session.emplace(PointRows{rows}, options, now);
  deliver_bytes(saved_frame);
  session->start_connection({now}, output);
  deliver_data(make_data());
  EXPECT_NEAR(output.samples.at(0).measurements[0].frequency_hz, 49.9, 1e-5);
  constexpr int configuration_change_flag = 0x400;
  deliver_data(make_data(49.9, configuration_change_flag));
  EXPECT_EQ(output.configuration_frame, "");
}

TEST_F(StreamSessionTest, FramesBeyondTheConfiguredLatencyAreUsedAndRaiseAFault) {
  options.frame_latency_s = 0.05;
  for (const Duration age : {40ms, 60ms}) {
    start_session();
    for (int index = 0; index < 50; ++index) {
      angle_rad += 0.001;
      deliver_data(make_data(), age);
    }
    EXPECT_EQ(output.samples.size(), 50);
    EXPECT_EQ(session->find_fault(now).has_value(), age > 50ms);
  }
  EXPECT_THAT(get_fault_description(), HasSubstr("frame_latency_s (0.050)"));
}

TEST_F(StreamSessionTest, DecodesEveryNumberFormat) {
  for (format = 0; format < 16; ++format) {
    SCOPED_TRACE(format);
    start_session();
    deliver_data(make_data());
    const std::vector<Measurement>& measurements = output.samples.at(0).measurements;
    EXPECT_NEAR(measurements[1].frequency_hz, 49.9, 1e-5);
    EXPECT_NEAR(measurements[0].voltage_pu, 1.0497, 1e-4);
    EXPECT_NEAR(measurements[0].load_mw, 3, 1e-3);
    EXPECT_NEAR(measurements[1].load_mw, 1.5, 1e-9);
  }
}

TEST_F(StreamSessionTest, ResamplesARampFromEveryRate) {
  for (const int frame_rate : {25, 30, 50, 60, 100, 120}) {
    rate = frame_rate;
    options.frames_per_s = 25;
    start_session();
    const GridTime start = now;
    for (int index = 0; index <= rate; ++index) {
      now = start + Duration(1s) * index / rate;
      angle_rad = -std::numbers::pi * std::pow(to_seconds(now - start), 2);
      deliver_frame(PhasorFrameType::data, make_data(50 - to_seconds(now - start)));
    }
    for (int index = 1; index <= 50; ++index) {
      EXPECT_NEAR(output.samples.at(index).measurements[0].frequency_hz, 50.01 - 0.02 * index,
                  1e-4);
    }
  }
}

TEST_F(StreamSessionTest, FrequencyKeepsAWholePhaseJumpAtEveryRate) {
  for (const int frame_rate : {25, 30, 50, 60, 100, 120}) {
    options.frames_per_s = rate = frame_rate;
    start_session();
    const GridTime start = now;
    for (int index = 0; index <= rate; ++index) {
      now = start + Duration(1s) * index / rate;
      angle_rad = -2 * std::numbers::pi * (to_seconds(now - start) + (index > 7 ? 0.01 : 0));
      deliver_frame(PhasorFrameType::data, make_data(49));
    }
    ASSERT_EQ(output.samples.size(), 51) << rate;
    double turn_count = 0;
    for (int index = 0; index <= 50; ++index) {
      EXPECT_EQ(output.samples[index].time, start + index * sample_period);
      turn_count += 0.02 * (output.samples[index].measurements[0].frequency_hz - 49);
    }
    EXPECT_NEAR(turn_count, -0.01, 1e-5) << rate;
    EXPECT_NEAR(output.samples[49].measurements[0].frequency_hz, 49, 1e-4) << rate;
  }
}

TEST_F(StreamSessionTest, ProducesNoSampleFromALostOrRepeatedFrame) {
  start_session();
  deliver_data(make_data());
  deliver_data(make_data(), sample_period);
  deliver_data(make_data());
  ASSERT_EQ(output.samples.size(), 2);
  EXPECT_EQ(output.samples[1].time - output.samples[0].time, 2 * sample_period);
}

TEST_F(StreamSessionTest, StatusFlagsBlockOnlyTheirStation) {
  for (const int status : {0x8000, 0x4000, 0x2000, 0x1000, 6 << 6, 7 << 6}) {
    start_session();
    now += 600ms;
    deliver_data(make_data(48, status));
    EXPECT_TRUE(std::isnan(output.samples.at(0).measurements[0].frequency_hz));
    EXPECT_TRUE(std::isnan(output.samples[0].measurements[0].voltage_pu));
    EXPECT_TRUE(output.samples[0].measurements[1].is_valid());
    EXPECT_EQ(session->find_fault(now).value().feeders, std::vector{FeederId{4}});
  }
}

TEST_F(StreamSessionTest, TimeQualityMustBeWithinOneMillisecond) {
  const FrameDecoder decoder(parse_configuration(make_configuration()), {rows[0].measurement},
                             options);
  EXPECT_TRUE(
      decoder.decode_frame({.time_quality = 0x17, .body = make_data()}).measurements[0].is_valid());
  EXPECT_FALSE(
      decoder.decode_frame({.time_quality = 8, .body = make_data()}).measurements[0].is_valid());
}

TEST_F(StreamSessionTest, DropsLateAndEarlyFramesAndThenReconnects) {
  start_session();
  deliver_data(make_data(), -20ms);
  EXPECT_THAT(get_fault_description(), HasSubstr("ahead of the host's clock"));
  EXPECT_FALSE(session->needs_reconnection(now));
  now += 1s;
  deliver_data(make_data(), 120ms);
  EXPECT_THAT(get_fault_description(), HasSubstr("more than 100 ms"));
  EXPECT_TRUE(session->needs_reconnection(now));
  EXPECT_TRUE(output.samples.empty());
}

TEST_F(StreamSessionTest, ContinuesThroughALeapSecond) {
  start_session();
  deliver_data(make_data());
  utc_step = -1s;
  deliver_data(make_data());
  EXPECT_EQ(output.samples.at(1).time, now);
}

TEST_F(StreamSessionTest, ContinuesThroughALargeStepOfUtcWithOrWithoutThePmu) {
  start_session();
  utc_step = 1h;
  for (const Duration pmu_lag : {1h, 0h}) {
    deliver_data(make_data(), pmu_lag);
    ASSERT_FALSE(output.samples.empty());
    EXPECT_EQ(output.samples.back().time, now);
  }
}

TEST_F(StreamSessionTest, ForbidsAClockResetIfThePmuAgreesWithTheClockOrFrequencyIsAbnormal) {
  start_session();
  utc_step = 1h;
  deliver_data(make_data(), 1h);
  EXPECT_TRUE(session->forbids_clock_reset(now));
  now += 1s;
  deliver_data(make_data(50));
  EXPECT_FALSE(session->forbids_clock_reset(now));
  deliver_data(make_data(49.5));
  EXPECT_TRUE(session->forbids_clock_reset(now));
}

TEST_F(StreamSessionTest, OnlyAPmuThatAgreesWithTheSampleClockConfirmsIt) {
  start_session();
  utc_step = 1h;
  deliver_data(make_data());
  EXPECT_FALSE(session->has_confirmed_clock());
  deliver_data(make_data(), 1h);
  deliver_data(make_data());
  EXPECT_TRUE(session->has_confirmed_clock());
}

TEST_F(StreamSessionTest, SpontaneousStreamNeedsItsConfigurationAgainAfterAJumpInASilence) {
  rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
  start_session();
  deliver_data(make_data());
  now += 3s;
  deliver_data(make_data());
  EXPECT_EQ(output.samples.back().time, now);
  now += 3s;
  output = {};
  analog_kw *= 2;
  angle_rad += 0.001;
  deliver_data(make_data());
  deliver_data(make_data());
  EXPECT_TRUE(output.samples.at(1).measurements[0].is_valid());
  EXPECT_FALSE(output.samples.at(1).measurements[1].is_valid());
  deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  now += 3s;
  angle_rad += 0.001;
  deliver_data(make_data());
  EXPECT_TRUE(output.samples.at(2).measurements[1].is_valid());
}

TEST_F(StreamSessionTest, RejectsASmallChangeOfScaleInASpontaneousStream) {
  rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
  start_session();
  deliver_data(make_data());
  now += 3s;
  output = {};
  analog_kw = analog_kw * 6 / 5;
  angle_rad += 0.001;
  deliver_data(make_data());
  deliver_data(make_data());
  EXPECT_FALSE(output.samples.at(1).measurements[1].is_valid());
}

TEST_F(StreamSessionTest, RejectsAChangeOfScaleThatTheLoadCouldHaveMadeInALongSilence) {
  rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
  start_session();
  deliver_data(make_data());
  now += 2min;
  output = {};
  analog_kw = analog_kw * 6 / 5;
  angle_rad += 0.001;
  deliver_data(make_data());
  deliver_data(make_data());
  EXPECT_FALSE(output.samples.at(1).measurements[1].is_valid());
  // A change of the load can have hidden one of the scale.
  EXPECT_FALSE(output.samples.at(1).measurements[0].is_valid());
}

struct SpontaneousFlagTest : StreamSessionTest {
  SpontaneousFlagTest() {
    rows[0].stream = {"udp", "10.0.0.5", 4712, 7, 4713};
    start_session();
  }

  /// Returns whether the last of three frames with `status` gives the second feeder a valid sample.
  bool deliver_status(int status) {
    for (int count = 0; count < 3; ++count) {
      output = {};
      angle_rad += 0.001;
      std::string frame = encode_phasor_frame(PhasorFrameType::data, 7, now += sample_period,
                                              make_data(50, status));
      frame[1] = static_cast<char>(version);
      frame.resize(frame.size() - 2);
      append_integer(frame, compute_checksum(frame));
      deliver_bytes(frame);
    }
    return !output.samples.empty() && output.samples.back().measurements[1].is_valid();
  }

  void deliver_configuration(char change_count) {
    std::string body = make_configuration();
    body[body.size() - 3] = change_count;  // The last station's CFGCNT.
    deliver_frame(PhasorFrameType::configuration_2, body);
  }

  static constexpr int change_flag = 0x400;
  int version = 2;
};

TEST_F(SpontaneousFlagTest, AnnouncedChangeWithItsConfigurationLosesNoSample) {
  EXPECT_TRUE(deliver_status(0));
  EXPECT_TRUE(deliver_status(change_flag));
  deliver_configuration(1);
  EXPECT_TRUE(deliver_status(0));
}

TEST_F(SpontaneousFlagTest, RepeatOfTheOldConfigurationDoesNotCoverTheChange) {
  EXPECT_TRUE(deliver_status(change_flag));
  deliver_configuration(0);
  EXPECT_FALSE(deliver_status(0));
  deliver_configuration(1);
  EXPECT_TRUE(deliver_status(0));
  EXPECT_TRUE(deliver_status(change_flag));
  EXPECT_FALSE(deliver_status(0));
}

TEST_F(SpontaneousFlagTest, JumpAtTheAnnouncementNeedsAConfiguration) {
  EXPECT_TRUE(deliver_status(0));
  analog_kw *= 2;
  EXPECT_FALSE(deliver_status(change_flag));
}

TEST_F(SpontaneousFlagTest, FlagOfThe2005EditionRisesAtTheChange) {
  version = 1;
  EXPECT_TRUE(deliver_status(0));
  EXPECT_FALSE(deliver_status(change_flag));
  deliver_configuration(1);
  EXPECT_TRUE(deliver_status(change_flag));
  EXPECT_TRUE(deliver_status(0));
  deliver_configuration(2);
  EXPECT_TRUE(deliver_status(change_flag));
}

TEST_F(StreamSessionTest, OneStationsConfigurationFlagDoesNotHideAnothers) {
  start_session();
  deliver_data(make_data(50, 0x400));
  deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  std::string body = make_data(50, 0x400);
  body[body.size() / 2] = 4;  // The second station's STAT.
  deliver_data(body);
  EXPECT_TRUE(output.samples.empty());
}

TEST_F(StreamSessionTest, ReassemblesFramesAndRecoversFromACorruptOne) {
  start_session();
  const std::string frame = encode_phasor_frame(PhasorFrameType::data, 7, now, make_data());
  deliver_bytes(frame.substr(0, 20) + "junk" + frame.substr(24));
  EXPECT_THAT(get_fault_description(), HasSubstr("checksum"));
  for (const char byte : frame) {
    EXPECT_TRUE(output.samples.empty());
    deliver_bytes({&byte, 1});
  }
  EXPECT_EQ(output.samples.size(), 1);
}

TEST_F(StreamSessionTest, UsesNoDataUntilAChangedConfigurationIsRead) {
  start_session();
  deliver_data(make_data(50, 0x400));
  deliver_data(make_data(50, 0x400));
  EXPECT_TRUE(output.samples.empty());
  EXPECT_EQ(output.command_frames.at(2)[15], 5);
  format = 0;
  deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  deliver_data(make_data(50, 0x400));
  EXPECT_EQ(output.samples.size(), 1);
}

TEST_F(StreamSessionTest, NamesWhatAConfigurationLacks) {
  const auto expect_refusal = [&](const std::string& expected) {
    start_session();
    deliver_data(make_data());
    EXPECT_THAT(get_fault_description(), HasSubstr(expected));
    EXPECT_TRUE(output.samples.empty() || !output.samples[0].measurements[0].is_valid());
  };
  rows[0].measurement.voltage_channel = "I1";
  expect_refusal("not a voltage phasor");
  rows[0].measurement.load_channel = "I9";
  expect_refusal("load_channel \"I9\" has 0 matches among: V1, I1, P");
  EXPECT_TRUE(output.samples.at(0).measurements[1].is_valid());
  options.nominal_hz = 60;
  expect_refusal("FNOM is 50 Hz, and nominal_hz is 60");
  options.nominal_hz = 50;
  rows[0].measurement.station.clear();
  expect_refusal("2 matches among: North, South");
  rate = 60;
  expect_refusal("DATA_RATE is 60, and frames_per_s is 50");
  rate = 10;
  expect_refusal("DATA_RATE must be from 25 to 120, got 10");
}

TEST_F(StreamSessionTest, RecoversFromMutatedFramesWithValidChecksums) {
  std::mt19937 random(1);
  const auto mutate_body = [&](std::string body) {
    body[random() % body.size()] = static_cast<char>(random());
    return random() % 8 == 0 ? body.substr(0, random() % body.size()) : body;
  };
  start_session();
  for (int round = 0; round < 5000; ++round) {
    deliver_frame(PhasorFrameType::configuration_2, mutate_body(make_configuration()));
    deliver_data(mutate_body(make_data()));
  }
  deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  deliver_data(make_data());
  EXPECT_EQ(output.samples.back().time, now);
}

TEST_F(StreamSessionTest, AbsentIntegerIsInvalid) {
  for (format = 0; format < 2; ++format) {
    start_session();
    constexpr std::size_t current_offset = 6;
    deliver_data(make_data().replace(current_offset, 4, std::string("\x80\0\x80\0", 4)));
    EXPECT_FALSE(output.samples.at(0).measurements[0].is_valid());
    EXPECT_TRUE(output.samples.at(0).measurements[1].is_valid());
  }
}

TEST_F(StreamSessionTest, ModifiedDataIsInvalid) {
  start_session();
  deliver_data(make_data(49.9, 0x200));
  EXPECT_FALSE(output.samples.at(0).measurements[0].is_valid());
  EXPECT_THAT(get_fault_description(), HasSubstr("modified"));
}

TEST_F(StreamSessionTest, RepeatedValuesWithoutAFlagAreInvalid) {
  start_session();
  for (int index = 0; index < 250; ++index) {
    deliver_data(make_data());
  }
  EXPECT_FALSE(output.samples.back().measurements[0].is_valid());
  EXPECT_THAT(get_fault_description(), HasSubstr("repeat"));
  angle_rad += 0.001;
  deliver_data(make_data());
  EXPECT_TRUE(output.samples.back().measurements[0].is_valid());
}

TEST(FreezeDetector, KeepsADeadBusAndAnOpenFeederOfALiveOne) {
  FreezeDetector detector;
  std::vector<Measurement> frame;
  for (int index = 0; index < 20; ++index) {
    frame = {{50, 1, 0, 0.5}, {50, 1, 2 + index * 1e-4, 0.5}, {50, 0, 0, 0}, {50, 1, 2, 0.7}};
    detector.invalidate_repeats(GridTime(1000s) + index * sample_period, frame);
  }
  for (std::size_t index = 0; index < frame.size(); ++index) {
    EXPECT_EQ(frame[index].is_valid(), index < 3);
  }
}

TEST_F(StreamSessionTest, WaitsLongerForTheFirstFrame) {
  start_session();
  EXPECT_FALSE(session->needs_reconnection(now + 3s));
  deliver_data(make_data());
  EXPECT_TRUE(session->needs_reconnection(now + 1s));
}

TEST_F(StreamSessionTest, DatagramDoesNotInterruptAPartialTcpFrame) {
  rows[0].stream.local_port = 5000;
  start_session();
  const std::string configuration =
      encode_phasor_frame(PhasorFrameType::configuration_2, 7, now, make_configuration());
  output = {};
  deliver_bytes(configuration.substr(0, 30));
  session->handle_datagram({now, now.time_since_epoch()},
                           encode_phasor_frame(PhasorFrameType::data, 7, now, make_data()), output);
  EXPECT_EQ(output.samples.size(), 1);
  deliver_bytes(configuration.substr(30));
  EXPECT_EQ(output.command_frames.size(), 1);
  EXPECT_FALSE(output.configuration_frame);
}

}  // namespace
}  // namespace zomara
