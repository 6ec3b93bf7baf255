#include <fcntl.h>

#include <fstream>
#include <list>
#include <set>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "common/config/host_config.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/process/child_process.hpp"
#include "ops/deployment/local_host.hpp"
#include "support/temporary_directory.hpp"
#include "support/wait_until.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr const char* main_scenario = ZOMARA_SOURCE_DIRECTORY "/scenarios/largest-unit-trip.toml";

/// Runs the installed programs as a user would, with all their files in one temporary directory.
class ClusterRealTime : public testing::Test {
 protected:
  struct Command {
    fs::path output_path;
    std::optional<ChildProcess> process;

    int wait_for_status() const {
      process->wait_for_exit(std::chrono::steady_clock::now() + 180s);
      return process->poll_exit_status().value_or(-1);
    }
    std::string read_output() const { return read_file(output_path); }
  };

  void TearDown() override {
    for (const Command& command : commands_) {
      command.process->request_stop();
      command.wait_for_status();
    }
    kill_processes();
  }

  const Command& start_command(std::vector<std::string> arguments) {
    const std::string root = directory.get_path();
    arguments.insert(arguments.begin(),
                     {"/usr/bin/env", "TMPDIR=" + root, "XDG_STATE_HOME=" + root,
                      "ZOMARA_CONFIG=", ZOMARA_BINARY_DIRECTORY + std::string("/zomara")});
    Command& command = commands_.emplace_back();
    command.output_path = directory / fmt::format("output-{}", commands_.size());
    const FileDescriptor output(
        ::open(command.output_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600));
    command.process.emplace(arguments, SpawnOptions{.output_descriptor = output.get()});
    return command;
  }

  /// Returns the output of a command that succeeds, and an empty string otherwise.
  std::string run_command(const std::vector<std::string>& arguments) {
    const Command& command = start_command(arguments);
    return command.wait_for_status() == 0 ? command.read_output() : "";
  }

  /// Returns the processes whose command line has a path that starts with `directory / prefix`.
  std::set<pid_t> list_processes(const std::string& prefix = "") const {
    std::set<pid_t> pids;
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
      std::string command_line;
      std::getline(std::ifstream(entry.path() / "cmdline"), command_line);
      if (command_line.find(directory / prefix) != std::string::npos) {
        pids.insert(std::stoi(entry.path().filename()));
      }
    }
    return pids;
  }

  std::size_t count_processes() const { return list_processes().size(); }

  void kill_processes(const std::string& prefix = "") const {
    for (const pid_t pid : list_processes(prefix)) {
      ::kill(pid, SIGKILL);
    }
  }

  TemporaryDirectory directory;

 private:
  std::list<Command> commands_;
};

TEST_F(ClusterRealTime, RunHoldsEveryPromiseAndLeavesNoProcess) {
  const Command& run = start_command({"run", main_scenario, "--output", directory / "record"});
  EXPECT_EQ(run.wait_for_status(), 0) << run.read_output();
  EXPECT_THAT(read_file(directory / "record/breakers.csv"), HasSubstr("adaptive"));
  EXPECT_EQ(count_processes(), 0);
}

// This fleet is small enough to keep real time under a sanitizer.
using SmallFleetRealTime = ClusterRealTime;

TEST_F(SmallFleetRealTime, TwoRunsOfAnotherGridShareTheMachine) {
  constexpr const char* scenario = ZOMARA_SOURCE_DIRECTORY "/examples/small-island/trip.toml";
  const Command& first = start_command({"run", scenario, "--output", directory / "first"});
  const Command& second = start_command({"run", scenario, "--output", directory / "second"});
  EXPECT_EQ(first.wait_for_status(), 0) << first.read_output();
  EXPECT_EQ(second.wait_for_status(), 0) << second.read_output();
  EXPECT_THAT(read_file(directory / "first/nodes.log"),
              testing::Not(HasSubstr("exited with status")));
}

TEST_F(SmallFleetRealTime, NodesOutliveAKilledSupervisorAndTheNextAdoptsThem) {
  write_file(directory / "hosts.toml",
             fmt::format(R"(grid = "{}/examples/small-island"
[[host]]
name = "all"
address = "{}"
roles = ["plant", "relay", "store", "store", "store", "coordinator", "coordinator", "coordinator",
         "concentrator", "concentrator", "concentrator"]
)",
                         ZOMARA_SOURCE_DIRECTORY, draw_loopback_address()));
  ASSERT_NE(run_command({"init", directory / "hosts.toml", "-o", directory / "hosts"}), "");
  HostConfig host = load_host_config(directory / "hosts/all");
  const std::string client_file = directory / "hosts/client/operator.toml";
  const auto request_shed = [&] {
    return !run_command({"shed", "1", "--config", client_file}).empty();
  };
  const Command& first = start_command({"up", "--config", host.directory});
  ASSERT_TRUE(
      wait_until([&] { return list_processes("hosts/all/nodes/relay-").size() == 48; }, 60s));
  ASSERT_THAT(run_command({"apply", "--config", host.directory}),
              HasSubstr("nodes run revision 1"));
  std::set<pid_t> expected_relays = list_processes("hosts/all/nodes/relay-");
  ASSERT_TRUE(wait_until(request_shed, 30s));

  first.process->signal_group(SIGKILL);
  first.wait_for_status();
  EXPECT_TRUE(request_shed());
  EXPECT_TRUE(wait_until(
      [&] {
        return run_command({"alarms", "--config", client_file}).find("supervisor_down") !=
               std::string::npos;
      },
      30s));
  EXPECT_EQ(list_processes("hosts/all/nodes/relay-"), expected_relays);
  const Command& apply = start_command({"apply", "--config", host.directory});
  EXPECT_EQ(apply.wait_for_status(), 2);
  EXPECT_THAT(apply.read_output(), HasSubstr("without a supervisor"));

  // Relay 45 leaves the host and relay 46 dies before the adoption, and relay 47 dies after it.
  const auto list_relay = [&](int index) {
    return list_processes(fmt::format("hosts/all/nodes/relay-{}.toml", index));
  };
  for (const int index : {45, 46, 47}) {
    std::erase_if(expected_relays,
                  [pids = list_relay(index)](pid_t pid) { return pids.contains(pid); });
  }
  std::erase(host.nodes, NodeId{Role::relay, 45});
  save_host_config(host);
  kill_processes("hosts/all/nodes/relay-46.toml");
  const Command& second = start_command({"up", "--config", host.directory});
  ASSERT_TRUE(
      wait_until([&] { return second.read_output().find("Console") != std::string::npos; }, 30s));
  const std::set<pid_t> adopted_relay = list_relay(47);
  kill_processes("hosts/all/nodes/relay-47.toml");
  EXPECT_TRUE(wait_until(
      [&] {
        const std::set<pid_t> relay = list_relay(47);
        return list_relay(46).size() == 1 && relay.size() == 1 && relay != adopted_relay;
      },
      30s));
  expected_relays.merge(list_relay(46));
  expected_relays.merge(list_relay(47));
  EXPECT_EQ(list_processes("hosts/all/nodes/relay-"), expected_relays);
  EXPECT_THAT(second.read_output(), testing::Not(HasSubstr("exited with status")));

  second.process->signal_group(SIGHUP);
  EXPECT_EQ(second.wait_for_status(), 0);
  EXPECT_EQ(count_processes(), 0);
  EXPECT_FALSE(fs::exists(host.runtime_directory));
}

TEST_F(ClusterRealTime, KilledRunLeavesNoProcessOrKey) {
  const Command& run = start_command({"run", main_scenario, "--output", directory / "record"});
  ASSERT_TRUE(wait_until([&] { return count_processes() > 470; }, 60s));
  run.process->signal_group(SIGKILL);
  EXPECT_TRUE(wait_until([&] { return count_processes() == 0; }, 60s));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory.get_path())) {
    EXPECT_FALSE(entry.path().filename().string().starts_with("zomara-run-"));
  }
}

TEST_F(ClusterRealTime, UnknownKeyExitsWithStatusTwo) {
  write_file(directory / "bad.toml", "duration_s = 12\nsede = 1\n");
  const Command& run = start_command({"run", directory / "bad.toml", "-o", directory / "record"});
  EXPECT_EQ(run.wait_for_status(), 2);
  EXPECT_THAT(run.read_output(), HasSubstr("bad.toml line 2: unknown key \"sede\""));
}

TEST_F(ClusterRealTime, TwoHostsHoldEveryPromise) {
  write_file(directory / "hosts.toml",
             fmt::format(R"(testbed = true
[[host]]
name = "first"
address = "{}"
roles = ["plant", "store", "store", "coordinator", "concentrator", "relay"]
[[host]]
name = "second"
address = "{}"
roles = ["store", "coordinator", "coordinator", "concentrator", "concentrator", "relay"]
)",
                         draw_loopback_address(), draw_loopback_address()));
  ASSERT_NE(run_command({"init", directory / "hosts.toml", "-o", directory / "hosts"}), "");
  start_command({"up", "--config", directory / "hosts/first"});
  start_command({"up", "--config", directory / "hosts/second"});
  const Command& run = start_command(
      {"run", main_scenario, "-o", directory / "record", "--testbed", directory / "hosts/first"});
  EXPECT_EQ(run.wait_for_status(), 0) << run.read_output();
}

TEST_F(ClusterRealTime, StandInKeepsItsLogWhenEveryProcessIsKilled) {
  const auto has_logged_opening = [&] {
    return run_command({"log"}).find("operator") != std::string::npos;
  };
  const Command& first_start = start_command({"up"});
  ASSERT_TRUE(wait_until([&] { return !run_command({"shed", "5"}).empty(); }, 60s));
  ASSERT_TRUE(wait_until(has_logged_opening, 60s));
  EXPECT_EQ(start_command({"up"}).wait_for_status(), 2);
  first_start.process->signal_group(SIGKILL);
  kill_processes();
  ASSERT_TRUE(wait_until([&] { return count_processes() == 0; }, 60s));
  start_command({"up"});
  EXPECT_TRUE(wait_until(has_logged_opening, 60s));
  EXPECT_THAT(run_command({"fail", "feeder:F001"}), HasSubstr("F001"));
  EXPECT_THAT(run_command({"trip", "G14"}), HasSubstr("G14"));
}

TEST_F(ClusterRealTime, RunWaitsForStalledSimulatorAndReportsItsFailure) {
  const fs::path program = directory / "simulator";
  write_file(directory / "quiet.toml",
             "duration_s = 2\ngrid = '" ZOMARA_SOURCE_DIRECTORY
             "/examples/small-island'\n"
             "[[event]]\nat_s = 1\ntype = 'load_step'\nsubstation = 'Harbour'\nmw = 0.015625\n");
  // Executes `action` when the load step first reaches the simulator.
  const auto start_run = [&](std::string_view action) -> const Command& {
    write_file(program, fmt::format(R"(#!/bin/sh
while read -r line; do
  case $has_acted$line in '{{'*-0.015625*) has_acted=1; {};; esac
  echo "$line"
done | '{}/tests/sim/simulator/single_mass.py'
)",
                                    action, ZOMARA_SOURCE_DIRECTORY));
    permissions(program, fs::perms::owner_all);
    return start_command({"run", directory / "quiet.toml", "--output", directory / "record",
                          "--simulator", program});
  };
  const Command& stalled = start_run("sleep 2.5");
  EXPECT_EQ(stalled.wait_for_status(), 0) << stalled.read_output();
  EXPECT_THAT(stalled.read_output(), HasSubstr("the sample clock paused"));
  const Command& failed = start_run("exit");
  EXPECT_EQ(failed.wait_for_status(), 2);
  EXPECT_THAT(failed.read_output(), HasSubstr("simulator: it exited with status 0"));
  EXPECT_EQ(count_processes(), 0);
}

}  // namespace
}  // namespace zomara
