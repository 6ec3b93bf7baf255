#include "common/runtime/drop_reports.hpp"

namespace zomara {
namespace {

CounterTotals make_zero_drop_totals() {
  CounterTotals totals;
  ChannelCounters().add_drops_to(totals);
  return totals;
}

}  // namespace

void append_drop_report(const CounterTotals& totals, NodeId concentrator, Outbox& outbox) {
  static const CounterTotals drop_names = make_zero_drop_totals();
  const auto message = std::make_shared<wire::Message>();
  for (const auto& [name, count] : totals) {
    if (count > 0 && drop_names.contains(name)) {
      (*message->mutable_node_counters()->mutable_counters())[name] = count;
    }
  }
  if (message->has_node_counters()) {
    outbox.push_back({concentrator, message});
  }
}

DropTotals::DropTotals() : totals_(make_zero_drop_totals()) {}

void DropTotals::add_report(NodeId sender, const wire::NodeCounters& report) {
  std::vector<std::uint64_t>& previous_counts = previous_counts_[sender];
  previous_counts.resize(totals_.size());
  auto previous_count = previous_counts.begin();
  for (auto& [name, total] : totals_) {
    const auto entry = report.counters().find(name);
    const std::uint64_t count = entry == report.counters().end() ? 0 : entry->second;
    const bool has_restarted = count < *previous_count;
    total += has_restarted ? count : count - *previous_count;
    *previous_count++ = count;
  }
}

}  // namespace zomara
