#include "coordinator/reports/report.hpp"

namespace zomara {

double IncidentReport::sum_loss_mw() const {
  double sum_mw = 0;
  for (const ReportedLoss& loss : losses) {
    sum_mw += loss.mw;
  }
  return sum_mw;
}

double IncidentReport::sum_shed_mw() const {
  double sum_mw = 0;
  for (const ReportedOpening& opening : openings) {
    sum_mw += opening.load_mw.value_or(0);
  }
  return sum_mw;
}

std::vector<std::size_t> IncidentReport::list_skipped_ranks() const {
  std::map<FeederId, bool> is_adaptive;
  for (const ReportedOpening& opening : openings) {
    is_adaptive[opening.feeder] = opening.cause == "adaptive";
  }
  std::vector<std::size_t> ranks;
  std::size_t skipped_count = 0;
  for (std::size_t index = 0; index < ranking.size(); ++index) {
    const auto opening = is_adaptive.find(ranking[index].feeder);
    if (opening == is_adaptive.end() && ranking[index].was_armed) {
      ranks.push_back(index + 1);
    } else if (opening != is_adaptive.end() && opening->second) {
      skipped_count = ranks.size();
    }
  }
  ranks.resize(skipped_count);
  return ranks;
}

}  // namespace zomara
