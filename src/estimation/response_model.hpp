#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "core/grid.hpp"
#include "core/options.hpp"

namespace zomara {

/// How the frequency at one bus responds to each loss and to shed load. It is immutable, so the
/// relays of one bus may share it.
class ResponseModel;

inline constexpr std::size_t max_response_model_size = 256 * 1024;

/// Returns one serialized model for each bus. Bit i of `online_units` is unit i. The result depends
/// on nothing but the arguments, so every coordinator computes the same bytes.
std::vector<std::string> build_response_models(const Grid& grid, std::uint64_t online_units,
                                               const SystemOptions& options);

/// Returns null if `bytes` is malformed or has an unknown format version, and then writes the
/// cause to `error` if that is given.
std::shared_ptr<const ResponseModel> parse_response_model(std::string_view bytes,
                                                          std::string* error = nullptr);

}  // namespace zomara
