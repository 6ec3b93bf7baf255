#include <arpa/inet.h>

#include <mutex>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "common/config/client_config.hpp"
#include "common/config/host_config.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/http/server.hpp"
#include "common/input/files.hpp"
#include "coordinator/api/api_cluster.hpp"
#include "ops/cli/run_program.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

/// Runs the `zomara` program against an `ApiCluster` behind HTTP servers.
struct OperatorCommands : testing::Test {
  OperatorCommands() {
    for (const std::uint32_t index : {0U, 1U}) {
      const auto handler = [this, index](const HttpRequest& request, const HttpResponder& respond) {
        const std::lock_guard guard(mutex);
        if (auto response = intercept_request(request)) {
          return respond(std::move(*response));
        }
        cluster.advance_time(500ms);
        respond(cluster.wait_for_response(cluster.start_request(request, index)));
      };
      const HttpServer& server = servers.emplace_back(Endpoint{"127.0.0.1"}, std::nullopt, handler);
      config.coordinators.push_back({"127.0.0.1", server.get_port()});
    }
  }

  /// Returns standard output and standard error.
  std::string run_zomara(const std::string& arguments, int expected_exit_code = 0) {
    save_client_config(config, directory / "operator.toml");
    cluster_lock.unlock();
    std::string output = run_program(directory, arguments + " --config .", expected_exit_code);
    cluster_lock.lock();
    return output;
  }

  TemporaryDirectory directory;
  ApiCluster cluster;
  ClientConfig config{.token = ApiCluster::operator_token};
  std::function<std::optional<HttpResponse>(const HttpRequest&)> intercept_request =
      [](const HttpRequest&) { return std::nullopt; };
  std::mutex mutex;
  std::deque<HttpServer> servers;
  std::unique_lock<std::mutex> cluster_lock{mutex};
};

TEST_F(OperatorCommands, EveryReadPrintsTextAndJson) {
  cluster.simulate_incident();
  cluster.advance_time(130s);
  run_zomara("tag F002 --note 'crew on the line'");
  for (const auto& [command, text] : std::map<std::string, std::string>{
           {"status", "3 open, 0 unknown"},
           {"coverage", "G01"},
           {"table --limit 2", "2 of 460 rows"},
           {"table 'a&b c'", "No feeder matches."},
           {"history f009", "2027-01-15T08:01:00.000Z"},
           {"log --limit 1", "F003"},
           {"incidents", "G14"},
           {"incidents 1", "bound_mw"},
           {"shed 20 --preview", "interruptible"},
           {"alarms", "severity"},
           {"audit", "Ana"},
           {"outages --since 07:00 --period hour", "3, of which 3 continue"},
           {"settings", "No feeder has an override."},
           {"restore", "tagged"},
           {"tag", "crew on the line"},
           {"field-check", "No field check"}}) {
    EXPECT_THAT(run_zomara(command), HasSubstr(text));
    EXPECT_TRUE(Json::accept(run_zomara(command + " --json"))) << command;
  }
  EXPECT_THAT(run_zomara("log --csv"), testing::StartsWith("feeder,substation,"));
  EXPECT_EQ(cluster.read_json("/audit")["total_count"], 1);
}

TEST_F(OperatorCommands, StatusMarksAHeldLoad) {
  EXPECT_THAT(run_zomara("status"), testing::Not(HasSubstr("LAST KNOWN")));
  cluster.first_load_age = 2s;
  EXPECT_THAT(run_zomara("status"), HasSubstr("LAST KNOWN, not measured now"));
}

TEST_F(OperatorCommands, ExitCodeSeparatesAcceptanceRefusalAndBadInput) {
  cluster.simulate_incident();
  EXPECT_THAT(run_zomara("restore --all", 1), HasSubstr("Refused (frequency_not_steady)"));
  cluster.advance_time(31s);
  EXPECT_THAT(run_zomara("restore --feeders F001,F999", 2), HasSubstr("unknown feeder \"F999\""));
  for (const char* arguments :
       {"restore --mw nan", "restore --mw ''", "restore --feeders ''", "restore --feeders ,",
        "restore --all --mw 5", "shed 0", "shed", "field-check S01", "settings --price 5"}) {
    run_zomara(arguments, 2);
  }
  EXPECT_THAT(run_zomara("restore --feeders F001,F002"), HasSubstr("Restore started."));
  run_zomara("shed 5");
  EXPECT_THAT(run_zomara("abort"), HasSubstr("Manual shed aborted."));
}

TEST_F(OperatorCommands, ShedNamesFeedersOrSubstations) {
  EXPECT_THAT(run_zomara("shed --substations s01,S02 --preview"), HasSubstr("F012"));
  run_zomara("shed --substations S99", 2);
  run_zomara("shed --feeders F001,F002");
  EXPECT_EQ(cluster.read_json("/audit")["items"][0]["feeders"], Json({"F001", "F002"}));
}

TEST_F(OperatorCommands, RotatingOutageIsPlannedInLocalTime) {
  const std::string plan =
      "rotating-outage 20 --start 18:00 --end 01:00 --slot-minutes 45 --tariffs "
      "Residential_Basic --time-zone Atlantic/Azores";
  EXPECT_THAT(run_zomara(plan + " --preview"), HasSubstr("2027-01-15T18:45:00.000-01:00"));
  EXPECT_THAT(run_zomara("rotating-outage"), HasSubstr("No rotating outage"));
  EXPECT_THAT(run_zomara(plan),
              HasSubstr("from 2027-01-15T19:00:00.000Z to 2027-01-16T02:00:00.000Z. Slots: 10."));
  EXPECT_THAT(run_zomara(plan, 1), HasSubstr("outage_in_progress"));
  EXPECT_THAT(run_zomara("status"), HasSubstr("a rotating outage is scheduled"));
  EXPECT_THAT(run_zomara("rotating-outage --notices --time-zone Atlantic/Azores"),
              testing::ContainsRegex("10,2027-01-16T00:45:00.000-01:00,2027-01-16T01:00:00.000-01:"
                                     "00,.F....,.S...,.residential_basic.,"));
  for (const char* arguments :
       {"20", "--end 22:00", "--resume --cancel", "--time-zone Mars",
        "20 --minutes 60 --slot-minutes 30 --tariffs gold", "20 --end tonight --slot-minutes 30"}) {
    run_zomara(std::string("rotating-outage ") + arguments, 2);
  }
  run_zomara("rotating-outage --suspend");
  EXPECT_THAT(run_zomara("alarms"), HasSubstr("rotating_outage_halted"));
  run_zomara("rotating-outage --cancel");
  EXPECT_THAT(run_zomara("rotating-outage"), HasSubstr("cancelled"));
}

TEST_F(OperatorCommands, TagIsRemovedByItsId) {
  run_zomara("tag F002 --note first");
  run_zomara("tag F002 --note second");
  EXPECT_THAT(run_zomara("tag F002 --remove", 1), HasSubstr("tag_id_required"));
  run_zomara("tag F002 --remove --id " + cluster.read_json("/tags")["items"][1]["id"].dump());
  EXPECT_THAT(run_zomara("tag"), AllOf(HasSubstr("first"), Not(HasSubstr("second"))));
}

TEST_F(OperatorCommands, SettingsArePreviewedAndChanged) {
  EXPECT_THAT(run_zomara("settings --feeders F003 --price 500 --preview"),
              HasSubstr("Would be accepted"));
  EXPECT_EQ(cluster.read_json("/settings")["total_count"], 0);
  run_zomara("settings --feeders F003 --price 500 --protect");
  EXPECT_THAT(run_zomara("settings"), testing::ContainsRegex("F003 +500 +NOT YET"));
  run_zomara("settings --feeders F003 --reset-price");
  cluster.max_relay_version = 1'000;
  cluster.advance_time(36s);
  EXPECT_THAT(run_zomara("settings"), testing::ContainsRegex("F003 +- +yes"));
}

TEST_F(OperatorCommands, ArchiveDeletesOnlyWhatItHasSaved) {
  cluster.simulate_incident();
  cluster.breakers[0].is_open = false;
  run_zomara("tag F002");
  cluster.advance_time(70s);
  run_zomara("archive --keep-days 0 " + (directory / "missing/archive.json").string(), 2);
  EXPECT_EQ(cluster.read_json("/log")["total_count"], 3);

  const std::string command = "archive --keep-days 0 " + (directory / "archive.json").string();
  EXPECT_THAT(run_zomara(command), HasSubstr("Saved 3 log entries and 1 audit entries"));
  EXPECT_EQ(Json::parse(read_file(directory / "archive.json"))["log"][0]["feeder"], "F001");
  EXPECT_EQ(cluster.read_json("/log")["total_count"], 2);
  EXPECT_THAT(cluster.read_json("/audit")["items"][0].dump(), HasSubstr("Trim"));
  EXPECT_THAT(run_zomara(command, 2), HasSubstr("already exists"));
}

TEST_F(OperatorCommands, ClosingsShowTheOutageAndAreArchived) {
  EXPECT_THAT(run_zomara("closings"), HasSubstr("No breaker has closed."));
  cluster.open_breaker(FeederId{0}, wire::CAUSE_OPERATOR);
  cluster.advance_time(12s);
  cluster.close_breaker(FeederId{0});
  cluster.advance_time(70s);
  EXPECT_THAT(run_zomara("closings"), testing::ContainsRegex("F001 +1 +external .* 12"));
  EXPECT_THAT(run_zomara("closings"),
              testing::ContainsRegex("closed_utc .*\n[-0-9]+T[:.0-9]+Z +F001"));
  EXPECT_THAT(run_zomara("closings --csv"), HasSubstr(R"(,12,external,"F001")"));
  run_zomara("archive --keep-days 0 " + (directory / "archive.json").string());
  const Json archive = Json::parse(read_file(directory / "archive.json"));
  EXPECT_EQ(archive.at("closings").at(0).at("outage_duration_s"), 12);
  EXPECT_EQ(cluster.read_json("/closings")["total_count"], 0);
}

TEST_F(OperatorCommands, ArchiveTrimsThroughALeaderThatRejectsTheKeyForClosings) {
  run_zomara("tag F002");
  cluster.advance_time(70s);
  intercept_request = [](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.body.find("should_trim_closings") == std::string::npos) {
      return std::nullopt;
    }
    return HttpResponse{400, R"({"message": "unknown key \"should_trim_closings\""})"};
  };
  EXPECT_THAT(run_zomara("archive archive.json --keep-days 0"), HasSubstr("Trimmed the store."));
}

TEST_F(OperatorCommands, ArchiveThatHasDeletedEntriesIsNotRefused) {
  run_zomara("tag F002");
  cluster.advance_time(70s);
  int trim_count = 0;
  intercept_request = [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.method != "POST" || ++trim_count == 1) {
      return std::nullopt;
    }
    const Json refusal = {{"accepted", false},
                          {"reason", "events_undelivered"},
                          {"message", "Some stay."},
                          {"feeders", Json::array()}};
    return HttpResponse{409, refusal.dump()};
  };
  EXPECT_THAT(run_zomara("archive archive.json --keep-days 0"),
              AllOf(HasSubstr("1 audit entries to archive.json"), HasSubstr("Some stay.")));
  EXPECT_THAT(run_zomara("archive second.json --keep-days 0", 1), HasSubstr("events_undelivered"));
}

TEST_F(OperatorCommands, ArchiveMissesNoEntryWhileAnotherOneTrims) {
  int trimmed_count = 0;
  intercept_request = [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    int offset = 0;
    if (std::sscanf(request.target.c_str(), "/api/v1/audit?offset=%d", &offset) != 1) {
      return std::nullopt;
    }
    Json items = Json::array();
    for (int id = std::exchange(trimmed_count, 500) + offset; id < 2'500 && items.size() < 1'000;
         ++id) {
      items.push_back(id);
    }
    return HttpResponse{.body = Json{{"items", items}}.dump()};
  };
  run_zomara("archive archive.json");
  const std::vector<int> ids = Json::parse(read_file(directory / "archive.json"))["audit"];
  EXPECT_EQ(std::ranges::count_if(ids, [](int id) { return id >= 500; }), 2'000);
}

TEST_F(OperatorCommands, ArchiveKeepsAFileThatAnotherOneCreatesMeanwhile) {
  intercept_request = [&](const HttpRequest&) {
    write_file(directory / "archive.json", "other");
    return std::nullopt;
  };
  EXPECT_THAT(run_zomara("archive archive.json", 2), HasSubstr("File exists"));
  EXPECT_EQ(read_file(directory / "archive.json"), "other");
}

TEST_F(OperatorCommands, UnansweredArchiveAdvisesANewFile) {
  intercept_request = [](const HttpRequest& request) {
    return request.method == "POST" ? std::optional(HttpResponse{504, "{}"}) : std::nullopt;
  };
  EXPECT_THAT(run_zomara("archive archive.json --timeout 1", 2),
              AllOf(HasSubstr("Keep archive.json"), Not(HasSubstr("--request-id"))));
}

TEST_F(OperatorCommands, RepeatedRequestIdShedsOnce) {
  run_zomara("shed 5 --request-id a");
  run_zomara("shed 5 --request-id a");
  EXPECT_EQ(cluster.read_json("/restore")["manual_shed"]["requested_mw"], 5);
}

TEST_F(OperatorCommands, ViewerReadsButCannotCommand) {
  config.token = ApiCluster::viewer_token;
  run_zomara("status");
  EXPECT_THAT(run_zomara("shed 5", 2), HasSubstr("operator role"));
}

TEST_F(OperatorCommands, CommandReachesTheLeaderAfterAFollowerRefusesIt) {
  std::swap(config.coordinators[0], config.coordinators[1]);
  EXPECT_THAT(run_zomara("shed 5"), HasSubstr("Accepted."));
}

TEST_F(OperatorCommands, FailsOverAndReportsAnUnknownOutcome) {
  cluster.get_leader() == 0 ? servers.pop_front() : servers.pop_back();
  EXPECT_THAT(run_zomara("status"), HasSubstr("460 of 460 reporting"));
  EXPECT_THAT(run_zomara("shed 5 --timeout 0.1", 2), HasSubstr("add --request-id cli-"));
}

TEST_F(OperatorCommands, StatusOfTheOnlyReachableCoordinatorIsShownWithoutTheStore) {
  Json status = cluster.read_json("/status");
  status["is_synchronized"] = false;
  intercept_request = [&](const HttpRequest&) { return HttpResponse{.body = status.dump()}; };
  // Each of its attempts lasts until the timeout, as with a host that has lost power.
  const HttpServer silent_server(
      Endpoint{"127.0.0.1"}, std::nullopt,
      [responders = std::make_shared<std::vector<HttpResponder>>()](
          const HttpRequest&, const HttpResponder& respond) { responders->push_back(respond); });
  config.coordinators[1] = {"127.0.0.1", silent_server.get_port()};
  EXPECT_THAT(run_zomara("status --timeout 2"), HasSubstr("460 of 460 reporting"));
}

TEST_F(OperatorCommands, NewestRecordsAreListedDuringATrim) {
  for (const char* feeder : {"F001", "F002", "F003"}) {
    run_zomara(fmt::format("tag {}", feeder));
  }
  // Only a request for the count is answered with the state before a trim of 100 entries.
  intercept_request = [](const HttpRequest& request) {
    return request.target.ends_with("/audit?limit=0")
               ? std::optional(HttpResponse{.body = R"({"total_count": 103, "items": []})"})
               : std::nullopt;
  };
  EXPECT_THAT(run_zomara("audit --limit 2"),
              AllOf(testing::ContainsRegex("F002.*F003"), Not(HasSubstr("F001"))));
  EXPECT_THAT(run_zomara("audit --limit 1001"), testing::ContainsRegex("F001.*F002.*F003"));
}

TEST(InitCommand, RefusesAHostNameThatSystemdWouldEscape) {
  const TemporaryDirectory directory;
  std::string text = read_file(ZOMARA_SOURCE_DIRECTORY "/examples/deployment.toml");
  write_file(directory / "deployment.toml", text.replace(text.find("\"field-b") + 1, 7, "bahía"));
  EXPECT_THAT(run_program(directory, "init deployment.toml --output r1", 2),
              HasSubstr("name \"bahía\" must be ASCII"));
}

TEST(StoreCommand, CreatesNoRuntimeDirectoryForAStoppedHost) {
  const TemporaryDirectory directory;
  write_file(directory / "deployment.toml", R"(fault_injection = true
[[host]]
name = "local"
address = "127.0.0.1"
first_port = 18400
roles = ["plant", "relay", "store", "store", "store", "coordinator", "coordinator", "coordinator",
         "concentrator", "concentrator", "concentrator"]
)");
  run_program(directory, "init deployment.toml --output r1", 0);
  run_program(directory, "store status --node r1/local/nodes/store-0.toml", 1);
  EXPECT_EQ(std::filesystem::remove_all(load_host_config(directory / "r1/local").runtime_directory),
            0);
}

TEST_F(OperatorCommands, OutputToAFullDiskFails) { run_zomara("log --csv >/dev/full", 2); }

TEST_F(OperatorCommands, AdvisedRepeatKeepsTheTimeOfTheFirstAttempt) {
  for (const std::string id_option : {"", " --request-id own"}) {
    intercept_request = [](const HttpRequest& request) {
      return request.method == "POST" ? std::optional(HttpResponse{504, "{}"}) : std::nullopt;
    };
    const std::string output = run_zomara("shed 5 --timeout 3" + id_option, 2);
    const std::size_t start = output.rfind("--request-id");
    intercept_request = [](const HttpRequest&) { return std::nullopt; };
    cluster.advance_time(1s);
    run_zomara("abort");
    EXPECT_THAT(run_zomara("shed 5 " + output.substr(start, output.find('\n', start) - start), 1),
                HasSubstr("superseded"));
  }
}

TEST_F(OperatorCommands, CommandHasTheTimeOfItsStartAfterAFailover) {
  double status_time_s = 0;
  double issued_s = 0;
  bool is_first_request = true;
  intercept_request = [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (std::exchange(is_first_request, false)) {
      std::this_thread::sleep_for(1s);  // The cluster's clock does not advance meanwhile.
      return HttpResponse{503, "{}"};
    }
    if (request.method == "POST") {
      status_time_s = to_seconds(cluster.now.grid.time_since_epoch());
      issued_s = Json::parse(request.body).at("issued_s");
    }
    return std::nullopt;
  };
  run_zomara("shed 5");
  EXPECT_LE(issued_s, status_time_s - 1);
}

TEST_F(OperatorCommands, AbortIsNotDatedEarlyByASlowResponse) {
  run_zomara("shed 50");
  // The command counts the real time of its first request, which must therefore simulate nothing.
  cluster.advance_time(500ms);
  const HttpResponse first_response{200, cluster.read_json("/status").dump()};
  int request_count = 0;
  intercept_request = [&](const HttpRequest&) -> std::optional<HttpResponse> {
    if (++request_count == 1) {
      return first_response;
    }
    if (request_count == 2) {  // The first finds the leader, and the second reads the time.
      std::this_thread::sleep_for(2s);  // The cluster's clock does not advance meanwhile.
    }
    return std::nullopt;
  };
  EXPECT_THAT(run_zomara("abort"), HasSubstr("Accepted"));
}

TEST_F(OperatorCommands, RejectedTokenHidesNoOutcomeOfACommand) {
  std::deque<int> statuses;  // Of the next attempts of a command.
  intercept_request = [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.method != "POST" || statuses.empty()) {
      return std::nullopt;
    }
    HttpResponse response{statuses.front(), "{}"};
    statuses.pop_front();
    return response;
  };
  statuses = {504, 401};
  EXPECT_THAT(run_zomara("abort"), HasSubstr("Accepted"));
  statuses = {401};
  EXPECT_THAT(run_zomara("abort"), HasSubstr("Accepted"));
  statuses = {504, 403, 403};
  EXPECT_THAT(run_zomara("abort", 2), HasSubstr("--request-id"));
  statuses = {403, 403};
  EXPECT_THAT(run_zomara("abort", 2), Not(HasSubstr("--request-id")));
  statuses = {403};
  cluster_lock.unlock();
  servers.pop_back();  // Its port now refuses connections.
  cluster_lock.lock();
  EXPECT_THAT(run_zomara("abort", 2), Not(HasSubstr("--request-id")));
  config.token = "wrong";
  EXPECT_THAT(run_zomara("status", 2), Not(HasSubstr("no coordinator served")));
}

TEST_F(OperatorCommands, ArchiveHoldsTheTimesOfOnsetAndCommand) {
  cluster.simulate_incident();
  run_zomara("archive archive.json");
  EXPECT_THAT(read_file(directory / "archive.json"),
              AllOf(testing::ContainsRegex(R"("onset_s": ?[0-9])"),
                    testing::ContainsRegex(R"("command_s": ?[0-9])")));
}

TEST_F(OperatorCommands, ExportMayTakeLongerThanOneAttemptWhileDataArrives) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof address;
  ASSERT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &address_size);
  const std::string body(35, 'x');
  const std::jthread slow_server([&] {
    for (int descriptor = 0; (descriptor = accept(listener.get(), nullptr, nullptr)) >= 0;) {
      const FileDescriptor connection(descriptor);
      std::array<char, 4096> request{};
      recv(descriptor, request.data(), request.size(), 0);
      const std::string header =
          fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.size());
      send(descriptor, header.data(), header.size(), MSG_NOSIGNAL);
      for (const char byte : body) {
        std::this_thread::sleep_for(100ms);
        send(descriptor, &byte, 1, MSG_NOSIGNAL);
      }
    }
  });
  // The cluster answers other requests, and refuses the export so that the client fails over.
  config.coordinators.push_back({"127.0.0.1", ntohs(address.sin_port)});
  intercept_request = [](const HttpRequest& request) {
    return request.target.starts_with("/api/v1/log.csv") ? std::optional(HttpResponse{503})
                                                         : std::nullopt;
  };
  EXPECT_THAT(run_zomara("log --csv"), HasSubstr(body));
  shutdown(listener.get(), SHUT_RDWR);
}

TEST_F(OperatorCommands, NumberIsNeitherEmptyNorOctal) {
  for (const std::string option :
       {"--price", "--inhibit", "--rotation-period", "--reserve-credit"}) {
    EXPECT_THAT(run_zomara("settings --feeders F003 " + option + " ''", 2), HasSubstr(option));
  }
  EXPECT_EQ(cluster.read_json("/audit")["total_count"], 0);
  run_zomara("tag F010");
  run_zomara("tag F010 --remove --id 0" + cluster.read_json("/tags")["items"][0]["id"].dump());
}

TEST_F(OperatorCommands, FeederNameMayContainAComma) {
  Json feeders;
  intercept_request = [&](const HttpRequest& request) -> std::optional<HttpResponse> {
    if (request.method == "POST") {
      feeders = Json::parse(request.body).at("feeders");
    } else if (request.target.ends_with("/grid")) {
      return HttpResponse{.body = R"({"feeders": [{"name": "Mill, North"}]})"};
    }
    return std::nullopt;
  };
  run_zomara("tag 'mill, north' F001,F002", 2);
  EXPECT_EQ(feeders, Json::array({"mill, north", "F001", "F002"}));
}

TEST_F(OperatorCommands, C1ControlCharacterIsNeitherStoredNorPrinted) {
  EXPECT_THAT(run_zomara("tag F002 --note 'a\xC2\x9B'", 2), HasSubstr("control characters"));
  run_zomara("tag F002 --note 'Û£'");
  Json tags = cluster.read_json("/tags");
  tags["items"][0]["note"] = "Û£\xC2\x9B";
  intercept_request = [&](const HttpRequest& request) {
    return request.target.ends_with("/tags") ? std::optional(HttpResponse{.body = tags.dump()})
                                             : std::nullopt;
  };
  EXPECT_THAT(run_zomara("tag"), HasSubstr("Û£?"));
}

}  // namespace
}  // namespace zomara
