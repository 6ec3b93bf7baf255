#pragma once

#include <map>
#include <optional>

#include "concentrator/incident/rank_histogram.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

struct OpenedLoad {
  double automatic_mw = 0;
  double manual_mw = 0;
};

/// By the first sample that followed each opening.
using OpeningHistory = std::map<SampleIndex, OpenedLoad>;

inline constexpr Duration opening_retention = 60s;

/// How much more an incident should shed.
struct ShedRequest {
  double target_mw = 0;  ///< What is expected to open comes nearest to this.
  double limit_mw = 0;   ///< What may open stays within this.
  /// Ranks below one that a cut-off relay has opened may be added up to this, to keep the order.
  double order_limit_mw = 0;
  double max_error_mw =
      0;  ///< Up to this, the error of estimated loads counts against both limits.
  std::uint32_t covered_rank = 0;  ///< An earlier round has opened every healthy relay through it.
  bool may_silent_relays_open = false;
  std::optional<std::uint32_t> reach_rank;  ///< As the first round found it.
  bool is_first_round = false;  ///< It is issued even for silent relays alone, which may hear it.
};

/// The sum of every present concentrator's `ShardLoad`, with the openings that they omit.
class FleetLoad {
 public:
  struct Selection {
    std::uint32_t rank = 0;
    double expected_mw = 0;                   ///< With the load that is opening already.
    std::optional<std::uint32_t> reach_rank;  ///< Cut-off relays above it stay closed.
  };

  explicit FleetLoad(std::size_t rank_count, OpeningHistory openings = {});

  void add_shard(const wire::ShardLoad& load);

  /// The share of all relays that the shards count.
  double get_coverage() const { return relay_count_ / rank_count_; }
  const OpeningHistory& get_openings() const { return openings_; }
  double sum_unobserved_mw(std::uint32_t last_rank) const;
  std::uint32_t get_rank_count() const { return rank_count_; }

  /// The silent load of any rank whose relays are known to run.
  double get_disconnected_mw() const { return disconnected_mw_; }

  /// For these two, `last_rank` is at most the rank count.
  double sum_silent_mw(std::uint32_t last_rank) const { return silent_.sum_load_mw(last_rank); }
  double sum_closed_mw(std::uint32_t last_rank) const {
    return available_.sum_load_mw(last_rank) + unconfirmed_.sum_load_mw(last_rank) +
           sum_silent_mw(last_rank);
  }

  /// Returns the rank through which to open, or nothing if no further feeder should.
  std::optional<Selection> select_rank(const ShedRequest& request) const;

  /// Returns the first available rank, if its bin's load is over `min_mw`, all that may open
  /// through it is within `limit_mw`, and nothing else is opening.
  std::optional<Selection> select_oversized_rank(std::uint32_t covered_rank, double min_mw,
                                                 double limit_mw) const;

 private:
  std::size_t rank_count_;
  RankHistogram available_;
  RankHistogram unconfirmed_;
  RankHistogram silent_;
  RankHistogram unobserved_;
  double relay_count_ = 0;
  double opening_mw_ = 0;
  double pending_mw_ = 0;
  double disconnected_mw_ = 0;
  double silent_error_mw_ = 0;
  double opened_error_mw_ = 0;
  std::uint32_t commanded_rank_ = 0;
  OpeningHistory openings_;
};

/// Whether every value of `load` is possible.
bool is_valid_load(const wire::ShardLoad& load, GridTime now);

}  // namespace zomara
