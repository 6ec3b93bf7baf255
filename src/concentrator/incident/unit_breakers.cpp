#include "concentrator/incident/unit_breakers.hpp"

#include <cmath>

namespace zomara {

void UnitBreakers::add_reading(UnitId unit, const wire::MeterReading& reading) {
  Reading& newest = readings_[to_index(unit)];
  if (reading.sample_index() <= newest.index) {
    return;
  }
  const auto& outputs_mw = reading.output_mw();
  const bool is_measuring = outputs_mw.size() > 1 && std::abs(outputs_mw[0] - outputs_mw[1]) > 0;
  newest = {reading.sample_index(), is_measuring ? UnitBreaker::closed : UnitBreaker::unknown};
  if (!reading.is_online()) {
    newest.position = UnitBreaker::open;
  }
}

}  // namespace zomara
