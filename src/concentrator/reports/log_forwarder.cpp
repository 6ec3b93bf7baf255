#include "concentrator/reports/log_forwarder.hpp"

#include <algorithm>

#include "common/protocol/log_limits.hpp"

namespace zomara {
namespace {

constexpr Duration neighbour_record_interval = 100ms;
constexpr std::uint32_t acknowledgement_phase_count = 10;

std::int64_t get_acknowledgement_interval_index(SubstationId substation, GridTime time) {
  constexpr Duration period = LogForwarder::acknowledgement_period;
  const Duration phase = period * to_index(substation) / acknowledgement_phase_count;
  return (time.time_since_epoch() + phase) / period;
}

}  // namespace

LogForwarder::LogForwarder(const Grid& grid, std::vector<NodeId> coordinators)
    : grid_(grid),
      coordinators_(std::move(coordinators)),
      neighbour_records_(grid.feeders.size()) {}

bool LogForwarder::add_records(GridTime now, FeederId sender, const wire::LogAppend& append,
                               Outbox& outbox) {
  const auto is_valid = [&](const wire::LogRecord& record) {
    return record.reporter() == to_index(sender) && record.operation_count() > 0 &&
           record.feeder() < grid_.feeders.size() &&
           grid_.feeders[record.feeder()].substation == grid_[sender].substation &&
           record.ByteSizeLong() <= max_log_record_size;
  };
  if (!std::all_of(append.records().begin(), append.records().end(), is_valid)) {
    return false;
  }
  for (const wire::LogRecord& record : append.records()) {
    if (record.feeder() != record.reporter() && !admit_neighbour_record(now, record)) {
      continue;
    }
    if (!records_) {
      records_ = std::make_shared<wire::Message>();
    }
    *records_->mutable_log_append()->add_records() = record;
    if (records_->log_append().records_size() == max_records_per_append) {
      flush_records(outbox);
    }
  }
  return true;
}

void LogForwarder::add_acknowledgement(const wire::LogKey& key, Outbox& outbox) {
  const SubstationId substation = grid_.feeders[key.feeder()].substation;
  wire::LogAcknowledgement& batch = acknowledgements_[substation];
  *batch.add_keys() = key;
  if (batch.keys_size() == max_keys_per_acknowledgement) {
    flush_acknowledgements(substation, outbox);
  }
}

void LogForwarder::handle_timer(GridTime now, Outbox& outbox) {
  flush_records(outbox);
  for (auto entry = acknowledgements_.begin(); entry != acknowledgements_.end();) {
    const SubstationId substation = (entry++)->first;
    if (get_acknowledgement_interval_index(substation, now) !=
        get_acknowledgement_interval_index(substation, previous_timer_time_)) {
      flush_acknowledgements(substation, outbox);
    }
  }
  previous_timer_time_ = now;
}

bool LogForwarder::admit_neighbour_record(GridTime now, const wire::LogRecord& record) {
  NeighbourRecord& last = neighbour_records_[record.feeder()][record.has_closing() ? 1 : 0];
  if (last.operation_count == record.operation_count() &&
      (last.has_command || !record.has_command_ns()) &&
      now - last.forwarded_time < neighbour_record_interval) {
    return false;
  }
  last = {record.operation_count(), now, record.has_command_ns()};
  return true;
}

void LogForwarder::flush_records(Outbox& outbox) {
  if (records_) {
    send_to_each(coordinators_, std::exchange(records_, nullptr), outbox);
  }
}

void LogForwarder::flush_acknowledgements(SubstationId substation, Outbox& outbox) {
  auto message = std::make_shared<wire::Message>();
  *message->mutable_log_acknowledgement() =
      std::move(acknowledgements_.extract(substation).mapped());
  for (const FeederId feeder : grid_[substation].feeders) {
    outbox.push_back({to_node(feeder), message});
  }
}

}  // namespace zomara
