#pragma once

#include <complex>
#include <numbers>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "devices/streams/stream_session.hpp"

namespace zomara {

/// A stream of two stations. The first feeder has a current phasor, and the second an analog in kW.
struct StreamSessionTest : testing::Test {
  static void append_words(std::string& body, std::initializer_list<int> words) {
    for (const int word : words) {
      append_integer<std::uint16_t>(body, word);
    }
  }

  void append_value(std::string& body, int format_bit, double value, double integer_value) const {
    if ((format & format_bit) != 0) {
      append_integer(body, std::bit_cast<std::uint32_t>(static_cast<float>(value)));
    } else {
      append_integer<std::uint16_t>(body, std::lround(integer_value));
    }
  }

  void append_phasor(std::string& body, std::complex<double> value, double scale) const {
    const bool is_polar = (format & 1) != 0;
    const double first = is_polar ? std::abs(value) : value.real();
    const double second = is_polar ? std::arg(value) : value.imag();
    append_value(body, 2, first, first / scale);
    append_value(body, 2, second, is_polar ? second * 1e4 : second / scale);
  }

  std::string make_configuration() const {
    std::string body;
    append_integer<std::uint32_t>(body, 1'000'000);
    append_words(body, {2});
    for (const char* station : {"North", "South"}) {
      body += fmt::format("{:16}", station);
      append_words(body, {1, format, 2, 1, 1});
      body += fmt::format("{:16}{:16}{:16}{:48}{:208}", "V1", "I1", "P", "", "52A");
      append_words(body, {0, 60'000, 0x100, 1'000, 0, 1, 0, valid_inputs, 1, 0});
    }
    append_words(body, {rate});
    return body;
  }

  std::string make_data(double frequency_hz = 49.9, int first_status = 0) const {
    std::string body;
    for (const int status : {first_status, 0}) {
      append_words(body, {status});
      append_phasor(body, std::polar(20'000.0, angle_rad), 0.6);
      append_phasor(body, std::polar(100.0, angle_rad - std::numbers::pi / 3), 0.01);
      append_value(body, 8, frequency_hz, 1000 * (frequency_hz - 50));
      append_value(body, 8, 0, 0);
      append_value(body, 4, analog_kw, analog_kw);
      append_words(body, {digital_word});
    }
    return body;
  }

  void deliver_bytes(std::string_view bytes) {
    session->handle_bytes({now, now.time_since_epoch() + utc_step}, bytes, output);
  }

  void deliver_frame(PhasorFrameType type, const std::string& body, Duration age = {}) {
    deliver_bytes(encode_phasor_frame(type, 7, now + utc_step - age, body));
  }

  void deliver_data(const std::string& body, Duration age = {}) {
    now += sample_period;
    deliver_frame(PhasorFrameType::data, body, age);
  }

  void start_session() {
    session.emplace(PointRows{rows, unit_rows}, options, now);
    output = {};
    session->start_connection({now}, output);
    deliver_frame(PhasorFrameType::configuration_2, make_configuration());
  }

  std::string get_fault_description() const {
    return session->find_fault(now + 1s).value().description;
  }

  int format = 15;
  int rate = 50;
  double angle_rad = -2;
  double analog_kw = -1500;
  int digital_word = 8;  ///< Bit 3 is the input 52A.
  int valid_inputs = 8;
  SystemOptions options;
  std::vector<UnitPoints> unit_rows;
  std::vector<FeederPoints> rows = {
      {FeederId{4}, {"tcp", "10.0.0.5", 4712, 7}, {"north", "v1", 33, "i1"}},
      {FeederId{5}, {"tcp", "10.0.0.5", 4712, 7}, {"South", "V1", 33, "P", -0.001}}};
  GridTime now{1'800'000'000s};
  Duration utc_step{};
  std::optional<StreamSession> session;
  StreamOutput output;
};

}  // namespace zomara
