#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "relay/estimation/response_model.pb.h"

namespace zomara {

/// How the frequency at one bus responds to each loss and to shed load. It is immutable, so the
/// relays of one bus may share it.
class ResponseModel {
 public:
  explicit ResponseModel(wire::BusResponse response) : response_(std::move(response)) {}

  const wire::BusResponse& get_response() const { return response_; }

 private:
  wire::BusResponse response_;
};

inline constexpr std::uint32_t response_model_format_version = 1;
inline constexpr std::size_t max_response_model_size = 256 * 1024;

/// Returns one serialized model for each bus. Bit i of `online_units` is unit i. The result depends
/// on nothing but the arguments, so every coordinator computes the same bytes.
std::vector<std::string> build_response_models(const Grid& grid, std::uint64_t online_units,
                                               const SystemOptions& options);

/// Returns null if `bytes` is malformed or has an unknown format version, and then writes the
/// cause to `error` if that is given.
std::shared_ptr<const ResponseModel> parse_response_model(std::string_view bytes,
                                                          std::string* error = nullptr);

/// Completes `response`, whose units and commitment are set, for any bus of a grid without line
/// data: a swing of 0.5 to 1 Hz.
void set_generic_swings(wire::BusResponse& response);

}  // namespace zomara
