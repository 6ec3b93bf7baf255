#include "relay/daemon/model_directory.hpp"

#include <gtest/gtest.h>

#include <set>

#include "common/input/files.hpp"
#include "model/signatures/response_model.hpp"
#include "relay/node/model_fetcher.hpp"
#include "support/synthetic_model.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

class ModelDirectoryTest : public testing::Test {
 protected:
  static constexpr std::uint32_t relay_count = 60;

  void start_relays(const std::filesystem::path& runtime_directory) {
    for (std::uint32_t index = 0; index < relay_count; ++index) {
      fetchers
          .emplace_back(FeederId{index},
                        std::make_shared<ModelDirectory>(runtime_directory, FeederId{index}))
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

  std::ptrdiff_t count_model_files() const {
    return std::ranges::count_if(
        std::filesystem::recursive_directory_iterator(directory / "models"),
        [](const auto& entry) { return entry.is_regular_file(); });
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
  EXPECT_EQ(count_model_files(), 0);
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
  ModelDirectory cache(directory.get_path(), FeederId{relay_count});
  cache.add_model(model.get_hash(), serialize_response_model(other));
  EXPECT_EQ(cache.find_model(model.get_hash()), nullptr);
  start_relays(directory.get_path());
  run_for(sample_period);
  EXPECT_NE(cache.find_model(model.get_hash()), nullptr);
  EXPECT_EQ(count_model_files(), 1);
}

TEST_F(ModelDirectoryTest, RelaysThatWaitForATransferChangeNoDirectory) {
  isolated_relay = 0;
  start_relays(directory.get_path());
  run_for(ModelFetcher::claim_timeout);
  EXPECT_EQ(count_model_files(), 0);
  run_for(2 * ModelFetcher::cache_poll_period);
  ASSERT_EQ(requesters.size(), 1);
  EXPECT_EQ(count_model_files(), 1);
  EXPECT_FALSE(is_empty(directory / "models" / std::to_string(*requesters.begin())));
}

TEST_F(ModelDirectoryTest, ResponsesStayInTheFileAfterItsRemoval) {
  ModelDirectory cache(directory.get_path(), FeederId{relay_count});
  ResponseModel expected = make_synthetic_model();
  expected.incident_responses.back().surplus.mean = 0.25F;
  for (int padding_size = 0; padding_size < 4; ++padding_size) {
    expected.grid.add_open_lines(1);
    const std::string content = serialize_response_model(expected);
    const std::string hash = ChunkedModel(content).get_hash();
    cache.add_model(hash, content);
    const auto mapped = cache.find_model(hash);
    cache.remove_model(hash);
    ASSERT_NE(mapped, nullptr);
    EXPECT_TRUE(mapped->incident_responses.empty());
    EXPECT_EQ(mapped->get_response(expected.incident_responses.size() - 1).surplus.mean, 0.25F);
  }
}

TEST_F(ModelDirectoryTest, EveryRelayFetchesWithoutADirectory) {
  write_file(directory / "file", "");
  start_relays(directory / "file");
  run_for(2 * ModelFetcher::cache_poll_period);
  EXPECT_EQ(model_count, relay_count);
}

}  // namespace
}  // namespace zomara
