#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/protocol/model_transfer.hpp"
#include "coordinator/node/driver.hpp"
#include "relay/estimation/unit_set.hpp"

namespace zomara {

struct ModelSet {
  UnitSet online_units = 0;
  std::vector<ChunkedModel> models;  ///< By bus.
};

/// The response models of the last few unit commitments.
class ModelLibrary {
 public:
  /// Makes the set for `online_units` current, or requests it. Tables name the previous set
  /// meanwhile, so a slow job never delays one.
  void select_commitment(UnitSet online_units, std::vector<ModelJob>& jobs);
  void add_models(std::shared_ptr<const ModelSet> models);

  const ModelSet* get_current_set() const { return sets_.empty() ? nullptr : sets_.front().get(); }
  void answer_request(NodeId requester, const wire::ModelRequest& request, Outbox& outbox) const;

 private:
  std::deque<std::shared_ptr<const ModelSet>> sets_;  ///< Most recently used first.
  bool is_job_running_ = false;
};

}  // namespace zomara
