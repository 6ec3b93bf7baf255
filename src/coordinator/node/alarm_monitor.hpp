#pragma once

#include <vector>

#include "coordinator/node/alarms.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Keeps the list of active alarms, with the time at which each was raised.
class AlarmMonitor {
 public:
  bool is_evaluation_due(GridTime now) const;
  void set_conditions(GridTime now, std::vector<Alarm> alarms);

  const Alarm* find_alarm(std::string_view id) const;

  /// Unacknowledged first, then by severity, then newest first.
  std::vector<Alarm> rank_alarms(const stored::Acknowledgements& acknowledgements) const;

  /// Returns `acknowledgements` without those of alarms that have cleared.
  stored::Acknowledgements remove_cleared(const stored::Acknowledgements& acknowledgements) const;

 private:
  std::vector<Alarm> alarms_;
  GridTime evaluation_time_;
};

}  // namespace zomara
