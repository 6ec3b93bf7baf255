#include "concentrator/reports/summary_sender.hpp"

#include "common/protocol/arena_message.hpp"
#include "common/protocol/routing.hpp"

namespace zomara {
namespace {

// Upper bounds on serialized sizes, with tags and lengths.
constexpr std::size_t summary_overhead = 12;
constexpr std::size_t max_relay_size = 64;
constexpr std::size_t max_breaker_size = 23;

void fill_relay(const ServedFeeder& feeder, std::uint32_t breaker_index,
                wire::RelaySummary& summary) {
  const Report& report = feeder.report;
  summary.set_feeder(to_index(report.feeder));
  summary.set_sample_ns(to_nanoseconds(report.sample_time));
  summary.set_boot_id(to_index(report.boot_id));
  summary.set_monotonic_ns(to_nanoseconds(report.monotonic_time));
  summary.set_load_mw(report.load_mw);
  const bool is_open = (report.protection.open_breakers >> breaker_index & 1) != 0;
  summary.set_load_age_ms(is_open ? 0 : report.load_age_ms);
  summary.set_table_version(to_index(report.table_version));
  summary.set_table_age_ms(report.table_age_ms);
  summary.set_mode(report.is_adaptive ? wire::RELAY_ADAPTIVE : wire::RELAY_FALLBACK);
  summary.set_alarms(feeder.get_alarms());
}

void fill_breaker(FeederId feeder, const BreakerReading& breaker, wire::BreakerSummary& summary) {
  summary.set_feeder(to_index(feeder));
  summary.set_read_ns(to_nanoseconds(breaker.read_time));
  summary.set_is_open(breaker.state.is_open);
  summary.set_operation_count(breaker.state.operation_count);
}

std::shared_ptr<wire::Message> make_summary(GridTime now) {
  auto message = make_arena_message<wire::Message>();
  message->mutable_fleet_summary()->set_sent_ns(to_nanoseconds(now));
  return message;
}

}  // namespace

SummarySender::SummarySender(const Grid& grid, const Shard& shard, std::uint32_t concentrator_index,
                             std::uint32_t concentrator_count) {
  for (const ServedFeeder& feeder : shard.get_feeders()) {
    const Substation& substation = grid[grid[feeder.report.feeder].substation];
    const NodeId first = get_concentrators(substation, concentrator_count).front();
    sent_.push_back({.interval_parity = first.index == concentrator_index ? 0 : 1,
                     .breaker_index = grid[feeder.report.feeder].breaker_index});
  }
}

void SummarySender::send_summary(GridTime now, const Shard& shard,
                                 std::span<const NodeId> coordinators, Outbox& outbox) {
  if (std::exchange(has_reopening_, false)) {
    const std::shared_ptr<wire::Message> message = make_summary(now);
    message->mutable_fleet_summary()->set_has_reopening(true);
    send_to_each(coordinators, message, outbox);
  }
  // An empty summary means that no relay is reachable, so listen for one period before the first.
  start_time_ = start_time_.value_or(now);
  if (now - *start_time_ < period || !timer_.poll_expiry(now)) {
    return;
  }
  std::shared_ptr<wire::Message> message = make_summary(now);
  std::size_t size = summary_overhead;
  for (std::size_t index = 0; index < sent_.size(); ++index) {
    if (size + max_relay_size + max_breaker_size > max_message_size) {
      send_to_each(coordinators, std::exchange(message, make_summary(now)), outbox);
      size = summary_overhead;
    }
    const ServedFeeder& feeder = shard.get_feeders()[index];
    Progress& sent = sent_[index];
    if (feeder.report.sample_time > sent.report_time &&
        (timer_.get_interval_index() & 1) == sent.interval_parity) {
      sent.report_time = feeder.report.sample_time;
      fill_relay(feeder, sent.breaker_index, *message->mutable_fleet_summary()->add_relays());
      size += max_relay_size;
    }
    if (const BreakerReading& breaker = shard.get_breakers()[index];
        breaker.read_time > sent.breaker_read_time) {
      sent.breaker_read_time = breaker.read_time;
      fill_breaker(feeder.report.feeder, breaker,
                   *message->mutable_fleet_summary()->add_breakers());
      size += max_breaker_size;
    }
  }
  send_to_each(coordinators, message, outbox);
}

}  // namespace zomara
