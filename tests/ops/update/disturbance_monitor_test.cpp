#include "ops/update/disturbance_monitor.hpp"

#include <gtest/gtest.h>

#include "common/bus/layout.hpp"
#include "coordinator/state/stream.hpp"
#include "store/interface/memory_store.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

TEST(DisturbanceMonitor, HoldsForTenSecondsAfterAnExcursionOrAnOpening) {
  const TemporaryDirectory directory;
  const HostConfig host{.nodes = {{Role::relay, 0}}, .runtime_directory = directory / "runtime"};
  DisturbanceMonitor monitor(host, {});
  const auto bus = map_bus_layout(host.runtime_directory);
  const auto poll_reading = [&](Duration time, const Reading& reading) {
    bus->write_reading(FeederId{0}, GridTime(time), reading);
    bus->announce_sample(GridTime(time));
    return monitor.poll_disturbance(MonotonicTime(time));
  };
  EXPECT_FALSE(poll_reading(1s, {50, 1, 1, pack_breaker({4, false})}));
  EXPECT_FALSE(poll_reading(2s, {0, 0, 0, pack_breaker({4, false})}));
  EXPECT_TRUE(poll_reading(3s, {49.7F, 1, 1, pack_breaker({4, false})}));
  EXPECT_TRUE(poll_reading(5s, {50, 1, 0, pack_breaker({5, true})}));
  EXPECT_TRUE(poll_reading(14s, {50, 1, 0, pack_breaker({5, true})}));
  EXPECT_FALSE(poll_reading(15s, {50, 1, 0, pack_breaker({5, true})}));
}

TEST(DisturbanceMonitor, HostWithoutRelaysHoldsAfterAnExcursionThatAServerSaw) {
  const TemporaryDirectory directory;
  const HostConfig host{.nodes = {{Role::coordinator, 0}},
                        .runtime_directory = directory / "runtime"};
  DisturbanceMonitor monitor(host, {});
  const auto poll_trace = [&](Duration time, float frequency_hz) {
    wire::FrequencyTrace trace;
    trace.add_mean_hz(frequency_hz);
    ExcursionRecord(host.runtime_directory).add_trace(MonotonicTime(time), trace, {});
    return monitor.poll_disturbance(MonotonicTime(time));
  };
  EXPECT_FALSE(poll_trace(1s, 50));
  EXPECT_TRUE(poll_trace(2s, 49.7F));
  EXPECT_TRUE(poll_trace(11s, 50));
  EXPECT_FALSE(poll_trace(12s, 50));
}

TEST(DisturbanceMonitor, HostWithOnlyAStoreMemberHoldsWhileAnIncidentIsOpen) {
  const TemporaryDirectory directory;
  MemoryStore store;
  DisturbanceMonitor monitor(
      {.nodes = {{Role::store, 0}}, .runtime_directory = directory / "runtime"}, {},
      [&](const StoreRequest& request) { return store.apply_request(request); });
  const auto poll_record = [&](Duration time, std::uint64_t index, const std::string& record) {
    store = {};
    store.apply_request({.puts = {{get_record_key(Stream::open_incident, index), record}}});
    return monitor.poll_disturbance(MonotonicTime(time));
  };
  EXPECT_FALSE(poll_record(1s, 4, ""));
  EXPECT_TRUE(poll_record(2s, 5, "incident"));
  EXPECT_TRUE(poll_record(8s, 6, "incident"));
  EXPECT_TRUE(poll_record(17s, 7, ""));
  EXPECT_FALSE(poll_record(18s, 7, ""));
}

}  // namespace
}  // namespace zomara
