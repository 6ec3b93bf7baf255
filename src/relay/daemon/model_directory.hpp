#pragma once

#include <filesystem>

#include "common/core/ids.hpp"
#include "relay/node/host_model_cache.hpp"

namespace zomara {

struct ModelIndexLayout;

/// A `HostModelCache` in the host's runtime directory, which is in memory. A model is a file, which
/// each reader verifies. Each relay writes to a directory of its own, and an index in shared memory
/// has the claims and the writers. In one directory, real-time relays would queue for the kernel's
/// lock behind relays that get no processor (journal/substation-host.md).
class ModelDirectory : public HostModelCache {
 public:
  /// `feeder` is the relay's. If the index cannot be mapped, the cache stays empty.
  ModelDirectory(const std::filesystem::path& runtime_directory, FeederId feeder);

  std::shared_ptr<const ResponseModel> find_model(const std::string& hash) override;
  void add_model(const std::string& hash, std::string_view content) override;
  void remove_model(const std::string& hash) override;
  GridTime get_claim_expiry(const std::string& hash) override;
  void set_claim_expiry(const std::string& hash, GridTime expiry) override;

 private:
  /// `entry` is a value of the index other than 0.
  std::filesystem::path get_model_path(std::uint64_t entry) const;

  std::filesystem::path directory_;
  FeederId feeder_;
  std::shared_ptr<ModelIndexLayout> index_;
};

}  // namespace zomara
