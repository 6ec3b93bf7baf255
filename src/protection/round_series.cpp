#include "protection/round_series.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace zomara {
namespace {

constexpr int initial_round_count = 2;
constexpr int max_round_count = 13;

// The ranking is divided into bands that begin at this share of the load times a power of
// `band_ratio`. Even bands open in the first round and odd ones in the second, so every trace shows
// the parity of the band in which the cut ends. Any posterior is narrow enough to tell the rest.
constexpr double base_band_load_share = 0.15;
constexpr double band_ratio = 2;
/// That band begins below this share of the median deficit, and the next of its parity above.
constexpr double max_band_begin_share = 1.25;

// Shares of the deficit.
constexpr double min_progress = 0.006;
/// Less can come from a few relays beyond the end of the cut, so the common reach starts lower.
constexpr double min_decisive_progress = 0.05;
constexpr double indecisive_start_ratio = 0.75;
constexpr double max_settled_progress = 0.12;  ///< After more, slow breakers get another round.
/// The initial rounds shed less only past a block of failed ranks, which connected relays replace.
constexpr double min_initial_share = 0.62;
constexpr double completed_share = 0.96;
constexpr double target_share = 0.99;
/// Higher, so that the common reach moves quickly through feeders that have already opened.
constexpr double idle_target_share = 1.04;
constexpr double max_reach_share = 1.5;

/// Below 1, because the next feeders may include fewer failed relays than the earlier ones did.
constexpr double idle_gain = 0.8;
/// From the base band on, a step has so many feeders that their failures average out.
constexpr double large_cut_idle_gain = 1.15;
/// The most tabled MW passed for each MW shed.
constexpr double max_reach_ratio = 1.2;

double get_band_begin_mw(const wire::TableHeader& header, double band_index) {
  return base_band_load_share * header.load_mw() * std::pow(band_ratio, band_index);
}

double get_band_index(const wire::TableHeader& header, double reach_mw) {
  return std::floor(std::log(reach_mw / get_band_begin_mw(header, 0)) / std::log(band_ratio));
}

bool is_even_band(double band_index) { return std::fmod(band_index, 2) == 0; }

double get_start_reach_mw(const ShedPolicy& policy, bool is_even) {
  const double index =
      get_band_index(policy.get_header(), max_band_begin_share * policy.get_deficit_mw());
  return get_band_begin_mw(policy.get_header(), is_even_band(index) == is_even ? index : index - 1);
}

}  // namespace

std::optional<double> RoundSeries::run_round(const ShedPolicy& policy, double threshold_mw,
                                             double reach_mw) {
  const double share = policy.get_covered_share();
  const double progress = share - std::exchange(covered_share_, share);
  const int round_index = round_count_++;
  if (round_index == 0) {
    return is_even_band(get_band_index(policy.get_header(), threshold_mw)) ? initial_reach_mw_ : 0;
  }
  if (round_index < initial_round_count) {
    even_progress_ = progress;
    return share < completed_share ? initial_reach_mw_ : 0;
  }
  if (round_index > initial_round_count) {
    return advance_common_reach(policy, progress, reach_mw);
  }
  if (even_progress_ + progress < min_progress) {
    return std::nullopt;
  }
  common_reach_mw_ = get_start_reach_mw(policy, even_progress_ > progress);
  if (even_progress_ + progress < min_decisive_progress) {
    common_reach_mw_ *= indecisive_start_ratio;
  }
  return advance_common_reach(policy, 0, reach_mw);
}

std::optional<double> RoundSeries::advance_common_reach(const ShedPolicy& policy, double progress,
                                                        double reach_mw) {
  if (covered_share_ >= completed_share || covered_share_ < min_initial_share ||
      round_count_ > max_round_count ||
      common_reach_mw_ > max_reach_share * policy.get_deficit_mw()) {
    return std::nullopt;
  }
  has_shed_ = has_shed_ || progress > min_progress;
  // Whatever the common reach, a round adds no more than this relay's own trace shows missing.
  const double deficit_mw = policy.get_deficit_mw();
  const double passed_mw =
      round_count_ == initial_round_count + 1
          ? 0
          : std::min(common_reach_mw_, max_reach_ratio * covered_share_ * deficit_mw);
  const double max_mw =
      std::max(reach_mw, passed_mw) + (idle_target_share - covered_share_) * deficit_mw;
  if (!has_shed_) {
    const bool is_large = common_reach_mw_ >= get_band_begin_mw(policy.get_header(), 0);
    common_reach_mw_ *=
        1 + (is_large ? large_cut_idle_gain : idle_gain) * (idle_target_share - covered_share_);
  } else if (progress < max_settled_progress) {
    common_reach_mw_ *= 1 + target_share - covered_share_;
  }
  return std::min(common_reach_mw_, max_mw);
}

}  // namespace zomara
