#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "common/core/time.hpp"

namespace zomara {

struct ResponseModel;

/// Storage through which the relays of one host share one transfer of each response model. Its
/// content may be lost at any time.
class HostModelCache {
 public:
  virtual ~HostModelCache() = default;

  /// Returns null unless it holds content with this hash.
  virtual std::shared_ptr<const ResponseModel> find_model(const std::string& hash) = 0;
  virtual void add_model(const std::string& hash, std::string_view content) = 0;

  /// Removes the model and its claim.
  virtual void remove_model(const std::string& hash) = 0;

  /// A relay claims a transfer, and the others wait for it until the claim expires.
  virtual GridTime get_claim_expiry(const std::string& hash) = 0;
  virtual void set_claim_expiry(const std::string& hash, GridTime expiry) = 0;
};

}  // namespace zomara
