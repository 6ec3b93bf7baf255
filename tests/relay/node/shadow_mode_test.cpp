#include "relay/node/shadow_mode.hpp"

#include <set>

#include "relay/node/relay_fixture.hpp"

namespace zomara {
namespace {

struct ShadowModeTest : RelayFixture {
  /// Delivers a table whose order changes to the opposite of `is_shadowed` after `delay`.
  void deliver_table(bool is_shadowed, std::optional<Duration> delay = {}) {
    wire::TableSlice slice = make_slice(version += 2);
    wire::TableRow& row = *slice.mutable_rows(0);
    row.mutable_positions(0)->set_is_shadowed(is_shadowed);
    row.set_shadow_trip_ns(acknowledged_ns);
    if (delay) {
      slice.mutable_header()->add_orders()->set_activation_ns(to_nanoseconds(now.grid + *delay));
      row.add_positions()->set_is_shadowed(!is_shadowed);
    }
    deliver_message(sign_slice(slice));
    run_for(sample_period);
  }

  std::set<std::int64_t> list_sent_trip_times() const {
    std::set<std::int64_t> times_ns;
    for (const OutgoingMessage& item : messages) {
      if (item.message->has_shadow_trip()) {
        times_ns.insert(item.message->shadow_trip().command_ns());
      }
    }
    return times_ns;
  }

  bool commands_trip() {
    run_until_trip();
    return !commands.empty();
  }

  std::uint64_t version = 0;
  std::int64_t acknowledged_ns = 0;
};

TEST_F(ShadowModeTest, NewRelayCommandsNothingUntilATableArmsIt) {
  config.options.start_in_shadow = true;
  restart_relay();
  run_for(2s);
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
  EXPECT_FALSE(commands_trip());
  deliver_table(false);
  restart_relay();
  run_for(2s);
  EXPECT_TRUE(commands_trip());
}

TEST_F(ShadowModeTest, ChangesAtTheActivationTimeAfterARestartWithoutTables) {
  for (const bool is_shadowed : {false, true}) {
    deliver_table(is_shadowed, 30s);
    restart_relay();
    run_for(20s);
    EXPECT_EQ(commands_trip(), !is_shadowed);
    run_for(20s);
    EXPECT_EQ(commands_trip(), is_shadowed);
  }
}

TEST_F(ShadowModeTest, ReportsEachIncidentOnceUntilATableAcknowledgesIt) {
  deliver_table(true);
  for (int incident = 0; incident < 2; ++incident) {
    run_for(40s);
    EXPECT_FALSE(commands_trip());
  }
  for (int incident = 0; incident < 2; ++incident) {
    EXPECT_TRUE(list_sent_records().empty());
    ASSERT_EQ(list_sent_trip_times().size(), 1);
    acknowledged_ns = *list_sent_trip_times().begin();
    deliver_table(true);
    messages.clear();
    run_for(5s);
  }
  EXPECT_TRUE(list_sent_trip_times().empty());
}

TEST(ShadowMode, KeepsALaterIntervalWithoutANewerTable) {
  wire::TableHeader header;
  wire::TableRow row;
  for (const Duration activation : {100s, 130s, 134s}) {
    header.add_orders()->set_activation_ns(activation.count());
    row.add_positions()->set_is_shadowed(activation != 130s);
  }
  ShadowMode shadow(true, {});
  DiskWriter writer;
  shadow.handle_table({{}, GridTime(110s)}, header, row, writer);
  EXPECT_FALSE(shadow.is_active(GridTime(132s)));
  EXPECT_TRUE(shadow.is_active(GridTime(200s)));
}

}  // namespace
}  // namespace zomara
