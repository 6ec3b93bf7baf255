#include "concentrator/reports/report_buffer.hpp"

#include <cmath>
#include <utility>

#include "common/core/grid.hpp"

namespace zomara {

void ReportBuffer::absorb_report(NodeId sender, const Report& report) {
  if (sender != to_node(report.feeder) || sender.index >= slots_.size() ||
      !std::isfinite(report.frequency_hz + report.voltage_pu + report.load_mw)) {
    ++batch_.rejected_count;
    return;
  }
  std::vector<Report>& reports = batch_.reports;
  std::uint32_t& slot = slots_[sender.index];
  if (slot >= reports.size() || reports[slot].feeder != report.feeder) {
    slot = reports.size();
    reports.push_back(report);
    return;
  }
  ++batch_.superseded_count;
  constexpr std::size_t max_earlier_reports_per_relay = 7;
  if (report.sample_time != reports[slot].sample_time &&
      batch_.earlier_reports.size() < max_earlier_reports_per_relay * reports.size()) {
    batch_.earlier_reports.push_back(
        report.sample_time < reports[slot].sample_time ? report : reports[slot]);
  }
  if (report.sample_time > reports[slot].sample_time) {
    reports[slot] = report;
  }
}

void ReportBuffer::absorb_frame(ReportFrame frame) {
  for (const Report& report : frame.reports) {
    absorb_report(to_node(report.feeder), report);
  }
  // Each feeder has a status in 15 samples, and a meter 15 readings.
  const std::size_t max_message_count = slots_.size() + 15 * max_unit_count;
  for (SampledMessage& message : frame.messages) {
    if (batch_.messages.size() < max_message_count) {
      batch_.messages.push_back(std::move(message));
    }
  }
}

void ReportBuffer::take_batch(ReportBatch& batch) {
  batch.reports.clear();
  batch.earlier_reports.clear();
  batch = std::exchange(batch_, ReportBatch{.reports = std::move(batch.reports),
                                            .earlier_reports = std::move(batch.earlier_reports)});
}

}  // namespace zomara
