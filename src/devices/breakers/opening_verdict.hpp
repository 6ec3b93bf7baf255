#pragma once

#include <variant>

#include "devices/breakers/counter_record.hpp"

namespace zomara {

/// What is known about the cause of a breaker's newest opening. A restore closes it without being
/// given its name only if it `is_explained`, and not `is_unobserved`.
///
///     Observed --OpeningRead, later than a trip explains--> AwaitingLoad
///     AwaitingLoad --LoadStopped in time--> Observed
///     any --ObservationLost, LoadStopped too late--> Unobserved
///     any --ClosingRead--> Observed
class OpeningVerdict {
 public:
  struct OpeningRead {
    bool is_explained;
    bool is_timed;  ///< See `Sample::untimed_openings`.
    /// If the contacts were later than the trip explains: when its load must have stopped.
    std::optional<GridTime> load_deadline;
  };
  /// The newest opening is one that no poll of this gateway showed.
  struct OpeningMissed {};
  struct LoadStopped {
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
  /// Without the load, late contacts cannot be told from a later local opening.
  struct AwaitingLoad {
    GridTime deadline;
  };
  struct Unobserved {};

  std::variant<Observed, AwaitingLoad, Unobserved> phase_;
  // These two last until the next opening.
  bool is_explained_;
  bool is_timed_ = false;
};

}  // namespace zomara
