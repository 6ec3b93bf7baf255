#include "coordinator/webhook/notifier.hpp"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "common/config/webhook_config.hpp"
#include "common/core/error.hpp"
#include "coordinator/node/test_cluster.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Webhook : testing::Test, TestCluster {
  Webhook() { run_for(20s); }

  void enable_webhook(AlarmSeverity min_severity = AlarmSeverity::warning) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      notifiers.at(index).emplace(*nodes[index].coordinator, min_severity);
    }
    deliver_for(2s);
  }

  void deliver_for(Duration duration) {
    for (const GridTime end = now.grid + duration; now.grid < end; run_step()) {
      for (std::optional<Notifier>& notifier : notifiers) {
        if (const auto body = notifier ? notifier->take_request(now) : std::nullopt) {
          attempt_times.push_back(now.grid);
          notifier->handle_result(now, error);
          if (const auto event = nlohmann::json::parse(*body); error.empty()) {
            events.push_back(event.value("alarm", "") + ' ' + event.value("event", ""));
            if (event["alarm"] == "relay_disk") {
              disk_alarm_feeders.push_back(event["feeders"].dump());
            }
          }
        }
      }
    }
  }

  void stop_leader() {
    const std::size_t index = get_leader_index();
    notifiers.at(index).reset();
    nodes[index].coordinator.reset();
    report_exit(index);
  }

  void set_disk_alarm(std::uint32_t feeder, bool is_active, Duration duration = 12s) {
    feeders[feeder].alarms = is_active ? wire::RELAY_ALARM_DISK : 0;
    deliver_for(duration);
  }

  std::array<std::optional<Notifier>, 3> notifiers;
  std::string error;
  std::vector<std::string> events;
  std::vector<std::string> disk_alarm_feeders;
  std::vector<GridTime> attempt_times;
};

TEST_F(Webhook, SendsEachRaisingSpreadAndClearingOnce) {
  enable_webhook();
  set_disk_alarm(0, true);
  set_disk_alarm(1, true);
  set_disk_alarm(0, false);
  stop_leader();
  deliver_for(5s);
  set_disk_alarm(1, false);
  EXPECT_THAT(events, ElementsAre("relay_disk raised", "relay_disk raised", "relay_disk cleared"));
}

TEST_F(Webhook, StartsWithTheActiveAlarmsOfItsSeverity) {
  set_disk_alarm(0, true);
  set_disk_alarm(0, false);
  deliver_records({open_breaker(0)});
  deliver_for(2s);
  enable_webhook(AlarmSeverity::critical);
  set_disk_alarm(1, true);
  EXPECT_THAT(events,
              testing::AllOf(testing::Contains("load_shed raised"),
                             testing::Each(testing::Not(testing::StartsWith("relay_disk")))));
}

TEST_F(Webhook, RetriesWithBackoffAndLosesNoEventInAFailover) {
  enable_webhook();
  error = "HTTP status 503";
  set_disk_alarm(0, true, 40s);
  set_disk_alarm(0, false, 60s);
  std::vector<std::int64_t> delays_s;
  for (std::size_t index = 1; index < attempt_times.size(); ++index) {
    delays_s.push_back((attempt_times[index] - attempt_times[index - 1]) / 1s);
  }
  EXPECT_THAT(delays_s, ElementsAre(1, 2, 4, 8, 16, 32, 32));
  EXPECT_EQ(std::ranges::count(get_follower().get_alarms(), "webhook_failing", &Alarm::id), 1);
  stop_leader();
  error.clear();
  deliver_for(10s);
  EXPECT_THAT(events, ElementsAre("relay_disk raised", "webhook_failing raised",
                                  "relay_disk cleared", "webhook_failing cleared"));
}

TEST_F(Webhook, SendsEachOccurrenceOfAQuickRecurrenceAfterAnOutage) {
  enable_webhook();
  error = "HTTP status 503";
  for (const std::uint32_t feeder : {0, 0, 1}) {
    set_disk_alarm(feeder, true, 2s);
    set_disk_alarm(feeder, false, 6s);
  }
  stop_leader();
  error.clear();
  deliver_for(60s);
  std::erase_if(events, [](const std::string& event) { return !event.starts_with("relay_disk"); });
  EXPECT_THAT(events, ElementsAre("relay_disk raised", "relay_disk cleared", "relay_disk raised",
                                  "relay_disk cleared", "relay_disk raised", "relay_disk cleared"));
  const std::string first = R"(["F0"])";
  const std::string second = R"(["F1"])";
  EXPECT_THAT(disk_alarm_feeders, ElementsAre(first, first, first, first, second, second));
}

TEST_F(Webhook, StartsWithOnlyTheLastRaisingOfAQuickRecurrence) {
  set_disk_alarm(0, true, 2s);
  set_disk_alarm(0, false, 6s);
  set_disk_alarm(0, true, 2s);
  enable_webhook();
  EXPECT_THAT(events, ElementsAre("relay_disk raised"));
}

TEST_F(Webhook, ReportsAnOutageOfTheStoreWithoutALeader) {
  enable_webhook(AlarmSeverity::critical);
  EXPECT_THAT(events, IsEmpty());
  for (TestNode& node : nodes) {
    node.store_link = StoreLink::loses_requests;
  }
  deliver_for(30s);
  EXPECT_THAT(events,
              ElementsAre("table_stale raised", "table_stale raised", "table_stale raised"));
  for (TestNode& node : nodes) {
    node.store_link = StoreLink::connected;
  }
  deliver_for(15s);
  EXPECT_EQ(events.back(), "table_stale cleared");
}

/// It only parses the text, and connects to nothing.
WebhookConfig parse_config(const std::string& text) {
  return read_webhook_config(TomlTable::parse(text, "deployment.toml"), "deployment.toml");
}

TEST(WebhookConfig, SurvivesItsNodeFile) {
  const WebhookConfig config = parse_config(
      "url = 'https://127.0.0.1:8443/hook?a=1'\ntoken = 't'\nmin_severity = 'Critical'");
  const WebhookConfig copy = read_webhook_config(
      TomlTable::parse(format_webhook_config(config), "node.toml").get_table("webhook"),
      "node.toml");
  EXPECT_EQ(copy.url, "https://127.0.0.1:8443/hook?a=1");
  EXPECT_EQ(copy.token, "t");
  EXPECT_EQ(copy.min_severity_index, 0);
}

TEST(WebhookConfig, RefusesBadValues) {
  for (const char* text :
       {"", "url = 'localhost'", "url = 'ftp://localhost/'", "url = 'https:///hook'",
        "url = 'http://localhost.invalid/'", "url = 'http://localhost/a b'",
        "url = 'http://user@localhost/'", "url = 'http://localhost/'\ntoken = 'a b'",
        "url = 'http://localhost/'\nmin_severity = 'all'",
        "url = 'http://localhost/'\nretries = 3"}) {
    EXPECT_THROW(parse_config(text), InputError) << text;
  }
}

/// The leader commits tables throughout.
TEST_F(Webhook, CutOffFollowerClearsItsAlarmWhenItReconnects) {
  enable_webhook(AlarmSeverity::critical);
  TestNode& follower = nodes[(get_leader_index() + 1) % nodes.size()];
  follower.store_link = StoreLink::loses_requests;
  deliver_for(15s);
  follower.store_link = StoreLink::connected;
  deliver_for(60s);
  EXPECT_THAT(events, ElementsAre("table_stale raised", "table_stale cleared"));
}

using KnownIssueWebhook = Webhook;

/// The follower's next process should send the clearing.
TEST_F(KnownIssueWebhook, CutOffFollowerThatRestartsNeverClearsItsAlarm) {
  enable_webhook(AlarmSeverity::critical);
  const std::size_t index = (get_leader_index() + 1) % nodes.size();
  nodes[index].store_link = StoreLink::loses_requests;
  deliver_for(15s);
  notifiers.at(index).reset();
  restart_node(index);
  nodes[index].store_link = StoreLink::connected;
  notifiers.at(index).emplace(*nodes[index].coordinator, AlarmSeverity::critical);
  deliver_for(60s);
  EXPECT_THAT(events, ElementsAre("table_stale raised"));
}

}  // namespace
}  // namespace zomara
