#pragma once

#include <memory>

#include "relay/decision/trip_control.hpp"
#include "relay/estimation/deficit_estimator.hpp"

namespace zomara {

/// One relay's shed decision, under every scheme. It does no I/O and is deterministic.
class Protection {
 public:
  explicit Protection(const ProtectionSettings& settings);
  Protection(Protection&&) noexcept;
  Protection& operator=(Protection&&) noexcept;
  ~Protection();

  /// Takes a verified table that is newer than the last. No command names it from `expiry` on.
  void set_table(std::shared_ptr<const wire::TableHeader> header, const wire::TableRow& row,
                 MonotonicTime expiry);
  void set_model(std::shared_ptr<const ResponseModel> model);

  /// Call it for every sample, while the breaker is open too.
  void handle_sample(Now now, const Sample& sample, ProtectionOutput& output);

  /// `status` comes from a concentrator. It can cause a trip between samples.
  void handle_status(Now now, const wire::IncidentStatus& status, ProtectionOutput& output);

  /// The relay is about to command its breaker on an operator's order. That load is no part of any
  /// cut.
  void handle_operator_opening(Now now, ProtectionOutput& output);

  /// Whether a disturbance has just begun, a loss is being shed, or frequency is low after either.
  bool has_incident() const;

  /// Whether an incident has just begun, or may have, so that an opening would disturb its cut.
  bool is_sizing_loss() const;

  /// False while a delay of a few samples cannot delay a trip.
  bool is_urgent(Now now) const;

  SensorHealth get_sensor_health() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zomara
