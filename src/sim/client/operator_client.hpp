#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/http_message.hpp"
#include "common/core/time.hpp"
#include "ops/failover/failover.hpp"
#include "sim/record/run_record.hpp"

namespace zomara {

/// The operator of a scenario, without I/O. It uses only the HTTP API, and tries another
/// coordinator when one fails.
class OperatorClient {
 public:
  static constexpr Duration timer_period = 20ms;

  /// `grid` and `record` must outlive the client, which fills the tables, rankings, log, views and
  /// commands of `record`.
  OperatorClient(const Grid& grid, std::uint32_t coordinator_count, std::string token,
                 RunRecord& record);
  ~OperatorClient();

  void handle_timer(GridTime now, ClientOutput& output);

  /// `response` is empty if the connection failed. A request may also stay unanswered.
  void handle_response(GridTime now, std::uint64_t id, const std::optional<HttpResponse>& response,
                       ClientOutput& output);

  /// Relays that hold a committed table. It is polled until `start_recording`.
  std::size_t get_armed_relay_count() const;

  /// Every feeder, cheapest first. It has a value once every relay is armed.
  const std::optional<std::vector<FeederId>>& get_ranking() const;

  /// The coordinators' leader according to the newest response.
  std::optional<std::uint32_t> get_leader() const;

  /// Starts polling views and table versions. Recorded times count from `time_zero`.
  void start_recording(GridTime time_zero);

  void request_restore(GridTime now, ClientOutput& output);
  void request_dead_area_opening(GridTime now, ClientOutput& output);
  void request_manual_shed(GridTime now, double mw, ClientOutput& output);
  void request_reserve_credit(GridTime now, double credit, ClientOutput& output);
  void request_price(GridTime now, const std::vector<FeederId>& feeders, double continuity_price,
                     ClientOutput& output);

  /// Reads the ranking of `version` into the record. Call it when an opening names the version,
  /// because coordinators retain old tables for a limited time. A repeated call does nothing.
  void request_ranking(TableVersion version);

  /// Reads into the record the rankings that a relay may hold if it is isolated from `time`.
  void record_isolation(GridTime time);

  /// Stops polling views, waits up to 30 s for a complete log, and reads it into the record.
  void start_export(GridTime now);
  bool is_export_complete() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
