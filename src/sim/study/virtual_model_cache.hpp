#pragma once

#include <map>

#include "model/signatures/response_model.hpp"
#include "relay/node/host_model_cache.hpp"

namespace zomara {

/// In a study, the relays of each bus share a host.
class VirtualModelCache : public HostModelCache {
 public:
  std::shared_ptr<const ResponseModel> find_model(const std::string& hash) override {
    return entries_[hash].model;
  }
  void add_model(const std::string& hash, std::string_view content) override {
    entries_[hash].model = parse_response_model(content);
  }
  void remove_model(const std::string& hash) override { entries_.erase(hash); }
  GridTime get_claim_expiry(const std::string& hash) override {
    return entries_[hash].claim_expiry;
  }
  void set_claim_expiry(const std::string& hash, GridTime expiry) override {
    entries_[hash].claim_expiry = expiry;
  }

 private:
  struct Entry {
    std::shared_ptr<const ResponseModel> model;
    GridTime claim_expiry;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace zomara
