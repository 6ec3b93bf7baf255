#include "concentrator/incident/vote_pool.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

class VotePoolTest : public testing::Test {
 protected:
  static constexpr SampleIndex onset = 50'000;
  static constexpr int sample_count = 4;

  /// A vote for `unit` at its tabled output that rejects every other candidate.
  wire::LossVote make_vote(int unit) const {
    std::vector<VoteEntry> entries(count_vote_entries(model));
    entries[model.hypotheses_size() + unit] = VoteEntry::encode_cost(0);
    wire::LossVote vote;
    vote.set_model_id(model.id());
    vote.set_onset_index(onset);
    vote.set_sample_index(onset + sample_count - 1);
    vote.set_evidence(20);
    vote.set_entries(entries.data(), entries.size() * sizeof(VoteEntry));
    return vote;
  }

  void add_votes(std::uint32_t first_bus, std::uint32_t end_bus, const wire::LossVote& vote) {
    for (std::uint32_t bus = first_bus; bus < end_bus; ++bus) {
      pool.add_vote(BusId{bus}, vote);
    }
  }

  bool supports_trip(std::uint32_t unit) const {
    return pool.supports_trip(model, unit, onset, sample_count);
  }

  const wire::GridModel model = make_synthetic_model().grid;
  const Grid grid = load_grid();  ///< It has 40 buses.
  VotePool pool{grid};
};

TEST_F(VotePoolTest, NeedsAQuorumOfDistinctBuses) {
  for (int repeat = 0; repeat < 10; ++repeat) {
    add_votes(0, 5, make_vote(2));
  }
  EXPECT_FALSE(supports_trip(2));
  add_votes(5, 30, make_vote(2));
  EXPECT_TRUE(supports_trip(2));
  EXPECT_FALSE(supports_trip(3));
  EXPECT_EQ(pool.find_model_id(onset), model.id());
  EXPECT_EQ(pool.find_model_id(onset + 50), 0);
}

TEST_F(VotePoolTest, IgnoresVotesThatDoNotApply) {
  const std::vector<void (*)(wire::LossVote&)> mutations = {
      [](auto& vote) { vote.set_model_id(99); },
      [](auto& vote) { vote.set_onset_index(onset - 10); },
      [](auto& vote) { vote.set_sample_index(onset); }, [](auto& vote) { vote.set_evidence(-1); },
      [](auto& vote) { vote.mutable_entries()->pop_back(); }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    pool = VotePool(grid);
    wire::LossVote vote = make_vote(2);
    mutations[index](vote);
    add_votes(0, 40, vote);
    EXPECT_FALSE(supports_trip(2)) << index;
  }
}

TEST_F(VotePoolTest, DelayedVoteDoesNotReplaceANewerOne) {
  add_votes(0, 40, make_vote(2));
  wire::LossVote delayed = make_vote(3);
  delayed.set_sample_index(onset);
  add_votes(0, 40, delayed);
  EXPECT_TRUE(supports_trip(2));
  EXPECT_FALSE(supports_trip(3));
}

TEST_F(VotePoolTest, FindsNoLossIfTheBusesDisagree) {
  for (int unit = 0; unit < 10; ++unit) {
    add_votes(4 * unit, 4 * unit + 4, make_vote(unit));
  }
  EXPECT_FALSE(supports_trip(2));
}

TEST_F(VotePoolTest, OneBusCannotChangeTheUnit) {
  add_votes(0, 39, make_vote(2));
  add_votes(39, 40, make_vote(3));
  EXPECT_TRUE(supports_trip(2));
  EXPECT_FALSE(supports_trip(3));
}

TEST_F(VotePoolTest, OneBusCannotVetoTheLoss) {
  add_votes(0, 39, make_vote(2));
  wire::LossVote vote = make_vote(2);
  vote.set_evidence(-1e30F);
  add_votes(39, 40, vote);
  EXPECT_TRUE(supports_trip(2));
}

}  // namespace
}  // namespace zomara
