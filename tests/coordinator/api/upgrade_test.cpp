#include <fstream>

#include <gmock/gmock.h>
#include <boost/algorithm/hex.hpp>

#include "api_cluster.hpp"

namespace zomara {
namespace {

std::filesystem::path get_data_path(const std::string& name) {
  return ZOMARA_SOURCE_DIRECTORY "/tests/data/format-1/" + name;
}

MemoryStore load_store() {
  MemoryStore store;
  std::ifstream file(get_data_path("store.hex"));
  for (std::string key, value; std::getline(file, key) && std::getline(file, value);) {
    store.apply_request({.puts = {{boost::algorithm::unhex(key), boost::algorithm::unhex(value)}}});
  }
  return store;
}

/// Runs on a store that the first release wrote.
struct Upgrade : testing::Test, ApiCluster {
  Upgrade() : ApiCluster(load_grid(get_data_path("grid")), load_store()) {}
};

TEST_F(Upgrade, ServesEveryValueThatTheReleaseServed) {
  for (const auto& [name, path] : {std::pair<std::string, std::string>{"log", "/log"},
                                   {"audit", "/audit"},
                                   {"incidents", "/incidents"},
                                   {"settings", "/settings"},
                                   {"tag", "/tags"},
                                   {"field-check", "/field-checks"}}) {
    const Json expected = Json::parse(std::ifstream(get_data_path(name + ".json"))).at("items");
    const Json actual = read_json(path).at("items");
    ASSERT_FALSE(expected.empty()) << path;
    ASSERT_EQ(actual.size(), expected.size()) << path;
    for (const Json& change : Json::diff(expected, actual)) {
      EXPECT_EQ(change.at("op"), "add") << path << ' ' << change;
    }
  }
  EXPECT_THAT(send_request(make_read("/incidents/1/report")).body, testing::HasSubstr("Turbine"));
}

TEST_F(Upgrade, GivesEachTagAnIdAndStacksANewOne) {
  send_command("/tags", {{"feeders", {"Mill1"}}, {"is_tagged", true}});
  send_command("/tags", {{"feeders", {"Harbour1"}}, {"is_tagged", false}, {"tag_ids", {1}}});
  std::vector<std::pair<std::uint64_t, std::string>> tags;
  for (const Json list = read_json("/tags"); const Json& tag : list.at("items")) {
    tags.emplace_back(tag.at("id"), tag.at("feeder"));
  }
  using testing::Pair;
  EXPECT_THAT(tags, testing::ElementsAre(Pair(2, "Mill1"), Pair(testing::Gt(3U), "Mill1"),
                                         Pair(3, "Ridge1")));
}

}  // namespace
}  // namespace zomara
