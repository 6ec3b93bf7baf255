#include "concentrator/reports/table_distributor.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr int max_resend_count = 5;

/// The other concentrator's fan-out, and the time for which a slow link may hold a table.
constexpr Duration standby_delay = 3 * TableDistributor::fan_out_time;

/// A table's oldest input is up to 2 s old when the next one is planned.
constexpr Duration max_current_table_age = 3s;

/// One pass resends to at most this share of the shard, which is half of it for each table. If more
/// relays miss a table, the network is overloaded or down, and further datagrams add to that.
constexpr std::size_t relays_per_resend = 40;
constexpr std::size_t min_resend_budget = 4;

}  // namespace

void TableDistributor::queue_slice(const wire::Message& message, const wire::TableSlice& slice,
                                   Shard& shard, std::optional<GridTime> standby_time) {
  const TableVersion version{slice.header().version()};
  const std::int64_t planned_ns = slice.header().planned_ns();
  std::shared_ptr<const wire::Message> copy;
  for (const wire::TableRow& row : slice.rows()) {
    if (shard.find_feeder(row.feeder()) == nullptr) {
      continue;
    }
    Delivery& delivery = deliveries_[row.feeder()];
    if (version <= delivery.version && planned_ns <= delivery.planned_ns) {
      continue;
    }
    if (!copy) {
      copy = std::make_shared<wire::Message>(message);
    }
    const bool is_queued = delivery.is_queued || !standby_time;
    if (is_queued && !delivery.is_queued) {
      queue_.push_back(FeederId{row.feeder()});
    }
    delivery = {.message = copy,
                .version = version,
                .planned_ns = planned_ns,
                .boot_id = BootId{row.echo_boot_id()},
                .sent_time = standby_time.value_or(GridTime()) + standby_delay,
                .remaining_resend_count = is_queued ? 0 : max_resend_count,
                .is_queued = is_queued};
  }
}

void TableDistributor::queue_backup_copies(GridTime now, const wire::Message& message,
                                           const wire::TableSlice& slice,
                                           std::span<const ServedFeeder> substation) {
  constexpr int copy_count = 2;
  const auto last =
      std::ranges::find(substation, FeederId{slice.rows().rbegin()->feeder()},
                        [](const ServedFeeder& feeder) { return feeder.report.feeder; });
  // Copies that share the owners' message share their bundle on a limited link.
  const Delivery& delivery = deliveries_[slice.rows(0).feeder()];
  const auto copy = delivery.message && delivery.planned_ns == slice.header().planned_ns()
                        ? delivery.message
                        : std::make_shared<const wire::Message>(message);
  int count = 0;
  for (std::size_t offset = 1;
       offset + slice.rows_size() <= substation.size() && count < copy_count; ++offset) {
    const ServedFeeder& feeder =
        substation[(last - substation.begin() + offset) % substation.size()];
    // A relay that receives nothing still reports, but its table ages.
    if (feeder.has_reported_since(now - fan_out_time) &&
        feeder.report.table_age_ms * 1ms < max_current_table_age) {
      backup_copies_.push_back({to_node(feeder.report.feeder), copy});
      ++count;
    }
  }
}

void TableDistributor::send_slices(GridTime now, Duration elapsed, const Shard& shard,
                                   Outbox& outbox) {
  std::ranges::move(std::exchange(backup_copies_, {}), std::back_inserter(outbox));
  std::int64_t budget = 1 + std::ssize(shard.get_feeders()) * elapsed / fan_out_time;
  for (; budget > 0 && !queue_.empty(); --budget, queue_.pop_front()) {
    Delivery& delivery = deliveries_[to_index(queue_.front())];
    delivery.is_queued = false;
    delivery.sent_time = now;
    delivery.remaining_resend_count = max_resend_count;
    outbox.push_back({to_node(queue_.front()), delivery.message});
  }
}

void TableDistributor::resend_slices(GridTime now, const Shard& shard, Outbox& outbox) {
  if (!timer_.poll_expiry(now)) {
    return;
  }
  const std::span<const ServedFeeder> feeders = shard.get_feeders();
  std::size_t budget = std::max(min_resend_budget, feeders.size() / relays_per_resend);
  for (std::size_t count = 0; count < feeders.size() && budget > 0; ++count) {
    resend_index_ = (resend_index_ + 1) % feeders.size();
    const ServedFeeder& feeder = feeders[resend_index_];
    const Report& report = feeder.report;
    Delivery& delivery = deliveries_[to_index(report.feeder)];
    if (report.table_version < delivery.version && report.boot_id == delivery.boot_id &&
        delivery.remaining_resend_count > 0 &&
        feeder.has_reported_since(delivery.sent_time + delivery_timeout)) {
      --budget;
      --delivery.remaining_resend_count;
      delivery.sent_time = now;
      ++resend_count_;
      outbox.push_back({to_node(report.feeder), delivery.message});
    }
  }
}

}  // namespace zomara
