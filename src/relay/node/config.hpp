#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/options.hpp"
#include "common/protocol/keys.hpp"

namespace zomara {

class BaselineScheme;
class HostModelCache;
struct ResponseModel;

struct RelayConfig {
  FeederId feeder{};
  std::vector<FeederId> substation_feeders;  ///< In breaker order; contains `feeder`.
  bool is_sheddable = true;
  std::optional<double> fallback_hz;
  double fallback_delay_s = 0;
  bool is_fallback_compensated = true;
  SystemOptions options;
  ServerCounts server_counts;
};

/// Returns null unless `options` select a baseline that sizes the shed.
using BaselineFactory = std::unique_ptr<BaselineScheme> (*)(const SystemOptions& options);

/// What the driver supplies, so that a study can replace it.
struct RelayServices {
  /// `coordinator_index` is below `ServerCounts::coordinator_count`.
  std::function<bool(SignatureKind kind, std::string_view payload, std::string_view signature,
                     std::uint32_t coordinator_index)>
      verify_signature;

  /// `parse_response_model(content)`. `hash` is the verified hash of `content`.
  std::function<std::shared_ptr<const ResponseModel>(const std::string& hash,
                                                     std::string_view content)>
      parse_model;

  std::shared_ptr<HostModelCache> model_cache;  ///< May be null.
  BaselineFactory make_baseline = nullptr;      ///< May be null.

  /// When the relay of a feeder of this substation last had `RelayOutput::resets_watchdog`. May be
  /// null.
  std::function<GridTime(FeederId)> get_watchdog_time;
};

}  // namespace zomara
