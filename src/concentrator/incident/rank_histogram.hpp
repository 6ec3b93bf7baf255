#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "common/protocol/incident.pb.h"

namespace zomara {

/// Load by rank, in a fixed number of bins. A fleet that is no larger has one rank in each.
class RankHistogram {
 public:
  static constexpr std::size_t fine_bin_count = 512;
  static constexpr std::size_t coarse_bin_count = 128;

  RankHistogram(std::size_t rank_count, std::size_t bin_count)
      : bin_width_((rank_count + bin_count - 1) / bin_count), bins_mw_(bin_count) {}

  /// `rank` is from 1 to the rank count.
  void add_load(std::uint32_t rank, double mw) { bins_mw_[(rank - 1) / bin_width_] += mw; }
  double get_load_mw(std::uint32_t rank) const { return get_bin_load_mw(rank) / bin_width_; }

  /// The same, if the feeders through `opened_rank` are open. The load that remains in its bin is
  /// then at the higher ranks.
  double get_load_mw(std::uint32_t rank, std::uint32_t opened_rank) const {
    if ((rank - 1) / bin_width_ != opened_rank / bin_width_) {
      return get_load_mw(rank);
    }
    return rank > opened_rank
               ? bins_mw_[opened_rank / bin_width_] / (bin_width_ - opened_rank % bin_width_)
               : 0.0;
  }

  /// The sum of `get_load_mw` from rank 1 to `last_rank`, which is at most the rank count.
  double sum_load_mw(std::uint32_t last_rank) const {
    const std::size_t remainder = last_rank % bin_width_;
    return std::accumulate(bins_mw_.begin(), bins_mw_.begin() + last_rank / bin_width_, 0.0) +
           (remainder > 0 ? remainder * get_load_mw(last_rank) : 0);
  }

  double get_bin_load_mw(std::uint32_t rank) const { return bins_mw_[(rank - 1) / bin_width_]; }

  /// A bin's whole load at its first rank, so that a sum from rank 1 is an upper bound.
  double get_earliest_load_mw(std::uint32_t rank) const {
    return (rank - 1) % bin_width_ == 0 ? get_bin_load_mw(rank) : 0;
  }

  void add_message(const wire::RankHistogram& message) {
    if (message.bins().empty()) {
      return;
    }
    const auto get_bin_mw = [&](std::size_t bin) {
      return bin < message.bins().size()
                 ? message.quantum_mw() * static_cast<std::uint8_t>(message.bins()[bin])
                 : 0;
    };
    if (const std::size_t width = std::max(1U, message.bin_width()); width != bin_width_) {
      for (std::size_t index = 0; index < bins_mw_.size() * bin_width_; ++index) {
        bins_mw_[index / bin_width_] += get_bin_mw(index / width) / width;
      }
      return;
    }
    // This loop runs for every peer at every timer call, and in this form it is vectorized.
    std::ranges::transform(bins_mw_, message.bins(), bins_mw_.begin(),
                           [quantum_mw = message.quantum_mw()](float mw, std::uint8_t count) {
                             return mw + quantum_mw * count;
                           });
  }

  void write_message(wire::RankHistogram& message) const {
    const float quantum_mw = std::ranges::max(bins_mw_) / 255;
    if (quantum_mw > 0) {
      message.set_quantum_mw(quantum_mw);
      message.set_bin_width(bin_width_);
      // Each rounding error is carried to the next bin with load, so that they do not add up.
      float error_mw = 0;
      for (const float mw : bins_mw_) {
        const long count =
            mw > 0 ? std::clamp(std::lrint((mw + error_mw) / quantum_mw), 0L, 255L) : 0;
        error_mw += mw - quantum_mw * count;
        message.mutable_bins()->push_back(static_cast<char>(count));
      }
    }
  }

 private:
  std::size_t bin_width_;
  std::vector<float> bins_mw_;
};

}  // namespace zomara
