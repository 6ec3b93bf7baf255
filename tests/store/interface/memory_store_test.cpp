#include "store/interface/memory_store.hpp"

#include <gmock/gmock.h>

#include "store/interface/validation.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class MemoryStoreTest : public testing::Test {
 protected:
  MemoryStoreTest() { store.apply_request({.puts = {{"a", "1"}, {"b", ""}, {"c", "3"}}}); }

  StoreStatus compare_value(const Comparison& comparison) {
    return store.apply_request({.comparisons = {comparison}}).status;
  }

  void expect_rejected(const StoreRequest& request, const std::string& cause) {
    const MemoryStore::Entries entries = store.get_entries();
    EXPECT_THAT([&] { store.apply_request(request); },
                testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr(cause)));
    EXPECT_EQ(store.get_entries(), entries);
  }

  MemoryStore store;
};

TEST_F(MemoryStoreTest, ReadsSeeWritesOfSameTransaction) {
  const StoreResponse response = store.apply_request({.id = 7,
                                                      .deletes = {{"a", "c"}},
                                                      .puts = {{"d", "4"}, {"e", "5"}},
                                                      .reads = {{"a", "z", 2}, {"a"}, {"z", "a"}}});
  EXPECT_EQ(response.id, 7);
  EXPECT_THAT(response.reads, ElementsAre(ElementsAre(FieldsAre("c", "3"), FieldsAre("d", "4")),
                                          IsEmpty(), IsEmpty()));
  EXPECT_EQ(store.get_size_bytes(), 6);
}

TEST_F(MemoryStoreTest, FailedComparisonSkipsWritesAndStillReads) {
  const StoreResponse response = store.apply_request(
      {.comparisons = {{"a", "1"}, {"c", "2"}}, .puts = {{"a", "9"}}, .reads = {{"a"}}});
  EXPECT_EQ(response.status, StoreStatus::comparison_failed);
  EXPECT_THAT(response.reads, ElementsAre(ElementsAre(FieldsAre("a", "1"))));
}

TEST_F(MemoryStoreTest, EmptyValueDiffersFromAbsentKey) {
  EXPECT_EQ(compare_value({"b", ""}), StoreStatus::succeeded);
  EXPECT_EQ(compare_value({"b", std::nullopt}), StoreStatus::comparison_failed);
  EXPECT_EQ(compare_value({"x", ""}), StoreStatus::comparison_failed);
  EXPECT_EQ(compare_value({"x", std::nullopt}), StoreStatus::succeeded);
}

TEST_F(MemoryStoreTest, RejectsWhatEtcdRejects) {
  expect_rejected({.puts = {{"x", "1"}, {"x", "2"}}}, "put twice");
  expect_rejected({.deletes = {{"a"}}, .puts = {{"a", "2"}}}, "put and deleted");
  expect_rejected({.deletes = {{"a", "z"}}, .puts = {{"x", "2"}}}, "put and deleted");
  expect_rejected({.reads = {{"", "z"}}}, "key is empty");
  expect_rejected({.puts = {{"x", std::string(max_transaction_bytes, 'x')}}}, "above the limit");
  expect_rejected({.puts = {{"x", "1"}}, .reads = std::vector<KeyRange>(128, {"a"})},
                  "129 operations");
  expect_rejected({.comparisons = std::vector<Comparison>(129, {"a"})}, "129 comparisons");
}

}  // namespace
}  // namespace zomara
