// A response is smooth in time once its phase jump has passed. So each row is stored as its
// difference from an extrapolation of the two before it, and deflate codes those small differences.

#include "model/signatures/response_codec.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <cmath>

#include "common/core/ids.hpp"
#include "model/signatures/deflate.hpp"

namespace zomara {
namespace {

using google::protobuf::internal::WireFormatLite;

struct Quantization {
  float max_loading = 0;
  // The low bits of each `ShortFloat` that are 0.
  int scale_zero_bit_count = 0;
  int residual_zero_bit_count = 0;
  float mean_step_share = 0;  ///< A mean is a multiple of this share of its row's scale.

  float get_mean_step(ShortFloat scale) const { return mean_step_share * scale.get_value(); }
};

/// By `RowPrecision`. The index is the first byte of an encoding.
constexpr std::array<Quantization, 2> quantizations{{{127, 0, 0, 1.0F / 32}, {90, 6, 4, 0.5F}}};

/// The multiples up to this are exact in a `float`.
constexpr float max_step_count = 1 << 20;

/// The phase jump of an event, or of a shed's last opening, has passed after this many samples.
constexpr int jump_count = 6;

/// The bytes of a row: its loadings, and four varints of at most 3, 3, 5 and 5.
constexpr std::size_t max_row_size = factor_count + 16;

/// Rounds to the nearest integer within `max_step_count`, and NaN to the lowest.
int round_steps(float value) {
  // The sum has no fraction. Unlike `std::lrint`, this is vectorized.
  constexpr float offset = 3 << 22;
  value = value > -max_step_count ? value : -max_step_count;
  return static_cast<int>((value < max_step_count ? value : max_step_count) + offset - offset);
}

/// The row that precedes one, and the weights that extrapolate it and the row before it.
struct Predictor {
  std::array<std::int8_t, factor_count> predict_loadings(ShortFloat scale) const {
    const float last_gain = last_weight * last.scale.get_value() / scale.get_value();
    const float earlier_gain = (1 - last_weight) * earlier.scale.get_value() / scale.get_value();
    std::array<std::int8_t, factor_count> loadings;
    for (int factor = 0; factor < factor_count; ++factor) {
      loadings[factor] = static_cast<std::int8_t>(
          round_steps(last_gain * static_cast<float>(last.loadings[factor]) +
                      earlier_gain * static_cast<float>(earlier.loadings[factor])));
    }
    return loadings;
  }

  int predict_mean_steps(float step) const {
    return round_steps((last_weight * last.mean + (1 - last_weight) * earlier.mean) / step);
  }

  const SignatureRow& last;
  const SignatureRow& earlier;
  float last_weight = 1;
};

/// Calls `visit_row(row, predictor)` for each row. The order is by time, so that neighbouring
/// differences have similar sizes.
template <typename Response, typename Function>
void for_each_row(std::span<Response> responses, Function visit_row) {
  static constexpr SignatureRow zero;
  for (int index = 0; index < 2 * incident_response_length; ++index) {
    for (const auto member : {&IncidentResponse::loss, &IncidentResponse::shed}) {
      for (Response& response : responses) {
        auto& rows = response.*member;
        visit_row(rows[index],
                  Predictor{index < 2 ? zero : rows[index - 2], index < 4 ? zero : rows[index - 4],
                            index < 2 * jump_count ? 1.0F : 2.0F});
      }
    }
  }
  for (Response& response : responses) {
    visit_row(response.surplus, Predictor{zero, zero});
    for (auto& row : response.relief) {
      visit_row(row, Predictor{zero, zero});
    }
  }
}

/// The difference of two values, which is small if both end in `zero_bit_count` zeros.
std::uint32_t subtract_values(ShortFloat value, ShortFloat previous, int zero_bit_count) {
  const int difference = static_cast<std::int16_t>(value.bits - previous.bits);
  return WireFormatLite::ZigZagEncode32(difference >> zero_bit_count) |
         (difference & ((1 << zero_bit_count) - 1)) << (16 - zero_bit_count);
}

ShortFloat add_difference(ShortFloat previous, std::uint32_t code, int zero_bit_count) {
  const int high_bit_count = 16 - zero_bit_count;
  const int high = WireFormatLite::ZigZagDecode32(code & ((1 << high_bit_count) - 1));
  return {static_cast<std::uint16_t>(previous.bits + (high << zero_bit_count) +
                                     (code >> high_bit_count))};
}

ShortFloat round_up_bits(float value, int zero_bit_count) {
  const int mask = (1 << zero_bit_count) - 1;
  return {static_cast<std::uint16_t>((ShortFloat::round_up(value).bits + mask) & ~mask)};
}

float round_mean(float mean, float step) {
  return static_cast<float>(round_steps(mean / step)) * step;
}

RowPrecision detect_precision(std::span<const IncidentResponse> responses) {
  constexpr int mask = (1 << quantizations.back().scale_zero_bit_count) - 1;
  const auto is_coarse = [](const IncidentResponse& response) {
    return std::ranges::all_of(
        response.loss, [](const SignatureRow& row) { return (row.scale.bits & mask) == 0; });
  };
  return std::ranges::all_of(responses, is_coarse) ? RowPrecision::coarse : RowPrecision::fine;
}

}  // namespace

SignatureRow quantize_row(float mean, std::span<const float, factor_count> loadings, float residual,
                          RowPrecision precision) {
  const Quantization& steps = quantizations.at(to_index(precision));
  float largest = 1e-12F;
  for (const float loading : loadings) {
    largest = std::max(largest, std::abs(loading));
  }
  const float min_scale = std::max(largest / steps.max_loading,
                                   std::abs(mean) / (steps.mean_step_share * max_step_count));
  SignatureRow row{.residual = round_up_bits(residual, steps.residual_zero_bit_count),
                   .scale = round_up_bits(min_scale, steps.scale_zero_bit_count)};
  row.mean = round_mean(mean, steps.get_mean_step(row.scale));
  for (int factor = 0; factor < factor_count; ++factor) {
    row.loadings[factor] =
        static_cast<std::int8_t>(round_steps(loadings[factor] / row.scale.get_value()));
  }
  return row;
}

std::string encode_responses(std::span<const IncidentResponse> responses) {
  const RowPrecision precision = detect_precision(responses);
  const Quantization& steps = quantizations.at(to_index(precision));
  std::string bytes(
      responses.size() * sizeof(IncidentResponse) / sizeof(SignatureRow) * max_row_size, 0);
  auto* end = reinterpret_cast<std::uint8_t*>(bytes.data());
  const auto write_varint = [&end](std::uint32_t value) {
    end = google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(value, end);
  };
  for_each_row(responses, [&](const SignatureRow& row, const Predictor& predictor) {
    write_varint(subtract_values(row.scale, predictor.last.scale, steps.scale_zero_bit_count));
    write_varint(
        subtract_values(row.residual, predictor.last.residual, steps.residual_zero_bit_count));
    const float step = steps.get_mean_step(row.scale);
    const bool is_quantized = std::bit_cast<std::uint32_t>(round_mean(row.mean, step)) ==
                              std::bit_cast<std::uint32_t>(row.mean);
    const int error = round_steps(row.mean / step) - predictor.predict_mean_steps(step);
    // 1 marks a mean that follows in full.
    const std::uint32_t code = WireFormatLite::ZigZagEncode32(error);
    write_varint(is_quantized ? code + (code > 0 ? 1 : 0) : 1);
    if (!is_quantized) {
      write_varint(std::bit_cast<std::uint32_t>(row.mean));
    }
    const auto loadings = predictor.predict_loadings(row.scale);
    for (int factor = 0; factor < factor_count; ++factor) {
      *end++ = static_cast<std::uint8_t>(row.loadings[factor] - loadings[factor]);
    }
  });
  bytes.resize(reinterpret_cast<char*>(end) - bytes.data());
  return static_cast<char>(precision) + deflate_bytes(bytes, DeflateMatching::runs);
}

std::optional<std::vector<IncidentResponse>> decode_responses(std::string_view content,
                                                              std::size_t count) {
  if (content.empty() || static_cast<std::uint8_t>(content.front()) >= quantizations.size()) {
    return std::nullopt;
  }
  const Quantization& steps = quantizations.at(content.front());
  content.remove_prefix(1);
  const std::optional<std::string> bytes = inflate_bytes(
      content, count * sizeof(IncidentResponse) / sizeof(SignatureRow) * max_row_size);
  if (!bytes) {
    return std::nullopt;
  }
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes->data()),
                                               static_cast<int>(bytes->size()));
  bool is_valid = true;
  const auto read_varint = [&] {
    std::uint32_t value = 0;
    is_valid &= input.ReadVarint32(&value);
    return value;
  };
  std::vector<IncidentResponse> responses(count);
  for_each_row(std::span(responses), [&](SignatureRow& row, const Predictor& predictor) {
    row.scale = add_difference(predictor.last.scale, read_varint(), steps.scale_zero_bit_count);
    row.residual =
        add_difference(predictor.last.residual, read_varint(), steps.residual_zero_bit_count);
    const float step = steps.get_mean_step(row.scale);
    const std::uint32_t code = read_varint();
    const std::int64_t error = WireFormatLite::ZigZagDecode32(code - (code > 0 ? 1 : 0));
    row.mean = code == 1 ? std::bit_cast<float>(read_varint())
                         : static_cast<float>(predictor.predict_mean_steps(step) + error) * step;
    is_valid &= input.ReadRaw(row.loadings.data(), factor_count);
    const auto loadings = predictor.predict_loadings(row.scale);
    for (int factor = 0; factor < factor_count; ++factor) {
      row.loadings[factor] = static_cast<std::int8_t>(row.loadings[factor] + loadings[factor]);
    }
  });
  return is_valid && input.ExpectAtEnd() ? std::optional(std::move(responses)) : std::nullopt;
}

}  // namespace zomara
