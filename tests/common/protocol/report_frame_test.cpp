#include "common/protocol/report_frame.hpp"

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "common/protocol/delta_table.hpp"
#include "common/protocol/frame_assembler.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/uplink_schedule.hpp"

namespace zomara {
namespace {

constexpr GridTime start_time{1'735'689'600s};
constexpr NodeId concentrator{Role::concentrator, 1};

/// A healthy relay's, with a sensor's noise.
Report make_report(std::uint32_t feeder, int sample_index, Random& random) {
  const auto load_mw = static_cast<float>(Random(feeder).draw_uniform(0.5, 3));
  const auto draw_noise = [&] { return static_cast<float>(1e-3 * random.draw_normal()); };
  return {.sample_time = start_time + sample_index * sample_period,
          .boot_id = to_relay_boot_id(Random(feeder, 1)()),
          .monotonic_time = MonotonicTime(500h + sample_index * sample_period),
          .table_version = TableVersion{1'000'000},
          .feeder = FeederId{feeder},
          .table_age_ms = 900U + 20 * sample_index,
          .frequency_hz = 50 + draw_noise(),
          .voltage_pu = 1.01F + draw_noise(),
          .load_mw = load_mw,
          .sampled_load_mw = load_mw * (1.01F + draw_noise()),
          .breaker = BreakerState{},
          .movement_count = 0,
          .steady_ms = UINT16_MAX,
          .is_adaptive = true,
          .protection = {
              .readiness = Readiness::ready, .is_sample_valid = true, .operable_breakers = 0x3ff}};
}

SampledMessage make_reading(std::int64_t sample_index, bool is_online) {
  auto message = std::make_shared<wire::Message>();
  wire::MeterReading& reading = *message->mutable_meter_reading();
  reading.set_sample_index(sample_index);
  reading.set_is_online(is_online);
  if (!is_online) {
    reading.set_offset_mw(-3.5F);
    reading.set_energy_mwh(0);
    reading.set_has_trip_command(true);
  }
  for (std::int64_t index = sample_index; index > sample_index - 4; --index) {
    reading.add_output_mw(index == 99 ? NAN : 1.2345F * static_cast<float>(index));
    reading.add_output_mvar(-static_cast<float>(index));
  }
  return {{Role::meter, 7}, message};
}

SampledMessage make_status(std::uint32_t feeder, std::int64_t read_ns, std::uint32_t count) {
  auto message = std::make_shared<wire::Message>();
  message->mutable_relay_status()->set_read_ns(read_ns);
  message->mutable_relay_status()->set_synced_mask(~0ULL);
  for (const std::uint32_t value : {0U, 0U, count, UINT32_MAX}) {
    message->mutable_relay_status()->add_operation_counts(value);
  }
  return {{Role::relay, feeder}, message};
}

std::vector<ReportFrame> take_frames(FrameAssembler& assembler) {
  std::vector<ReportFrame> frames;
  assembler.send_frames([&](NodeId /*destination*/, std::string_view payload) {
    EXPECT_LE(payload.size(), max_message_size);
    frames.push_back(decode_report_frame(payload).value());
  });
  return frames;
}

TEST(DeltaTable, KeepsAnyValues) {
  Random random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<std::int64_t> cells(3 * random.draw_index(20));
    for (std::size_t index = 0; index < cells.size(); ++index) {
      cells[index] = static_cast<std::int64_t>(random()) >> (index % 3 == 0 ? 63 : trial % 64);
    }
    BitWriter writer;
    write_delta_table(cells, 3, writer);
    const std::string bytes = std::move(writer).take_bytes();
    BitReader reader(bytes);
    ASSERT_EQ(read_delta_table(3, reader), cells);
    ASSERT_TRUE(reader.is_at_end());
  }
}

TEST(ReportFrame, RoundsMeasurementsAndKeepsEveryOtherField) {
  Random random(2);
  ReportFrame frame{{make_report(4, 0, random), make_report(4, 2, random), {}}};
  frame.reports[1].breaker = BreakerState{UINT32_MAX, true};
  frame.reports[1].load_mw = -3.3F;
  frame.reports[1].alarms = 0xff;
  frame.reports[1].load_age_ms = 77;
  frame.reports[1].protection = {~0ULL, Readiness::switched, false, 5, 1ULL << 63, true};
  const ReportFrame decoded = decode_report_frame(encode_report_frame(frame).value()).value();
  ASSERT_EQ(decoded.reports.size(), frame.reports.size());
  for (std::size_t index = 0; index < frame.reports.size(); ++index) {
    const Report& expected = frame.reports[index];
    Report actual = decoded.reports[index];
    EXPECT_NEAR(std::exchange(actual.frequency_hz, expected.frequency_hz), expected.frequency_hz,
                31e-6);
    EXPECT_NEAR(std::exchange(actual.voltage_pu, expected.voltage_pu), expected.voltage_pu, 16e-6);
    for (float Report::*field : {&Report::load_mw, &Report::sampled_load_mw}) {
      EXPECT_NEAR(std::exchange(actual.*field, expected.*field), expected.*field,
                  std::abs(expected.*field) / 16384);
    }
    const Duration error =
        expected.monotonic_time - std::exchange(actual.monotonic_time, expected.monotonic_time);
    EXPECT_TRUE(error >= 0s && error < 1050us);
    EXPECT_EQ(actual, expected);
  }
}

TEST(ReportFrame, KeepsMeterReadingsAndStatusesExactly) {
  const ReportFrame frame{.messages = {make_status(3, 5, 9), make_reading(100, true),
                                       make_reading(101, false), make_reading(110, false)}};
  const ReportFrame decoded = decode_report_frame(encode_report_frame(frame).value()).value();
  ASSERT_EQ(decoded.messages.size(), frame.messages.size());
  for (std::size_t index = 0; index < frame.messages.size(); ++index) {
    EXPECT_EQ(decoded.messages[index].sender, frame.messages[index].sender);
    EXPECT_EQ(decoded.messages[index].message->SerializeAsString(),
              frame.messages[index].message->SerializeAsString());
  }
}

TEST(ReportFrame, RejectsTruncatedOrExtendedBytesAndAnotherVersion) {
  Random random(3);
  const std::string bytes =
      encode_report_frame({{make_report(1, 0, random)}, {make_status(3, 5, 9)}}).value();
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_report_frame(bytes.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_report_frame(bytes + '\0'));
  EXPECT_FALSE(decode_report_frame('\2' + bytes.substr(1)));
}

TEST(ReportFrame, HalfOfTenRelaysTakeLessThanTwoPlainReports) {
  Random random(4);
  ReportFrame frame;
  for (std::uint32_t feeder = 19'990; feeder < 20'000; feeder += 2) {
    frame.reports.push_back(make_report(feeder, 0, random));
  }
  EXPECT_LE(encode_report_frame(frame).value().size(), 110);
}

TEST(FrameAssembler, DropsRepeatsAndSplitsWhatExceedsADatagram) {
  Random random(5);
  FrameAssembler assembler;
  for (int index = 0; index < 64 * 20 * 2; ++index) {
    assembler.add_report(concentrator, make_report(index % 64, index / 64 % 20, random));
  }
  std::size_t report_count = 0;
  for (const ReportFrame& frame : take_frames(assembler)) {
    report_count += frame.reports.size();
  }
  EXPECT_EQ(report_count, 64 * 20);
  EXPECT_TRUE(take_frames(assembler).empty());
}

TEST(FrameAssembler, KeepsTheNewestOfEqualStatusesAndSendsAReadingToTwoConcentrators) {
  FrameAssembler assembler;
  for (const SampledMessage& status : {make_status(1, 10, 0), make_status(2, 30, 0),
                                       make_status(3, 20, 0), make_status(4, 5, 1)}) {
    assembler.add_message(concentrator, status);
  }
  const ReportFrame frame = take_frames(assembler).at(0);
  ASSERT_EQ(frame.messages.size(), 2);
  EXPECT_EQ(frame.messages[0].sender.index, 2);
  EXPECT_EQ(frame.messages[1].sender.index, 4);
  assembler.add_meter_reading(to_uplink(UnitId{7}), 12, make_reading(100, true));
  EXPECT_EQ(take_frames(assembler).size(), 2);
}

TEST(FrameAssembler, LimitedLinkCarriesAtMostHalfASecondOfEachSource) {
  Random random(6);
  FrameAssembler assembler;
  assembler.add_report(concentrator, make_report(1, 0, random));
  for (int index = 0; index < 80; ++index) {
    assembler.add_report(concentrator, make_report(2, index, random));
    assembler.add_message(concentrator, make_reading(200 + index, true));
  }
  assembler.thin_reports();
  const std::vector<ReportFrame> frames = take_frames(assembler);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].reports.size(), 1 + 25);
  EXPECT_EQ(frames[0].reports.back().sample_time, start_time + 79 * sample_period);
  ASSERT_EQ(frames[0].messages.size(), 25);
  EXPECT_EQ(frames[0].messages.back().message->meter_reading().sample_index(), 279);
}

TEST(FrameAssembler, SplitFramesDivideTheMetersAndNotTheirSamples) {
  FrameAssembler assembler;
  for (int index = 0; index < 32 * 20; ++index) {
    assembler.add_message(concentrator, {to_node(to_id<UnitId>(index % 32)),
                                         make_reading(200 + index / 32, true).message});
  }
  const std::vector<ReportFrame> frames = take_frames(assembler);
  ASSERT_GT(frames.size(), 1);
  for (const ReportFrame& frame : frames) {
    EXPECT_EQ(
        std::ranges::count(frame.messages, frame.messages.front().sender, &SampledMessage::sender),
        20);
  }
}

TEST(UplinkSchedule, RepeatedRequestsDelayNeitherFramesNorLogRecordsForLong) {
  UplinkSchedule schedule;
  GridTime now = start_time;
  for (; now < start_time + 10s; now += 5ms) {
    schedule.admit_datagram(now, 64, 130, false);
  }
  EXPECT_LT(schedule.get_frame_time({}), now + 300ms);
  EXPECT_TRUE(schedule.admit_datagram(now, 64, 130, true));
}

TEST(UplinkSchedule, LogRecordsTakeATenthOfTheLinkAndDoNotDisplaceOtherMessages) {
  UplinkSchedule schedule;
  int admitted_count = 0;
  for (GridTime now = start_time; now < start_time + 10s; now += 1ms) {
    admitted_count += schedule.admit_datagram(now, 256, 320, true) ? 1 : 0;
  }
  EXPECT_NEAR(admitted_count, 104, 1);
  EXPECT_TRUE(schedule.admit_datagram(start_time + 10s, 256, 320, false));
  EXPECT_GT(schedule.get_frame_time({}), start_time + 10s + 10ms);
}

}  // namespace
}  // namespace zomara
