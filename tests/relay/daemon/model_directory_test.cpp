#include "relay/daemon/model_directory.hpp"

#include <gtest/gtest.h>

#include <set>

#include "model/signatures/response_model.hpp"
#include "relay/node/model_fetcher.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

class ModelDirectoryTest : public testing::Test {
 protected:
  static constexpr std::uint32_t relay_count = 60;

  void start_relays(const std::filesystem::path& runtime_directory) {
    for (std::uint32_t index = 0; index < relay_count; ++index) {
      fetchers.emplace_back(FeederId{index}, std::make_shared<ModelDirectory>(runtime_directory))
          .set_hash(now.monotonic, model.get_hash());
    }
  }

  void run_for(Duration duration) {
    for (; duration > 0s; duration -= sample_period) {
      for (std::uint32_t index = 0; index < relay_count; ++index) {
        poll_relay(index);
      }
      now.grid += sample_period;
      now.monotonic += sample_period;
    }
  }

  void poll_relay(std::uint32_t index) {
    Outbox requests;
    model_count += fetchers[index].poll_model(now, {}, requests) ? 1 : 0;
    if (requests.empty() || index == isolated_relay) {
      return;
    }
    requesters.insert(index);
    Outbox chunks;
    model.answer_request({}, requests.front().message->model_request(), chunks);
    for (const OutgoingMessage& chunk : chunks) {
      model_count += fetchers[index].add_chunk(now, chunk.message->model_chunk()) ? 1 : 0;
    }
  }

  TemporaryDirectory directory;
  ChunkedModel model{serialize_response_model({})};
  Now now{.monotonic = MonotonicTime(10s), .grid = GridTime(1'735'689'600s)};
  std::vector<ModelFetcher> fetchers;
  std::optional<std::uint32_t> isolated_relay;
  std::set<std::uint32_t> requesters;
  std::uint32_t model_count = 0;
};

TEST_F(ModelDirectoryTest, RelaysOfOneHostShareOneTransfer) {
  start_relays(directory.get_path());
  run_for(2 * ModelFetcher::cache_poll_period);
  EXPECT_EQ(model_count, relay_count);
  EXPECT_EQ(requesters.size(), 1);
  fetchers.back().set_hash(now.monotonic, std::string(model_hash_size, 'x'));
  EXPECT_TRUE(is_empty(directory / "models"));
}

TEST_F(ModelDirectoryTest, AnotherRelayFetchesWhenTheClaimExpires) {
  isolated_relay = 0;
  start_relays(directory.get_path());
  run_for(ModelFetcher::claim_timeout);
  EXPECT_TRUE(requesters.empty());
  run_for(2 * ModelFetcher::cache_poll_period);
  EXPECT_EQ(model_count, relay_count);
  EXPECT_EQ(requesters.size(), 1);
}

TEST_F(ModelDirectoryTest, ReplacesContentWithAnotherHash) {
  ResponseModel other;
  other.grid.set_id(7);
  ModelDirectory cache(directory.get_path());
  cache.add_model(model.get_hash(), serialize_response_model(other));
  EXPECT_EQ(cache.find_model(model.get_hash()), nullptr);
  start_relays(directory.get_path());
  run_for(sample_period);
  EXPECT_NE(cache.find_model(model.get_hash()), nullptr);
}

TEST_F(ModelDirectoryTest, EveryRelayFetchesWithoutADirectory) {
  start_relays(directory / "missing");
  run_for(2 * ModelFetcher::cache_poll_period);
  EXPECT_EQ(model_count, relay_count);
}

}  // namespace
}  // namespace zomara
