#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

struct ChangeControl : testing::Test, ApiCluster {
  Json send_as(const std::string& token, const std::string& path, const Json& body) {
    HttpRequest request = make_command(path, body);
    request.token = token;
    return Json::parse(send_request(request).body);
  }

  Json read_last_entry() { return read_json("/audit?order=newest")["items"][0]; }

  /// Returns the path of the decision on the newest proposal.
  std::string propose_change(const std::string& path, const Json& body) {
    EXPECT_EQ(send_command(path, body)["reason"], "awaiting_approval");
    return "/proposals/" + read_json("/proposals")["proposals"].back()["id"].dump() + "/decision";
  }

  const Json price_change = {
      {"feeders", {"F001", "F002", "F003"}}, {"continuity_price", 9}, {"note", "new contract"}};
  const Json price_values = Json::parse(R"([
    {"setting": "continuity_price", "old_value": "0", "new_value": "9", "feeders": ["F003"]},
    {"setting": "continuity_price", "old_value": "2", "new_value": "9", "feeders": ["F001", "F002"]}
  ])");
  const Json approval = {{"is_approved", true}};
};

TEST_F(ChangeControl, AuditHasOldValueNewValueAndReason) {
  EXPECT_EQ(send_command("/settings", price_change)["accepted"], true);
  EXPECT_EQ(read_last_entry()["changes"], price_values);
  EXPECT_EQ(read_last_entry()["note"], "new contract");
  send_command("/settings", {{"reserve_credit", 0.5}});
  EXPECT_EQ(
      read_last_entry()["changes"],
      Json::parse(
          R"([{"setting": "reserve_credit", "old_value": "0", "new_value": "0.5", "feeders": []}])"));
  send_command("/lines", {{"lines", {"L02"}}, {"is_out_of_service", true}});
  EXPECT_EQ(read_last_entry()["changes"][0]["new_value"], "L02");
}

TEST_F(ChangeControl, EngineerChangesSettingsAndOperatorSwitches) {
  add_account("Eli", Access::engineer, "engineer");
  EXPECT_EQ(send_command("/settings", price_change)["reason"], "forbidden");
  EXPECT_EQ(send_command("/shadow", {{"feeders", {"F001"}}, {"is_shadowed", true}})["reason"],
            "forbidden");
  EXPECT_EQ(
      send_command("/settings", {{"feeders", {"F001"}}, {"inhibit_duration_s", 86'401}})["reason"],
      "forbidden");
  EXPECT_EQ(send_command("/settings",
                         {{"feeders", {"F001"}}, {"inhibit_duration_s", 86'400}})["accepted"],
            true);
  EXPECT_EQ(send_as("engineer", "/shed", {{"mw", 5}})["reason"], "forbidden");
  EXPECT_EQ(send_as("engineer", "/settings", {{"should_rotate", true}})["reason"],
            "invalid_request");
  EXPECT_EQ(send_as("engineer", "/settings", price_change)["accepted"], true);
}

TEST_F(ChangeControl, ProposalTakesEffectOnlyWithItsApproval) {
  add_account("Eva", Access::approver, "approver");
  const std::string path = propose_change("/settings", price_change);
  EXPECT_EQ(read_json("/settings")["revision"], 0);
  EXPECT_EQ(read_json("/proposals")["proposals"][0]["changes"], price_values);
  EXPECT_EQ(send_command(path, approval)["reason"], "forbidden");
  EXPECT_EQ(send_as("approver", "/settings", price_change)["reason"], "forbidden");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(send_as("approver", path, {{"is_approved", true}, {"request_id", "a"}})["accepted"],
              true);
  }
  EXPECT_EQ(read_json("/settings")["revision"], 1);
  EXPECT_EQ(read_last_entry()["changes"], price_values);
  EXPECT_THAT(read_last_entry()["message"].get<std::string>(),
              testing::ContainsRegex("Proposed by Ana.*new contract"));
  EXPECT_EQ(send_as("approver", path, approval)["reason"], "unknown_proposal");
}

TEST_F(ChangeControl, OutdatedRejectedOrOwnProposalChangesNothing) {
  add_account("Eva", Access::approver, "approver");
  add_account("Ana", Access::approver, "promoted");
  const std::string price_path = propose_change("/settings", price_change);
  const std::string shadow_path =
      propose_change("/shadow", {{"feeders", {"F001"}}, {"is_shadowed", true}, {"note", "test"}});
  const std::string other_path = propose_change(
      "/settings", {{"feeders", {"F002"}}, {"continuity_price", 4}, {"note", "typo"}});
  EXPECT_EQ(send_as("promoted", other_path, approval)["reason"], "own_proposal");
  EXPECT_EQ(send_as("approver", other_path, approval)["accepted"], true);
  EXPECT_EQ(send_as("approver", price_path, approval)["reason"], "proposal_outdated");
  EXPECT_EQ(send_as("approver", price_path, {{"is_approved", false}})["accepted"], true);
  EXPECT_EQ(read_json("/settings")["revision"], 1);
  EXPECT_EQ(send_as("approver", shadow_path, approval)["accepted"], true);
  EXPECT_EQ(read_json("/shadow")["entering_feeders"], Json({"F001"}));
  EXPECT_TRUE(read_json("/proposals")["proposals"].empty());
}

TEST_F(ChangeControl, ProposalsAreLimitedAndExpire) {
  add_account("Eva", Access::approver, "approver");
  std::string path;
  for (int index = 0; index < 10; ++index) {
    path = propose_change("/settings", price_change);
  }
  EXPECT_EQ(send_command("/settings", price_change)["reason"], "too_many_proposals");
  now = {now.monotonic + 24h, now.grid + 24h};
  advance_time(10s);
  EXPECT_EQ(send_as("approver", path, approval)["reason"], "unknown_proposal");
  propose_change("/settings", price_change);
}

TEST_F(ChangeControl, ApprovedInhibitEndsAtTheTimeThatItsProposalShows) {
  add_account("Eva", Access::approver, "approver");
  const std::string path = propose_change(
      "/settings", {{"feeders", {"F001"}}, {"inhibit_duration_s", 90'000}, {"note", "works"}});
  const Json shown_changes = read_json("/proposals")["proposals"][0]["changes"];
  const std::string short_path = propose_change("/settings", {{"feeders", {"F002"}},
                                                              {"inhibit_duration_s", 65},
                                                              {"continuity_price", 4},
                                                              {"note", "works"}});
  advance_time(10s);
  EXPECT_EQ(send_as("approver", path, approval)["accepted"], true);
  EXPECT_EQ(read_last_entry()["changes"], shown_changes);
  EXPECT_EQ(send_as("approver", short_path, approval)["reason"], "proposal_outdated");
}

}  // namespace
}  // namespace zomara
