#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "model/signatures/response_model.pb.h"

namespace zomara {

/// A signature covers this many samples from the loss.
inline constexpr int signature_length = 20;

/// The independent causes of variation that a signature keeps. The first is the size of the loss.
inline constexpr int factor_count = 12;

/// The upper half of a `float` (bfloat16).
struct ShortFloat {
  std::uint16_t bits = 0;

  static ShortFloat round_up(float value) {
    return {static_cast<std::uint16_t>((std::bit_cast<std::uint32_t>(value) + 0xffff) >> 16)};
  }
  float get_value() const { return std::bit_cast<float>(std::uint32_t{bits} << 16); }
};

/// One measured value is mean + scale * dot(loadings, factors) + residual * noise, where the
/// factors and the noise are standard normal and the factors are common to the whole signature.
struct SignatureRow {
  float mean = 0;
  ShortFloat residual;
  ShortFloat scale;
  std::array<std::int8_t, factor_count> loadings{};
};

/// For each sample, the change of frequency in Hz and then the relative change of voltage.
using Signature = std::array<SignatureRow, 2 * signature_length>;

/// The samples from a step to each point of a step response. Fast swings decay, so the intervals
/// grow.
constexpr int get_step_age(int point) { return 3 * point + point * point / 12; }

/// The first 1.8 s after the loss of one source, and after a shed of as much load. Values are for
/// each MW, with no governor acting and no phase jump, and voltage is a logarithm. The first factor
/// is the source's `mean_mw` over the size, less 1.
struct StepResponse {
  Signature loss;
  Signature shed;
};

/// What each credible loss looks like at one bus.
struct ResponseModel {
  wire::GridModel grid;
  std::vector<Signature> signatures;         ///< By hypothesis.
  std::vector<StepResponse> step_responses;  ///< By source.
};

std::string serialize_response_model(const ResponseModel& model);

/// Returns null, and sets `error`, if `content` is malformed or has another format version.
std::shared_ptr<const ResponseModel> parse_response_model(std::string_view content,
                                                          std::string* error = nullptr);

}  // namespace zomara
