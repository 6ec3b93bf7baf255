#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/protocol/model_transfer.hpp"
#include "coordinator/node/driver.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

struct ModelSet {
  std::vector<ChunkedModel> models;  ///< By bus.
  bool has_power_flow = true;        ///< Otherwise the models have no source.
};

/// The state of the grid in the newest committed table, so that all coordinators build the same
/// models.
ModelInputs read_model_inputs(const Grid& grid, const CommittedState& state);

/// Whether both have the same units online, lines in service and measured parameters.
bool has_same_plant(const ModelInputs& left, const ModelInputs& right);

/// Whether at most a tenth of the load, and of the generation, has moved.
bool has_similar_loading(const ModelInputs& left, const ModelInputs& right);

/// The newest response models, and the previous ones for relays that are still fetching them.
class ModelLibrary {
 public:
  /// Requests new models if `inputs` have moved from those of the last request. Tables name the
  /// previous set meanwhile, so a slow job never delays one.
  void follow_inputs(GridTime planned_time, ModelInputs inputs, std::vector<ModelJob>& jobs);
  /// Models without a power flow replace no set that has one.
  void add_models(std::shared_ptr<const ModelSet> models);

  /// True if the newest job found no power flow for a grid that has load.
  bool has_failed() const { return has_failed_; }

  const ModelSet* get_current_set() const { return sets_.empty() ? nullptr : sets_.front().get(); }
  void answer_request(NodeId requester, const wire::ModelRequest& request, Outbox& outbox) const;

 private:
  std::deque<std::shared_ptr<const ModelSet>> sets_;  ///< Newest first.
  std::optional<ModelInputs> inputs_;
  GridTime similar_time_;  ///< When the loading last resembled `inputs_`.
  bool is_job_running_ = false;
  bool has_failed_ = false;
};

}  // namespace zomara
