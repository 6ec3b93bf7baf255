#pragma once

#include <variant>

#include "devices/breakers/counter_record.hpp"

namespace zomara {

/// What is known about the cause of a breaker's newest opening. A restore closes it without being
/// given its name only if it `is_explained`, and not `is_unobserved`.
///
///     Observed --OpeningRead, at a time that need not be the trip's--> AwaitingLoad
///     AwaitingLoad --LoadStopped in time--> Observed
///     any --ObservationLost, LoadStopped at another time--> Unobserved
///     any --ClosingRead--> Observed
class OpeningVerdict {
 public:
  /// A trip stops the load between these times.
  struct TripInterval {
    GridTime write_time;
    GridTime deadline;
  };

  struct OpeningRead {
    bool is_explained;
    bool is_timed;  ///< See `Sample::untimed_openings`.
    /// Set if the contacts alone do not show that the breaker opened in this interval.
    std::optional<TripInterval> unconfirmed_interval;
  };
  /// The newest opening is one that no poll of this gateway showed.
  struct OpeningMissed {};
  struct LoadStopped {
    GridTime last_load_time;
    GridTime time;
  };
  /// Somebody else may have operated the breaker.
  struct ObservationLost {};
  struct ClosingRead {};
  using Event = std::variant<OpeningRead, OpeningMissed, LoadStopped, ObservationLost, ClosingRead>;

  explicit OpeningVerdict(const CounterRecord& saved);

  void apply_event(const Event& event);

  bool is_explained() const { return is_explained_; }
  bool is_timed() const { return is_timed_; }
  bool is_unobserved() const { return !std::holds_alternative<Observed>(phase_); }

 private:
  struct Observed {};
  /// Only the load can tell the trip's opening from an earlier or later local one.
  struct AwaitingLoad {
    TripInterval interval;
  };
  struct Unobserved {};

  std::variant<Observed, AwaitingLoad, Unobserved> phase_;
  // These two last until the next opening.
  bool is_explained_;
  bool is_timed_ = false;
};

}  // namespace zomara
