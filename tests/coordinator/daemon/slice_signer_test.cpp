#include "coordinator/daemon/slice_signer.hpp"

#include <future>

#include <gmock/gmock.h>

#include "support/wait_until.hpp"

namespace zomara {
namespace {

TEST(SliceSigner, SignsEachSliceOnceAndSkipsASupersededTable) {
  // The semaphore of libstdc++ 12 can miss a wake-up.
  std::promise<void> release;
  const std::future<void> released = release.get_future();
  std::atomic<int> call_count = 0;
  const WakeEvent event;
  SliceSigner signer(
      [&](std::string_view slice) {
        ++call_count;
        released.wait();
        return "signed " + std::string(slice);
      },
      event);
  Outbox outbox{{{Role::coordinator, 1}, std::make_shared<wire::Message>()}};
  for (const char* content : {"a", "b", "c"}) {
    const auto message = std::make_shared<wire::Message>();
    message->mutable_table_slice()->set_slice(content);
    send_to_each(list_node_ids(Role::concentrator, 2), message, outbox);
    signer.exchange_slices(outbox);
    EXPECT_EQ(outbox.size(), 1);
    EXPECT_TRUE(wait_until([&] { return call_count == 1; }));
  }
  release.set_value();
  EXPECT_TRUE(wait_until([&] {
    signer.exchange_slices(outbox);
    return outbox.size() >= 5;
  }));
  std::vector<std::string> signatures;
  for (const OutgoingMessage& outgoing : outbox) {
    signatures.push_back(outgoing.message->table_slice().signature());
  }
  EXPECT_THAT(signatures, testing::ElementsAre("", "signed a", "signed a", "signed c", "signed c"));
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace zomara
