#include "ops/replay/recording.hpp"

#include <numbers>

#include <gtest/gtest.h>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "coordinator/reports/report.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

const std::string header = "time_s,frequency_hz,voltage_pu\n";

class RecordingFile : public testing::Test {
 protected:
  std::filesystem::path write_record(std::string_view name, std::string_view content) const {
    std::filesystem::path path = directory_.get_path() / name;
    write_file(path, content);
    return path;
  }

  Recording load_csv(std::string_view text, const RecordingOptions& options = {}) const {
    return load_recording(write_record("trace.csv", text), options);
  }

  Recording load_comtrade(std::string_view configuration, std::string_view data,
                          const RecordingOptions& options = {}) const {
    write_record("trace.DAT", data);
    return load_recording(write_record("trace.cfg", configuration), options);
  }

 private:
  TemporaryDirectory directory_;
};

/// A current, a secondary voltage, a frequency and one status channel.
std::string make_configuration(std::string_view rates, std::string_view format) {
  return fmt::format(
      "station,recorder,1999\r\n4,3A,1D\r\n1,IA,A,,A,1,0,0,-9,9,1,1,P\r\n"
      "2,Bus 1,A,,V,0.01,0,0,-9,9,11000,110,S\r\n3,F1,,,Hz,0.001,50,0,-9,9,11000,110,S\r\n"
      "1,Trip,,,0\r\n50\r\n{}\r\n01/02/2024,10:00:00.000000\r\n01/02/2024,10:00:00.000000\r\n"
      "{}\r\n10\r\n",
      rates, format);
}

template <typename Value>
std::string encode_sample(std::uint32_t number, Value voltage, Value frequency) {
  std::string bytes;
  const auto append_values = [&](auto... values) {
    (bytes.append(reinterpret_cast<const char*>(&values), sizeof(values)), ...);
  };
  append_values(number, number * 2000, Value{7}, voltage, frequency, std::uint16_t{1});
  return bytes;
}

template <typename Value>
std::string encode_samples() {
  return encode_sample<Value>(1, 11000, 10) +
         encode_sample<Value>(2, 11000, std::numeric_limits<Value>::lowest()) +
         encode_sample<Value>(3, 9900, -250);
}

TEST_F(RecordingFile, SkipsAConstantFrequencyChannel) {
  const Recording recording = load_csv("time_s,FNOM (Hz),Freq (Hz)\n0,50,50\n0.02,50,49.9\n");
  EXPECT_NEAR(recording.back().frequency_hz, 49.9, 1e-9);
}

TEST_F(RecordingFile, ReadsSpreadsheetNotation) {
  const Recording recording = load_csv(
      "Time and frequency\nTime_s;Frequency_Hz;Voltage_pu\n1,00;50,01;1\n1,02;49,99;0,98\n");
  ASSERT_EQ(recording.size(), 2);
  EXPECT_EQ(recording[1].time_s, 1.02);
  EXPECT_EQ(recording[1].frequency_hz, 49.99);
}

TEST_F(RecordingFile, ResamplesRampAtEveryRate) {
  for (const int rate_hz : {10, 12, 25, 30, 50, 60, 100, 120, 200, 240}) {
    std::string text = header;
    for (int index = 0; index <= rate_hz; ++index) {
      const double time_s = 1.0 * index / rate_hz;
      text += fmt::format("{:.3f},{},1\n", time_s, 50 - time_s);
    }
    const Recording recording = load_csv(text);
    ASSERT_EQ(recording.size(), 51) << rate_hz;
    for (const RecordedSample& sample : recording) {
      EXPECT_NEAR(sample.frequency_hz, 50 - sample.time_s, 6e-4) << rate_hz;
    }
  }
}

TEST_F(RecordingFile, KeepsGapsZerosAndMissingValuesAtEveryRate) {
  for (const int rate_hz : {10, 30, 50, 240}) {
    std::string text = header;
    for (int index = 0; index <= 5 * rate_hz; ++index) {
      const char* values = index == rate_hz + 2       ? "0,0"
                           : index == 2 * rate_hz + 2 ? "NaN,"
                                                      : "50,1";
      if (index <= 3 * rate_hz || index >= 4 * rate_hz) {
        text += fmt::format("{},{}\n", 1.0 * index / rate_hz, values);
      }
    }
    std::map<std::string, int> counts;
    const Recording recording = load_csv(text);
    for (const RecordedSample& sample : recording) {
      ++counts[fmt::format("{},{}", sample.frequency_hz, sample.voltage_pu)];
      EXPECT_FALSE(sample.time_s > 3.01 && sample.time_s < 3.99) << rate_hz;
    }
    EXPECT_EQ(recording.size(), 251 - 49) << rate_hz;
    EXPECT_THAT(counts, testing::ElementsAre(testing::Key("0,0"), testing::Key("50,1"),
                                             testing::Key("nan,nan")))
        << rate_hz;
  }
}

TEST_F(RecordingFile, ReadsTimeNotations) {
  for (const auto& [column, first, second] : std::vector<std::array<std::string, 3>>{
           {"Timestamp", "2024-12-31T23:59:59.98Z", "2025-01-01T00:00:00Z"},
           {"Date Time", "01/02/2024 12:59:59.980 PM", "01/02/2024 1:00:00.000 PM"},
           {"time", "2024-10-27 02:59:59.99+02:00", "2024-10-27 02:00:00.01+01:00"},
           {"Date,Time", "1.2.2024,\"10:00:00,50\"", "1.2.2024,\"10:00:00,52\""},
           {"Time (ms)", "0", "20"},
           {"timestamp", "1700000000.5", "1700000000.52"},
           {"timestamp", "1700000000500000000", "1700000000520000000"}}) {
    const Recording recording =
        load_csv(fmt::format("{},Freq\n{},50\n{},49.9\n", column, first, second));
    ASSERT_EQ(recording.size(), 2) << first;
    EXPECT_NEAR(recording[1].time_s, 0.02, 1e-9) << first;
    EXPECT_EQ(recording[1].frequency_hz, 49.9) << first;
  }
}

TEST_F(RecordingFile, RejectsAnUnknownTimeUnit) {
  for (const char* column : {"Time (cycles)", "time_cyc", "t [samples]", "Time (ticks)"}) {
    EXPECT_INPUT_ERROR(load_csv(fmt::format("{},Freq\n0,50\n0.02,50\n0.04,50\n", column)),
                       "has an unknown unit");
  }
  EXPECT_NEAR(load_csv("Time (ns),Freq\n0,50\n20000000,50\n").back().time_s, 0.02, 1e-9);
}

TEST_F(RecordingFile, ScalesKilovoltsByNominalOrFirstEnergizedVoltage) {
  std::string text = "Time (s),ROCOF (Hz/s),V angle,Frequency (Hz),Voltage (kV),Bus 2\n";
  for (int index = 0; index < 60; ++index) {
    text += fmt::format("{},0,12,50,{},33000\n", 0.02 * index, index < 30 ? 0.2 : 132);
  }
  EXPECT_EQ(load_csv(text).back().voltage_pu, 1);
  EXPECT_EQ(prepend_steady_history(load_csv(text)).front().voltage_pu, 1);
  EXPECT_EQ(load_csv(text, {.nominal_kv = 120}).back().voltage_pu, 1.1);
  EXPECT_EQ(load_csv(text, {.nominal_kv = 30, .channels = {.voltage = "Bus 2"}}).back().voltage_pu,
            1.1);
  EXPECT_INPUT_ERROR(load_csv(text, {.nominal_kv = 11}), "the voltage is 12 pu");
  EXPECT_INPUT_ERROR(load_csv(text, {.channels = {.voltage = "Bus 3"}}), "named \"Bus 3\"");
}

TEST_F(RecordingFile, RejectsFrequencyThatContradictsNominal) {
  const std::string text = header + "0,0,0\n0.02,60,1\n0.04,60,1\n";
  EXPECT_EQ(load_csv(text, {.nominal_hz = 60}).size(), 3);
  EXPECT_INPUT_ERROR(load_csv(text), "60.00 Hz, which contradicts the nominal frequency of 50 Hz");
  EXPECT_INPUT_ERROR(load_csv(header + "0,50,1\n0.02,50,1\n", {.nominal_hz = 60}), "contradicts");
}

TEST_F(RecordingFile, RejectsMalformedCsv) {
  EXPECT_INPUT_ERROR(load_csv(header), "trace.csv: the record has 0 samples");
  EXPECT_INPUT_ERROR(load_csv("time_s,voltage_pu\n0,1\n"), "no header row");
  EXPECT_INPUT_ERROR(load_csv(header + "0,50,1\n1,50,1\n"), "1 samples a second");
  EXPECT_INPUT_ERROR(load_csv(header + "1,50,1\n0.98,50,1\n"), "line 3: time_s must increase");
  EXPECT_INPUT_ERROR(load_csv(header + "0,50,1\n0.02,high,1\n"), "line 3: frequency_hz");
  EXPECT_INPUT_ERROR(load_csv(header + "0,0,0\n0.02,nan,1\n"), "no sample has a frequency");
  EXPECT_INPUT_ERROR(load_csv(header + "0,50,1\n1e9,50,1\n"), "exceeds the limit");
  EXPECT_INPUT_ERROR(load_csv("time,f\n05:09.0,50\n"), "line 2: time must be a date stamp");
}

TEST_F(RecordingFile, ReadsEveryComtradeDataFormat) {
  for (const auto& [format, data] : std::map<std::string, std::string>{
           {"ASCII", "1,0,7,11000,10,0\r\n2,2000,7,11000,99999,0\r\n3,4000,7,9900,-250,1\r\n\x1A"},
           {"BINARY", encode_samples<std::int16_t>()},
           {"BINARY32", encode_samples<std::int32_t>()},
           {"float32", encode_samples<float>()}}) {
    for (const char* rates : {"1\r\n50,3", "0\r\n0,3", "2\r\n50,2\r\n50,3"}) {
      SCOPED_TRACE(format + rates);
      const Recording recording =
          load_comtrade(make_configuration(rates, format), data, {.nominal_kv = 11});
      ASSERT_EQ(recording.size(), 3);
      EXPECT_TRUE(std::isnan(recording[1].frequency_hz));
      EXPECT_DOUBLE_EQ(recording[2].frequency_hz, 49.75);
      EXPECT_DOUBLE_EQ(recording[2].voltage_pu, 0.9);
    }
  }
}

TEST_F(RecordingFile, RejectsMalformedComtrade) {
  const std::string binary = make_configuration("1\r\n50,3", "BINARY");
  EXPECT_INPUT_ERROR(load_comtrade(binary, encode_samples<std::int16_t>() + "x"), "49 bytes");
  EXPECT_INPUT_ERROR(load_comtrade(binary.substr(0, 32), ""), "line 3: the file ends before");
  EXPECT_INPUT_ERROR(load_comtrade(make_configuration("1\r\n50,3", "ASCII"), "1,0,7\r\n"),
                     "trace.DAT line 1: the sample has 3 fields");
  EXPECT_INPUT_ERROR(load_recording(write_record("trace.cff", binary)), "no CFG section");
}

TEST_F(RecordingFile, MeasuresPointOnWaveRecord) {
  for (const int rate_hz : {240, 1000, 1920}) {
    std::string data;
    for (int index = 0; index <= rate_hz; ++index) {
      const double phase_rad = 2 * std::numbers::pi * 59.4 * index / rate_hz;
      data +=
          fmt::format("{},,{:.1f}\n", index + 1, 1e4 * std::numbers::sqrt2 * std::sin(phase_rad));
    }
    const auto load_waveform = [&](const char* channel, double nominal_hz) {
      return load_comtrade(
          fmt::format("a,b\n1,1A,0D\n1,{},0.001,0,0,-9,9\n60\n1\n{},9\nd,t\nd,t\nASCII\n", channel,
                      rate_hz),
          data, {.nominal_hz = nominal_hz, .nominal_kv = 10});
    };
    const Recording recording = load_waveform("VA,A,,kV", 60);
    EXPECT_EQ(recording.size(), 48);
    for (const RecordedSample& sample : recording) {
      EXPECT_NEAR(sample.frequency_hz, 59.4, 0.003) << rate_hz;
      EXPECT_NEAR(sample.voltage_pu, 1, 0.001) << rate_hz;
    }
    EXPECT_INPUT_ERROR(load_waveform("VA,A,,kV", 50), "contradicts");
    EXPECT_INPUT_ERROR(load_waveform("IA,A,,A", 60), "neither a frequency channel nor a voltage");
  }
}

TEST_F(RecordingFile, ReadsIncidentExport) {
  const IncidentReport incident{
      .trace = {{-0.02, 50, 50, 50}, {0, NAN, NAN, NAN}, {0.02, 49.9, 49.8, 50}},
      .openings = {{.time_s = 0.01}}};
  const Recording recording = load_recording(
      write_record("incident.cff", format_comtrade(incident, GridTime(1h), load_grid(), 50)));
  ASSERT_EQ(recording.size(), 3);
  EXPECT_TRUE(std::isnan(recording[1].frequency_hz));
  EXPECT_DOUBLE_EQ(recording[2].frequency_hz, 49.9);
  EXPECT_EQ(recording[2].voltage_pu, 1);
}

TEST_F(RecordingFile, ResamplesEachRateSegmentAndRejectsASlowOne) {
  std::string data;
  for (int number = 1; number <= 1300; ++number) {
    data += fmt::format("{},0,7,11000,0,0\n", number);
  }
  EXPECT_EQ(load_comtrade(make_configuration("2\n1200,1200\n100,1300", "ASCII"), data).size(), 100);
  EXPECT_INPUT_ERROR(load_comtrade(make_configuration("2\n1200,1200\n2,1300", "ASCII"), data),
                     "2 samples a second");
}

TEST_F(RecordingFile, RejectsTruncatedDataAndSkipsBlankLines) {
  const std::string data = "1,0,7,11000,10,0\r\n\r\n2,2000,7,11000,10,0\r\n";
  EXPECT_EQ(load_comtrade(make_configuration("1\n50,2", "ASCII"), data).size(), 2);
  EXPECT_INPUT_ERROR(load_comtrade(make_configuration("0\n0,9", "ASCII"), data),
                     "2 of its 9 samples");
  EXPECT_INPUT_ERROR(
      load_comtrade(make_configuration("1\n50,9", "BINARY"), encode_samples<std::int16_t>()),
      "3 of its 9 samples");
}

TEST_F(RecordingFile, DoesNotSelectAColumnOfAnotherQuantity) {
  for (const char* column : {"F012 current (A)", "F012", "Voltage Phase", "U1 (MW)", "U1",
                             "Time error", "Frequency setpoint (Hz)", "Slope (Hz/s)"}) {
    const Recording recording = load_csv(
        fmt::format("{},Timestamp,Frequency (Hz),voltage_pu\n51,0,50,1\n51,0.02,49,0.9\n", column));
    EXPECT_EQ(recording.at(1).frequency_hz, 49) << column;
    EXPECT_EQ(recording.at(1).voltage_pu, 0.9) << column;
  }
}

TEST_F(RecordingFile, SelectsAndReportsTheFrequencyOfANumberedSubstation) {
  std::string assumptions;
  const Recording recording =
      load_csv("time_s,S01 Frequency (Hz),Mainland (Hz)\n0,50,50\n0.02,49,50\n",
               {.report_assumption = [&](const std::string& text) { assumptions += text; }});
  EXPECT_EQ(recording.at(1).frequency_hz, 49);
  EXPECT_THAT(assumptions, testing::HasSubstr("s01_frequency"));
}

TEST_F(RecordingFile, ConvertsTimeUnitsAndRejectsSpreadsheetDayNumbers) {
  EXPECT_EQ(load_csv("Time (min),f\n0,50\n0.001,50\n").size(), 4);
  EXPECT_EQ(load_csv("Time (h),f\n0,50\n0.00002,50\n").size(), 4);
  EXPECT_INPUT_ERROR(load_csv("Time,f\n45352.58,50\n45352.5800002315,50\n"), "unit of time");
}

TEST_F(RecordingFile, ReadsTheDateOfEachStamp) {
  const auto load_stamps = [&](const char* columns, const char* date, const char* last_stamp) {
    return load_csv(
        fmt::format("{0},f\n{1}01:00:00,50\n{1}01:00:00.02,50\n{1}01:00:00.04,50\n{2},50\n",
                    columns, date, last_stamp));
  };
  EXPECT_INPUT_ERROR(load_stamps("time", "2024-02-29T", "2024-03-01T01:00:00.06"),
                     "exceeds the limit");
  EXPECT_INPUT_ERROR(load_stamps("date,time", "1.3.2024,", "5.3.2024,01:00:00.06"), "next day");
  EXPECT_NEAR(load_stamps("time", "3/1/24 ", "3/1/24 14:00:00").back().time_s, 13 * 3600, 1e-6);
  for (const auto& [first, second] :
       {std::pair{"2/29/24", "3/1/24"}, {"31-Dec-2024", "01-Jan-2025"}, {"20240229", "20240301"}}) {
    EXPECT_EQ(
        load_csv(fmt::format("time,f\n{} 23:59:59.98,50\n{} 00:00:00,50\n", first, second)).size(),
        2);
  }
}

/// Three voltages that lag each other by `lag_cycles`. The first is lost after 0.2 s.
std::string make_phase_loss_csv(double lag_cycles) {
  std::string text = "time_s,f,va_pu,vb_pu,vc_pu\n";
  for (int index = 0; index < 400; ++index) {
    const auto get_voltage = [&](int phase) {
      return std::numbers::sqrt2 *
             std::sin(2 * std::numbers::pi * (index / 20.0 - phase * lag_cycles));
    };
    text += fmt::format("{},50,{},{},{}\n", index / 1e3, index < 200 ? get_voltage(0) : 0,
                        get_voltage(1), get_voltage(2));
  }
  return text;
}

TEST_F(RecordingFile, VoltageOfAWaveformIsThePositiveSequence) {
  for (const double lag_cycles : {1.0 / 3, -1.0 / 3}) {
    const RecordedSample sample = load_csv(make_phase_loss_csv(lag_cycles)).back();
    EXPECT_NEAR(sample.voltage_pu, 2.0 / 3, 0.01) << lag_cycles;
    EXPECT_NEAR(sample.frequency_hz, 50, 0.001) << lag_cycles;
  }
}

TEST_F(RecordingFile, UsesOnePhaseIfItIsNamedOrTheOthersBelongToOtherBuses) {
  EXPECT_EQ(load_csv(make_phase_loss_csv(0.01)).back().voltage_pu, 0);
  EXPECT_EQ(
      load_csv(make_phase_loss_csv(1.0 / 3), {.channels = {.voltage = "va_pu"}}).back().voltage_pu,
      0);
}

}  // namespace
}  // namespace zomara
