#include <random>

#include <gmock/gmock.h>

#include "api_cluster.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

/// F001 has 1.35 MW, 291 customers and price 2. F003 has 2.14 MW, 8 customers and price 0.
struct OutageAccounting : testing::Test, ApiCluster {
  Json read_report(const std::string& query = "") {
    advance_time(200ms);
    return read_json("/outages?" + query);
  }

  /// Logs an outage that has ended. The times are relative to now.
  void add_past_outage(std::uint32_t feeder, Duration start, Duration end,
                       wire::OpeningCause cause = wire::CAUSE_EXTERNAL) {
    wire::Message message;
    wire::LogRecord& opening = *message.mutable_log_append()->add_records() =
        open_breaker(FeederId{feeder}, wire::CAUSE_UNKNOWN);
    breakers[feeder].is_open = false;
    wire::LogRecord& closing = *message.mutable_log_append()->add_records() = opening;
    opening.set_cause(cause);
    opening.set_opened_ns(to_nanoseconds(now.grid + start));
    opening.set_load_mw(static_cast<float>(grid.feeders[feeder].peak_mw));
    closing.mutable_closing()->set_closed_ns(to_nanoseconds(now.grid + end));
    send_message(Role::concentrator, message);
  }

  std::string format_time_s(Duration offset) const {
    return std::to_string(to_seconds((now.grid + offset).time_since_epoch()));
  }
};

TEST_F(OutageAccounting, SumsByTariffAndCause) {
  add_past_outage(0, -2h, -1h, wire::CAUSE_FALLBACK);
  add_past_outage(2, -40min, -10min, wire::CAUSE_OPERATOR);
  const Json report = read_report();
  const Json& total = report["total"];
  const double customer_count = total["served_customer_count"];
  EXPECT_EQ(total["outage_count"], 2);
  EXPECT_EQ(total["customer_minutes"], 291 * 60 + 8 * 30);
  EXPECT_EQ(total["unserved_mwh"], 2.42);
  EXPECT_EQ(total["compensation"], 2.7);
  EXPECT_NEAR(total["saidi_minutes"], 17'700 / customer_count, 1e-4);
  EXPECT_NEAR(total["saifi"], 299 / customer_count, 1e-4);
  EXPECT_EQ(report["causes"][0]["cause"], "automatic");
  EXPECT_EQ(report["causes"][1]["customer_minutes"], 240);
  const Json& tariff = report["tariffs"][0];
  EXPECT_EQ(tariff["tariff"], "interruptible");
  EXPECT_NEAR(tariff["saifi"], 8 / tariff["served_customer_count"].get<double>(), 1e-4);
  EXPECT_EQ(read_report("min_duration_s=1801")["total"]["outage_count"], 1);
}

TEST_F(OutageAccounting, SplitsMinutesAmongLocalDaysAndCountsAnOutageOnce) {
  const Duration utc_midnight = -(now.grid.time_since_epoch() % 24h);
  const std::string since = "since_s=" + format_time_s(utc_midnight);
  add_past_outage(0, utc_midnight - 1h, utc_midnight + 2h);
  const Json periods = read_report("period=day&time_zone=Atlantic/Azores")["periods"];
  ASSERT_EQ(periods.size(), 2);
  EXPECT_EQ(periods[0]["customer_minutes"], 291 * 120);
  EXPECT_EQ(periods[1]["customer_minutes"], 291 * 60);
  EXPECT_EQ(periods[1]["outage_count"], 0);
  EXPECT_EQ(read_report(since)["total"]["customer_minutes"], 291 * 120);
  EXPECT_THAT(
      send_request(make_read("/outages.csv?period=day&time_zone=Atlantic/Azores")).body,
      HasSubstr("2027-01-15T00:00:00.000-01:00,\"residential_basic\",external,1,0,0,0,291,"));
}

TEST_F(OutageAccounting, OpenFeederCountsUntilNowAtThePriceOfItsOpening) {
  send_command("/settings", {{"feeders", {"F001"}}, {"continuity_price", 100}});
  const double opened_s = to_seconds(now.grid.time_since_epoch());
  open_breaker(FeederId{0}, wire::CAUSE_OPERATOR).clear_load_mw();
  advance_time(1s);
  send_command("/settings", {{"feeders", {"F001"}}, {"continuity_price", 7}});
  advance_time(5s);
  const Json report = read_report();
  const double hours = (report["until_s"].get<double>() - opened_s) / 3600;
  EXPECT_EQ(report["total"]["ongoing_count"], 1);
  EXPECT_NEAR(report["total"]["compensation"], 100 * 1.35 * hours, 1e-3) << "with the tabled load";
  EXPECT_NEAR(read_json("/restore")["items"][0]["off_since_s"], opened_s, 1e-3);
  EXPECT_NEAR(read_json("/table?breaker=open")["items"][0]["off_since_s"], opened_s, 1e-3);
  EXPECT_TRUE(read_json("/table?search=F002")["items"][0]["off_since_s"].is_null());
}

TEST_F(OutageAccounting, LateRecordIsCompensatedAtThePriceOfItsOpening) {
  const auto set_price = [&](double price) {
    send_command("/settings", {{"feeders", {"F001", "F003"}}, {"continuity_price", price}});
    advance_time(20s);
  };
  const GridTime first_time = now.grid - 1s;
  set_price(10);
  const GridTime second_time = now.grid - 1s;
  set_price(100);
  set_price(1'000);
  open_breaker(FeederId{2}, wire::CAUSE_FALLBACK).set_opened_ns(to_nanoseconds(first_time));
  EXPECT_EQ(read_report()["total"]["compensation"], 0);

  // A neighbour logs this opening first, without a time.
  wire::Message message;
  wire::LogRecord& record = *message.mutable_log_append()->add_records() =
      open_breaker(FeederId{0}, wire::CAUSE_UNKNOWN);
  advance_time(1s);
  record.set_cause(wire::CAUSE_FALLBACK);
  record.set_opened_ns(to_nanoseconds(second_time));
  record.set_load_mw(1);
  send_message(Role::concentrator, message);
  const Json report = read_report();
  const double hours =
      (report["until_s"].get<double>() - to_seconds(second_time.time_since_epoch())) / 3600;
  EXPECT_NEAR(report["total"]["compensation"], 10 * hours, 1e-3);
}

TEST_F(OutageAccounting, InheritedTripIsCompensatedAtThePriceOfItsOpening) {
  send_command("/settings", {{"feeders", {"F001"}}, {"continuity_price", 0}});
  advance_time(20s);
  const GridTime opening_time = now.grid - 1s;
  send_command("/settings", {{"feeders", {"F001"}}, {"continuity_price", 1'000}});
  advance_time(20s);
  // The restarted relay's record has a cause and no time.
  wire::Message message;
  wire::LogRecord& inherited = open_breaker(FeederId{0}, wire::CAUSE_UNKNOWN);
  wire::LogRecord& witnessed = *message.mutable_log_append()->add_records() = inherited;
  inherited.set_cause(wire::CAUSE_FALLBACK);
  advance_time(1s);
  witnessed.set_reporter(1);
  witnessed.set_opened_ns(to_nanoseconds(opening_time));
  send_message(Role::concentrator, message);
  const Json total = read_report()["total"];
  EXPECT_GT(total["unserved_mwh"], 0);
  EXPECT_EQ(total["compensation"], 0);
}

TEST_F(OutageAccounting, LostTimeIsMissingAndAddsNoMinutes) {
  open_breaker(FeederId{0}, wire::CAUSE_UNKNOWN);
  open_breaker(FeederId{1});
  advance_time(1s);
  breakers[1].is_open = false;
  const Json total = read_report()["total"];
  EXPECT_EQ(total["missing_time_count"], 2);
  EXPECT_EQ(total["interrupted_customer_count"], 291 + 442);
  EXPECT_EQ(total["customer_minutes"], 0);
  EXPECT_TRUE(read_json("/restore")["items"][0]["off_since_s"].is_null());
}

TEST_F(OutageAccounting, FiguresSurviveArchivesAndARestart) {
  std::mt19937 random(1);
  for (int round = 0; round < 4; ++round) {
    for (int index = 0; index < 30; ++index) {
      const Duration end = -static_cast<int>(random() % 600) * 1min;
      add_past_outage(2 + random() % 20, end - static_cast<int>(random() % 90) * 1min, end,
                      static_cast<wire::OpeningCause>(random() % 5));
    }
    // Its opening is older than the trim, and its closing is newer.
    open_breaker(FeederId{0});
    open_breaker(FeederId{1}, wire::CAUSE_UNKNOWN);
    advance_time(62s);
    close_breaker(FeederId{0});
    close_breaker(FeederId{1});
    const std::string query = "period=hour&until_s=" + format_time_s(0s);
    Json expected = read_report(query);
    ASSERT_EQ(send_command("/trim", {{"before_s", std::stod(format_time_s(-61s))}})["accepted"],
              true);
    EXPECT_LE(read_json("/log")["total_count"], 2);
    restart_last_coordinator();
    advance_time(3s);
    for (const std::uint32_t index : {0, 1}) {
      Json report =
          Json::parse(wait_for_response(start_request(make_read("/outages?" + query), index)).body);
      report["is_log_complete"] = expected["is_log_complete"];
      EXPECT_EQ(report, expected) << "round " << round << ", coordinator " << index;
    }
  }
  EXPECT_EQ(read_report()["total"]["outage_count"], 4 * 32);
}

TEST_F(OutageAccounting, TrimDeletesClosingsOnlyOnRequest) {
  add_past_outage(0, -2h, -1h);
  advance_time(62s);
  const Json expected = read_json("/closings")["items"];
  ASSERT_EQ(expected.at(0)["outage_duration_s"], 3600);
  Json body = {{"before_s", std::stod(format_time_s(-61s))}};
  ASSERT_EQ(send_command("/trim", body)["accepted"], true);
  EXPECT_EQ(send_command("/trim", body)["reason"], "nothing_to_trim");
  EXPECT_EQ(read_json("/log")["total_count"], 0);
  EXPECT_EQ(read_json("/closings")["items"], expected);
  body["should_trim_closings"] = true;
  ASSERT_EQ(send_command("/trim", body)["accepted"], true);
  EXPECT_EQ(read_json("/closings")["total_count"], 0);
}

TEST_F(OutageAccounting, OutageOfARetiredFeederDoesNotContinue) {
  open_breaker(FeederId{0}, wire::CAUSE_EXTERNAL);
  advance_time(1s);
  ASSERT_EQ(read_report()["total"]["ongoing_count"], 1);
  grid.feeders[0].is_retired = true;
  restart_last_coordinator();
  advance_time(3s);
  const Json total =
      Json::parse(wait_for_response(start_request(make_read("/outages"), 1)).body)["total"];
  EXPECT_EQ(total["ongoing_count"], 0);
  EXPECT_EQ(total["missing_time_count"], 1);
  EXPECT_EQ(total["customer_minutes"], 0);
}

TEST_F(OutageAccounting, RefusesABadQueryAndLimitsItsRate) {
  for (const char* query : {"period=week", "time_zone=Mars", "since_s=5&until_s=4",
                            "since_s=0&period=day", "min_duration_s=-1"}) {
    EXPECT_EQ(read_report(query)["reason"], "invalid_request") << query;
  }
  for (int index = 0; index < 11; ++index) {
    read_json("/outages");
  }
  EXPECT_EQ(read_json("/outages")["reason"], "rate_limited");
}

}  // namespace
}  // namespace zomara
