#pragma once

#include <optional>
#include <span>

#include "model/signatures/response_model.hpp"

namespace zomara {

/// With `fine`, each loading errs by under 0.4% of the largest. With `coarse` it is 0.9%, and the
/// encoding is a third smaller.
enum class RowPrecision : std::uint8_t { fine, coarse };

/// Rounds the values of a row to those that `encode_responses` stores in few bits. The residual is
/// rounded up.
SignatureRow quantize_row(float mean, std::span<const float, factor_count> loadings, float residual,
                          RowPrecision precision);

/// Compresses any responses without loss, and those of quantized rows to at most 40%.
std::string encode_responses(std::span<const IncidentResponse> responses);

/// Returns nothing unless `content` holds exactly `count` responses.
std::optional<std::vector<IncidentResponse>> decode_responses(std::string_view content,
                                                              std::size_t count);

}  // namespace zomara
