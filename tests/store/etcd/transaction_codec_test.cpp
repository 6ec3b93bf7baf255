#include "store/etcd/transaction_codec.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

TEST(TransactionCodec, RequestWithoutWritesStillPassesThroughLog) {
  const auto is_delete = testing::Property(&etcd::RequestOp::has_delete_range, true);
  EXPECT_THAT(encode_transaction({.comparisons = {{"a"}}}).failure(), testing::Contains(is_delete));
  EXPECT_THAT(encode_transaction({.reads = {{"a"}}}).failure(), testing::Contains(is_delete));
}

TEST(TransactionCodec, FullRequestStaysWithinOperationLimit) {
  const etcd::TxnRequest encoded = encode_transaction(
      {.comparisons = {{"a"}}, .reads = std::vector<KeyRange>(max_transaction_operations, {"a"})});
  EXPECT_EQ(encoded.success_size(), 2 * max_transaction_operations);
  EXPECT_EQ(encoded.failure_size(), 2 * max_transaction_operations);
}

}  // namespace
}  // namespace zomara
