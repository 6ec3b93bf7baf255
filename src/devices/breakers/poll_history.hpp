#pragma once

#include <algorithm>
#include <optional>

#include "devices/breakers/breaker_reading.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {

struct Poll {
  BreakerReading reading;
  GridTime request_time;
  GridTime time;  ///< Of the response.

  /// A device reports its contacts late, so `reading` can show any position since this time.
  GridTime get_oldest_contact_time() const { return request_time - device_timeout; }
};

/// When a breaker was last read, and its device last heard. A time is the epoch until it is known.
class PollHistory {
 public:
  void add_accepted_poll(const Poll& poll) {
    earlier_read_time_ = newest_ ? newest_->time : poll.time;
    newest_ = poll;
    closed_time_ = poll.reading.is_open ? closed_time_ : poll.request_time;
    response_time_ = observed_time_ = poll.time;
  }
  void add_response(GridTime now) { response_time_ = now; }
  /// Other evidence than this gateway's polls shows the position at `time`.
  void add_observation(GridTime time) { observed_time_ = std::max(observed_time_, time); }

  /// Returns the newest accepted poll.
  const std::optional<Poll>& get_newest_poll() const { return newest_; }
  std::optional<std::uint16_t> get_counter() const {
    return newest_ ? newest_->reading.counter : std::nullopt;
  }
  bool is_close_blocked() const { return newest_ && newest_->reading.is_close_blocked; }
  GridTime get_request_time() const { return newest_ ? newest_->request_time : GridTime(); }
  GridTime get_read_time() const { return newest_ ? newest_->time : GridTime(); }
  /// Of the request of the newest poll that read the breaker closed.
  GridTime get_closed_time() const { return closed_time_; }
  /// Of the poll before the newest.
  GridTime get_earlier_read_time() const { return earlier_read_time_; }
  /// Of the newest evidence of the position: a poll by any gateway, or the effect of a trip.
  GridTime get_observed_time() const { return observed_time_; }

  bool has_gap(GridTime now) const { return now - get_read_time() > device_timeout; }
  /// Whether any gateway has had evidence of the position within `device_timeout`.
  bool is_observed(GridTime now) const { return now - observed_time_ <= device_timeout; }
  bool is_reachable(GridTime now) const { return now - response_time_ <= device_timeout; }

 private:
  std::optional<Poll> newest_;
  GridTime earlier_read_time_;
  GridTime closed_time_;
  GridTime response_time_;
  GridTime observed_time_;
};

}  // namespace zomara
