#include "concentrator/incident/movement_ledger.hpp"

#include <gmock/gmock.h>

#include "common/core/grid.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr GridTime now(1'800'000'000s);
const SampleIndex start_index = to_sample_index(now - 30s);

Movement make_movement(int previous_offset, int offset, bool is_open = true) {
  return {FeederId{7}, start_index + previous_offset, start_index + offset, 2, is_open};
}

/// Returns the automatic and manual MW, by sample after `start_index`.
std::map<SampleIndex, std::pair<double, double>> count_movements(
    const std::vector<Movement>& movements) {
  MovementLedger ledger;
  ledger.add_movements(now, movements);
  ledger.add_movements(now, movements);
  std::map<SampleIndex, std::pair<double, double>> result;
  for (const auto& [index, load] : ledger.get_openings()) {
    result[index - start_index] = {load.automatic_mw, load.manual_mw};
  }
  return result;
}

TEST(MovementLedger, CountsAnOpeningOnceAtItsEarliestDateInAnyOrder) {
  const Movement prompt = make_movement(9, 10);
  const Movement late = make_movement(-50, 400);
  EXPECT_THAT(count_movements({prompt, late}), ElementsAre(Pair(10, Pair(2, 0))));
  EXPECT_THAT(count_movements({late, prompt}), ElementsAre(Pair(10, Pair(2, 0))));
  EXPECT_THAT(count_movements({prompt, make_movement(10, 11)}), ElementsAre(Pair(10, Pair(2, 0))));
}

TEST(MovementLedger, MovesAnOpeningThatAnOperatorOrdered) {
  Movement ordered = make_movement(9, 10);
  ordered.is_ordered = true;
  EXPECT_THAT(count_movements({make_movement(9, 10), ordered}), ElementsAre(Pair(10, Pair(0, 2))));
}

TEST(MovementLedger, CountsASecondOpeningWithOrWithoutTheClosing) {
  const Movement first = make_movement(9, 10);
  const Movement second = make_movement(599, 600);
  EXPECT_THAT(count_movements({first, make_movement(299, 300, false), second}),
              ElementsAre(Pair(10, Pair(2, 0)), Pair(300, Pair(0, -2)), Pair(600, Pair(2, 0))));
  EXPECT_THAT(count_movements({first, second}),
              ElementsAre(Pair(10, Pair(2, 0)), Pair(600, Pair(2, 0))));
}

TEST(MovementList, PartsOfTheLargestValuesFitADatagramAndDecode) {
  std::vector<Movement> movements(1000, make_movement(-2'000'000, -1'000'000));
  for (Movement& movement : movements) {
    movement.feeder = to_id<FeederId>(max_feeder_count - 1);
  }
  movements.back() = make_movement(0, 1, false);
  std::vector<Movement> decoded;
  for (const wire::MovementList& part : encode_movements(movements, to_nanoseconds(now))) {
    wire::Message message;
    message.mutable_shard_update()->set_sent_ns(to_nanoseconds(now));
    *message.mutable_shard_update()->mutable_movements() = part;
    EXPECT_LE(message.ByteSizeLong(), max_message_size);
    std::ranges::copy(decode_movements(part, now).value(), std::back_inserter(decoded));
  }
  EXPECT_TRUE(decoded == movements);
}

TEST(MovementList, RejectsImpossibleValues) {
  const std::vector<void (*)(wire::MovementList&)> mutations = {
      [](auto& part) { part.add_ages(1); },
      [](auto& part) { part.set_load_mw(0, NAN); },
      [](auto& part) { part.set_feeders(0, UINT32_MAX); },
      [](auto& part) { part.set_part_index(1); },
      [](auto& part) { part.set_version(INT64_MAX); },
      [](auto& part) { part.set_sample_index(INT64_MIN); },
      [](auto& part) { part.set_sample_index(INT64_MAX); }};
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    wire::MovementList part = encode_movements({make_movement(0, 1)}, 1).at(0);
    mutations[index](part);
    EXPECT_FALSE(decode_movements(part, now)) << index;
  }
}

}  // namespace
}  // namespace zomara
