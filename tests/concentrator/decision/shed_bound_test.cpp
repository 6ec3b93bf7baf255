#include "concentrator/decision/shed_bound.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/single_mass.hpp"

namespace zomara {
namespace {

constexpr float feeder_mw = 2;
constexpr int breaker_count = 4;

/// A single mass whose feeders open for every round that the bound passes.
class BoundedGrid {
 public:
  BoundedGrid() : entries_(350) {
    for (std::uint32_t rank = 0; LedgerEntry & entry : entries_) {
      entry = {.rank = ++rank, .load_mw = feeder_mw};
    }
    mass.run_for(4s, 0);
  }

  /// Runs one sample, and then asks for `claimed_mw` in all, through every limit of a request.
  void advance_sample(double deficit_mw, double claimed_mw,
                      std::optional<TrippedUnit> trip = std::nullopt) {
    for (; !opening_indexes_.empty() && opening_indexes_.front() <= mass.next_index;
         opening_indexes_.pop_front()) {
      entries_[open_count_].state = FeederState::open;
      entries_[open_count_++].opening_index = mass.next_index;
    }
    mass.run_for(sample_period, deficit_mw - feeder_mw * static_cast<double>(open_count_));
    ShedBound bound(mass.trace, model_, schedule_);
    bound.add_openings(entries_);
    if (trip) {
      bound.add_trip(*trip);
    }
    const std::optional<CutSelection> selection = bound.select_bounded_rank(
        entries_, {claimed_mw, claimed_mw, claimed_mw, claimed_mw, claimed_mw});
    while (selection && open_count_ + opening_indexes_.size() < selection->rank) {
      entries_[open_count_ + opening_indexes_.size()].state = FeederState::opening;
      opening_indexes_.push_back(mass.next_index + breaker_count);
    }
  }

  double get_shed_mw() const { return sum_progress(entries_, std::nullopt).possible_mw; }

  SingleMass mass;

 private:
  std::vector<LedgerEntry> entries_;
  std::size_t open_count_ = 0;
  std::deque<SampleIndex> opening_indexes_;
  SwingModel model_ = make_swing_model();
  ShedSchedule schedule_{{}};
};

int draw_integer(int first, int end) { return *rc::gen::resize(100, rc::gen::inRange(first, end)); }

RC_GTEST_PROP(ShedBoundProperty, NoClaimLeavesMoreThanASurvivableSurplus, ()) {
  BoundedGrid grid;
  const double deficit_mw = draw_integer(0, 200);
  for (int claim = 0; claim < 6; ++claim) {
    const double claimed_mw = draw_integer(0, 700);
    for (int count = draw_integer(1, 30); count > 0; --count) {
      grid.advance_sample(deficit_mw, claimed_mw);
    }
  }
  // The sensor's noise in the shortest window can add this much.
  constexpr double noise_mw = 12;
  const double surplus_mw = grid.get_shed_mw() - deficit_mw - noise_mw;
  RC_ASSERT(surplus_mw <= ShedSchedule({}).get_survivable_surplus_mw(120));
  RC_ASSERT(surplus_mw <= 1.2 * deficit_mw);
}

RC_GTEST_PROP(ShedBoundProperty, ATripThatFrequencyLacksAddsNothing, ()) {
  BoundedGrid grid;
  BoundedGrid control_grid;
  const TrippedUnit trip{.index = grid.mass.next_index - draw_integer(0, 80),
                         .output = {static_cast<double>(draw_integer(50, 700))}};
  for (int count = draw_integer(1, 10); count > 0; --count) {
    grid.advance_sample(0, trip.output.mean_mw, trip);
    control_grid.advance_sample(0, trip.output.mean_mw);
  }
  RC_ASSERT(grid.get_shed_mw() == control_grid.get_shed_mw());
  RC_ASSERT(grid.get_shed_mw() < ShedSchedule::min_loss_mw);
}

RC_GTEST_PROP(ShedBoundProperty, ATrueLossIsShedWholeOnceItHasOutlastedAJump, ()) {
  BoundedGrid grid;
  const double deficit_mw = 2 * draw_integer(5, 100);
  for (int count = 0; count < ShedSchedule({}).confirmation_count; ++count) {
    grid.advance_sample(deficit_mw, deficit_mw);
  }
  RC_ASSERT(grid.get_shed_mw() == deficit_mw);
}

TEST(ShedBound, PassesAWholeTripAtItsFirstSample) {
  BoundedGrid grid;
  grid.advance_sample(170, 170, TrippedUnit{.index = grid.mass.next_index, .output = {170}});
  EXPECT_EQ(grid.get_shed_mw(), 170);
}

TEST(ShedBound, PassesNoDoubtfulTripBeyondItsFall) {
  BoundedGrid grid;
  grid.advance_sample(
      170, 170, TrippedUnit{.index = grid.mass.next_index, .output = {170}, .is_certain = false});
  EXPECT_LT(grid.get_shed_mw(), 60);
}

}  // namespace
}  // namespace zomara
