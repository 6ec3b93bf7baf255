#pragma once

#include <map>

#include "model/signatures/response_model.hpp"
#include "relay/node/host_model_cache.hpp"

namespace zomara {

/// Parses each distinct model of a study once, while any relay holds it.
class ParsedModels {
 public:
  std::shared_ptr<const ResponseModel> parse_model(const std::string& hash,
                                                   std::string_view content) {
    std::shared_ptr<const ResponseModel> model = models_[hash].lock();
    if (!model) {
      models_[hash] = model = parse_response_model(content);
    }
    return model;
  }

 private:
  std::map<std::string, std::weak_ptr<const ResponseModel>> models_;
};

/// In a study, the relays of each bus share a host.
class VirtualModelCache : public HostModelCache {
 public:
  explicit VirtualModelCache(ParsedModels& models) : models_(&models) {}

  std::shared_ptr<const ResponseModel> find_model(const std::string& hash) override {
    return entries_[hash].model;
  }
  void add_model(const std::string& hash, std::string_view content) override {
    entries_[hash].model = models_->parse_model(hash, content);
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

  ParsedModels* models_;
  std::map<std::string, Entry> entries_;
};

}  // namespace zomara
