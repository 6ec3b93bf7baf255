#include "coordinator/node/model_library.hpp"

#include <algorithm>

#include "relay/estimation/response_model.hpp"

namespace zomara {
namespace {

constexpr std::size_t max_set_count = 4;

}  // namespace

std::shared_ptr<const ModelSet> run_model_job(const Grid& grid, const SystemOptions& options,
                                              ModelJob job) {
  auto set = std::make_shared<ModelSet>();
  set->online_units = job.online_units;
  for (const std::string& content : build_response_models(grid, job.online_units, options)) {
    set->models.emplace_back(content);
  }
  return set;
}

void ModelLibrary::select_commitment(UnitSet online_units, std::vector<ModelJob>& jobs) {
  const auto match = std::ranges::find(sets_, online_units, &ModelSet::online_units);
  if (match != sets_.end()) {
    std::rotate(sets_.begin(), match, std::next(match));
  } else if (!is_job_running_ && online_units != 0) {
    jobs.push_back({online_units});
    is_job_running_ = true;
  }
}

void ModelLibrary::add_models(std::shared_ptr<const ModelSet> models) {
  is_job_running_ = false;
  sets_.push_front(std::move(models));
  sets_.resize(std::min(sets_.size(), max_set_count));
}

void ModelLibrary::answer_request(NodeId requester, const wire::ModelRequest& request,
                                  Outbox& outbox) const {
  for (const auto& set : sets_) {
    const auto model = std::ranges::find(set->models, request.hash(), &ChunkedModel::get_hash);
    if (model != set->models.end()) {
      return model->answer_request(requester, request, outbox);
    }
  }
}

}  // namespace zomara
