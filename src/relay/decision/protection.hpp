#pragma once

#include <memory>

#include "common/protocol/message.pb.h"
#include "common/protocol/report.hpp"
#include "relay/decision/backup_trip.hpp"
#include "relay/decision/baseline_scheme.hpp"

namespace zomara {

struct ResponseModel;

struct ProtectionOutput {
  std::optional<TripDecision> trip;
  std::vector<BackupDecision> backup_trips;
};

/// One relay's shed decision, under every scheme. It does no I/O and is deterministic.
class Protection {
 public:
  /// A `baseline` replaces the adaptive scheme.
  explicit Protection(const ProtectionSettings& settings,
                      std::unique_ptr<BaselineScheme> baseline = nullptr);
  Protection(Protection&&) noexcept;
  Protection& operator=(Protection&&) noexcept;
  ~Protection();

  /// Takes a verified table that is newer than the last. No command names it from `expiry` on.
  void set_table(const std::shared_ptr<const wire::TableHeader>& header, const wire::TableRow& row,
                 MonotonicTime expiry);
  void set_model(std::shared_ptr<const ResponseModel> model);

  /// For the neighbours' rows.
  BackupTrip& get_backup();

  /// The feeder's load as its reports give it, which a table may no longer show.
  void set_load_mw(double load_mw);

  /// See `Relay::set_summary_waiting`.
  void set_summary_waiting(bool is_waiting);

  /// Call it for every sample, while the breaker is open too.
  void handle_sample(Now now, const Sample& sample, ProtectionOutput& output);

  /// `summary` can cause a trip between samples.
  void handle_summary(Now now, std::uint32_t concentrator, const wire::IncidentSummary& summary,
                      ProtectionOutput& output);

  /// The relay is about to command its breaker on an operator's order. That load is no part of any
  /// incident's amount.
  void handle_operator_opening(Now now);

  /// For the report of the newest sample.
  ProtectionStatus get_status(Now now) const;

  /// Whether a loss is being sized or shed.
  bool has_incident() const;

  /// Whether a loss may have just begun, so that an opening would disturb its estimate.
  bool is_sizing_loss() const;

  /// False while a delay of a few samples cannot delay a trip.
  bool is_urgent(Now now) const;

  bool has_sensor_alarm() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
