#include "concentrator/reports/restart_cache.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr GridTime planned_time(1000s);

/// The files after one table of two slices, and the first slice of the next.
CacheFiles make_cache_files() {
  RestartCache cache({}, {});
  cache.set_model("model");
  for (const int index : {0, 1, 2}) {
    wire::TableSlice slice;
    slice.mutable_header()->set_planned_ns(to_nanoseconds(planned_time + index / 2 * 1s));
    slice.add_rows()->set_feeder(index % 2);
    cache.add_slice(slice, slice.SerializeAsString());
  }
  return cache.take_changed_files(planned_time + 1s);
}

std::optional<RestartCache::Contents> restore_contents(CacheFiles files, Duration outage,
                                                       float frequency_hz = 50) {
  RestartCache cache({}, std::move(files));
  Report report;
  report.frequency_hz = frequency_hz;
  report.protection.is_sample_valid = true;
  cache.add_report(planned_time + outage, report);
  EXPECT_FALSE(cache.take_restored_contents(planned_time + outage + 100ms));
  return cache.take_restored_contents(planned_time + outage + 1s);
}

TEST(RestartCache, RestoresTheModelAndTheLastCompleteTable) {
  const auto contents = restore_contents(make_cache_files(), 5s);
  ASSERT_TRUE(contents);
  EXPECT_EQ(contents->model, "model");
  ASSERT_EQ(contents->slices.size(), 2);
  EXPECT_EQ(contents->slices[0]->header().planned_ns(), to_nanoseconds(planned_time));
}

TEST(RestartCache, ReturnsALargeTableWithTheNextCall) {
  constexpr int slice_count = 2000;
  RestartCache cache({}, {});
  for (int index = 0; index <= slice_count; ++index) {
    wire::TableSlice slice;
    slice.mutable_header()->set_planned_ns(to_nanoseconds(planned_time + index / slice_count * 1s));
    slice.add_rows()->set_feeder(index % slice_count);
    cache.add_slice(slice, slice.SerializeAsString());
  }
  EXPECT_TRUE(cache.take_changed_files(planned_time + 1s).empty());
  EXPECT_EQ(restore_contents(cache.take_changed_files(planned_time + 1s), 5s).value().slices.size(),
            slice_count);
}

TEST(RestartCache, RestoresTheModelAndNoTableAfterALongOutage) {
  const auto contents = restore_contents(make_cache_files(), 25s);
  ASSERT_TRUE(contents);
  EXPECT_EQ(contents->model, "model");
  EXPECT_TRUE(contents->slices.empty());
}

TEST(RestartCache, RestoresNothingDuringALoss) {
  EXPECT_FALSE(restore_contents(make_cache_files(), 25s, 49.85F));
  EXPECT_FALSE(restore_contents(make_cache_files(), 5s, 49.85F));
}

TEST(RestartCache, IgnoresDamagedFiles) {
  CacheFiles files = make_cache_files();
  files[RestartCache::model_file_name].pop_back();
  EXPECT_EQ(restore_contents(files, 5s).value().model, "");
  files[RestartCache::table_file_name].resize(3);
  EXPECT_FALSE(restore_contents(files, 5s));
}

}  // namespace
}  // namespace zomara
