#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

class LiveCoverage : public testing::Test, public ApiCluster {
 protected:
  Json find_unit(const std::string& name) {
    const Json items = read_json("/coverage")["items"];
    return *std::find_if(items.begin(), items.end(),
                         [&](const Json& item) { return item["unit"] == name; });
  }

  void mark_lines(const Json& lines) {
    ASSERT_EQ(send_command("/lines", {{"lines", lines}, {"is_out_of_service", true}})["accepted"],
              true);
    advance_time(1s);
  }

  HttpResponse send_what_if(const Json& body) {
    return send_request({"POST", "/api/v1/what-if", viewer_token, body.dump()});
  }
};

TEST_F(LiveCoverage, IsUnknownUntilThePresentStateIsSimulated) {
  EXPECT_EQ(find_unit("G02")["state"], "unknown");
  EXPECT_EQ(find_unit("G02")["is_covered"], false);
  simulate_coverage();
  EXPECT_EQ(find_unit("G02")["state"], "covered");
  EXPECT_NE(read_json("/coverage")["contingencies"].at(0)["state"], "unknown");
  mark_lines({"L02"});
  EXPECT_EQ(find_unit("G02")["state"], "unknown");
  simulate_coverage();
  EXPECT_EQ(find_unit("G02")["state"], "not_covered");
  advance_time(2s);
  EXPECT_THAT(read_json("/alarms").dump(), HasSubstr("collapses the grid in"));
}

TEST_F(LiveCoverage, OutdatesOnlyTheUnitsWhoseOutputHasMoved) {
  simulate_coverage();
  output_mw[0] -= 15;
  output_mw[1] += 15;
  advance_time(3s);
  EXPECT_EQ(find_unit("G02")["state"], "unknown");
  EXPECT_EQ(find_unit("G03")["state"], "covered");
}

TEST_F(LiveCoverage, SaysThatMarkedLinesSplitTheGrid) {
  mark_lines({"L41", "L42"});
  simulate_coverage();
  EXPECT_THAT(read_json("/coverage")["unknown_reason"].dump(), HasSubstr("split"));
  EXPECT_EQ(find_unit("G01")["state"], "unknown");
  EXPECT_EQ(send_what_if({{"units", {"G01"}}}).status, 409);
}

TEST_F(LiveCoverage, IsRefusedOnceTheTableHasExpired) {
  simulate_coverage();
  is_fleet_connected = false;
  advance_time(28s);
  simulate_coverage();
  EXPECT_EQ(read_json("/coverage")["reason"], "no_table");
  EXPECT_EQ(send_what_if({{"units", {"G01"}}}).status, 503);
  EXPECT_TRUE(get_coordinator(0).get_coverage(now).empty());
  is_fleet_connected = true;
  advance_time(10s);
  simulate_coverage();
  EXPECT_EQ(find_unit("G02")["state"], "covered");
}

TEST_F(LiveCoverage, WhatIfAgreesWithCoverageAndChangesNothing) {
  simulate_coverage();
  const Json audit = read_json("/audit");
  const Json result = Json::parse(send_what_if({{"units", {"g01"}}}).body);
  for (const char* key : {"state", "shed_mw", "customer_count", "nadir_hz", "peak_hz"}) {
    EXPECT_EQ(result[key], find_unit("G01")[key]) << key;
  }
  EXPECT_EQ(result["feeders"].size(), result["feeder_count"]);
  EXPECT_NEAR(std::ranges::min(result["min_hz"].get<std::vector<double>>()),
              result["nadir_hz"].get<double>(), 1e-3);
  EXPECT_EQ(read_json("/audit"), audit);
}

TEST_F(LiveCoverage, WhatIfNamesTheFaultOfABadRequest) {
  mark_lines({"L05"});
  for (const auto& [body, expected] : std::vector<std::pair<Json, std::string>>{
           {Json::object(), "at least one unit or line"},
           {{{"units", {"G99"}}}, "units.csv"},
           {{{"lines", {"L05"}}}, "L05 is not"},
           {{{"units", {"G01"}}, {"dispatch", "noon"}}, "dispatch.csv"},
           {{{"units", {"G01"}}, {"unit", "G02"}}, "unit"}}) {
    const HttpResponse response = send_what_if(body);
    EXPECT_EQ(response.status, 400);
    EXPECT_THAT(response.body, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace zomara
