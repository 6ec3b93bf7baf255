#include "relay/local/local_incident.hpp"

#include "model/signatures/cut_off_contract.hpp"

namespace zomara {

bool LocalIncident::is_further_loss(SampleIndex onset) const {
  return has_acted() && onset >= loss.onset_index + CutOffContract::overdue_count;
}

void LocalIncident::record_trip(std::optional<std::uint32_t> unit, SampleIndex onset) {
  if (unit && *unit < model.get_unit_count() && model.is_online(*unit, onset)) {
    model.set_trip(*unit, onset);
  }
}

double predict_inertia(SwingModel model, std::optional<std::uint32_t> unit, SampleIndex index) {
  if (unit && *unit < model.get_unit_count()) {
    model.set_trip(*unit, index);
  }
  return model.get_inertia(index);
}

}  // namespace zomara
