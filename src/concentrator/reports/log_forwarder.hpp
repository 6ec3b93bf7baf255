#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Batches log records on their way to the coordinators, and acknowledgements on their way back.
/// A batch is sent when it is full, so nothing accumulates. Relays resend what is lost.
class LogForwarder {
 public:
  /// A substation gets its acknowledgements at this interval. Substations differ in phase, because
  /// one burst to the whole fleet would delay rounds.
  static constexpr Duration acknowledgement_period = 50ms;

  /// `grid` must outlive the forwarder.
  LogForwarder(const Grid& grid, std::vector<NodeId> coordinators);

  /// Returns false, and forwards nothing, unless `sender` wrote every record and sees its breaker.
  bool add_records(GridTime now, FeederId sender, const wire::LogAppend& append, Outbox& outbox);

  /// `key` names a served feeder. Its whole substation is told, so that no neighbour logs it again.
  void add_acknowledgement(const wire::LogKey& key, Outbox& outbox);

  void handle_timer(GridTime now, Outbox& outbox);

 private:
  struct NeighbourRecord {
    std::uint32_t operation_count = 0;
    GridTime forwarded_time;
    bool has_command = false;
  };

  /// During a store outage every neighbour sends the same opening. One copy at a time suffices.
  bool admit_neighbour_record(GridTime now, const wire::LogRecord& record);
  void flush_records(Outbox& outbox);
  void flush_acknowledgements(SubstationId substation, Outbox& outbox);

  const Grid& grid_;
  std::vector<NodeId> coordinators_;
  GridTime previous_timer_time_;
  std::shared_ptr<wire::Message> records_;
  std::map<SubstationId, wire::LogAcknowledgement> acknowledgements_;
  /// By feeder: the last opening and the last closing that were forwarded.
  std::vector<std::array<NeighbourRecord, 2>> neighbour_records_;
};

}  // namespace zomara
