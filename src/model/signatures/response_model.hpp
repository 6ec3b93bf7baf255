#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/signatures/response_model.pb.h"

namespace zomara {

/// The independent causes of variation that a response keeps. The first is the size of the loss.
inline constexpr int factor_count = 12;

/// On a grid with more buses than this, nearby ones share a model.
inline constexpr std::size_t max_bus_group_count = 128;

/// The upper half of a `float` (bfloat16).
struct ShortFloat {
  std::uint16_t bits = 0;

  static ShortFloat round_up(float value) {
    return {static_cast<std::uint16_t>((std::bit_cast<std::uint32_t>(value) + 0xffff) >> 16)};
  }
  float get_value() const { return std::bit_cast<float>(std::uint32_t{bits} << 16); }
};

/// One measured value is mean + scale * dot(loadings, factors) + residual * noise, where the
/// factors and the noise are standard normal and the factors are common to the whole response.
struct SignatureRow {
  float mean = 0;
  ShortFloat residual;
  ShortFloat scale;
  std::array<std::int8_t, factor_count> loadings{};
};

/// An incident response covers one second, which is most of a period of the slowest swing.
inline constexpr int incident_response_length = 50;

/// The ages in samples that bound the blocks of `IncidentResponse::relief`. The last ends just
/// before a relay with no network decides.
inline constexpr std::array<int, 5> relief_block_ages{1, 4, 8, 13, 19};
inline constexpr int relief_block_count = relief_block_ages.size() - 1;

/// The loss of one source and its shed, for each MW and at every sample. All rows share their
/// factors, so what a relay learns from the loss also predicts the shed and the surplus.
struct IncidentResponse {
  /// For each sample, the change of frequency in Hz and then of the voltage's logarithm.
  using Rows = std::array<SignatureRow, 2 * incident_response_length>;

  Rows loss;
  /// What a shed adds from its first opening, or a fault's clearing. It is 0 for a line. Each
  /// residual is that of the sum with `loss`.
  Rows shed;
  /// The surplus that remains once as much load is shed, because voltages and line losses change.
  SignatureRow surplus;
  /// For each block, the mean share of the bus's load that voltage and motors remove, with no shed.
  std::array<SignatureRow, relief_block_count> relief;
};

/// False for an incident source that is a short circuit or a line opening.
inline bool is_loss(const wire::Hypothesis& source) {
  return !source.is_short_circuit() && !source.has_opened_line();
}

/// What each credible loss looks like at one bus.
struct ResponseModel {
  const IncidentResponse& get_response(std::size_t source_index) const {
    return mapped_responses ? mapped_responses.get()[source_index]
                            : incident_responses[source_index];
  }

  wire::GridModel grid;
  std::vector<IncidentResponse> incident_responses;  ///< By incident source.
  /// If set, the first of the responses in a file that relays share, and the vector is empty.
  std::shared_ptr<const IncidentResponse> mapped_responses;
};

/// A plain model is three times as large, and ten times as fast to parse.
enum class ModelEncoding : std::uint8_t { compressed, plain };

std::string serialize_response_model(const ResponseModel& model,
                                     ModelEncoding encoding = ModelEncoding::compressed);

/// Returns null, and sets `error`, if `content` is malformed or has another format version.
std::shared_ptr<const ResponseModel> parse_response_model(std::string_view content,
                                                          std::string* error = nullptr);

/// As `parse_response_model`, but it does not read the responses.
std::optional<wire::GridModel> parse_grid_model(std::string_view content);

}  // namespace zomara
