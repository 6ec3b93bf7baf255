#pragma once

#include <filesystem>

#include "relay/node/host_model_cache.hpp"

namespace zomara {

/// A `HostModelCache` in the host's runtime directory, which is in memory. A model is a file named
/// by its hash, which each reader verifies. A claim is a file whose modification time is its
/// expiry.
class ModelDirectory : public HostModelCache {
 public:
  explicit ModelDirectory(const std::filesystem::path& runtime_directory);

  std::shared_ptr<const ResponseModel> find_model(const std::string& hash) override;
  void add_model(const std::string& hash, std::string_view content) override;
  void remove_model(const std::string& hash) override;
  GridTime get_claim_expiry(const std::string& hash) override;
  void set_claim_expiry(const std::string& hash, GridTime expiry) override;

 private:
  std::filesystem::path get_model_path(const std::string& hash) const;
  std::filesystem::path get_claim_path(const std::string& hash) const;

  std::filesystem::path directory_;
};

}  // namespace zomara
