#include "common/config/node_config.hpp"
#include "common/input/files.hpp"
#include "devices/goose/configuration.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/deployment/revision.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct DeviceDeploymentTest : testing::Test {
  DeviceDeploymentTest() {
    std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/examples/small-island", directory / "island");
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory / "island/deployment.toml";
};

TEST_F(DeviceDeploymentTest, EveryHostGetsThePointMapAndRelaysStartInShadow) {
  const Deployment deployment = load_deployment(path);
  EXPECT_EQ(deployment.count_nodes(Role::devices), 3 + 2 * 4);  // Relay hosts have a standby.
  EXPECT_DOUBLE_EQ(deployment.options.frame_latency_s, 2.0 / 60);
  write_deployment(deployment, directory / "fleet");
  EXPECT_TRUE(
      load_node_config(directory / "fleet/harbour/nodes/relay-0.toml").options.start_in_shadow);
  EXPECT_EQ(deployment.count_nodes(Role::meter), 4);
  EXPECT_EQ(read_file(directory / "fleet/bay/grid/unit_points.csv"),
            read_file(directory / "island/unit_points.csv"));
  EXPECT_EQ(read_file(directory / "fleet/bay/grid/points.csv"),
            read_file(directory / "island/points.csv"));
}

TEST_F(DeviceDeploymentTest, OnlyAMappedUnitHasAMeter) {
  write_file(
      directory / "island/unit_points.csv",
      "unit,stream,mw_channel,mvar_channel,status_channel\nEngines,tcp://192.0.2.9:4712/1,P,Q,S\n");
  const Deployment deployment = load_deployment(path);
  EXPECT_EQ(deployment.count_nodes(Role::meter), 1);
  EXPECT_TRUE(deployment.options.unit_meters);
  EXPECT_THAT(deployment.find_host("bay")->nodes, testing::Contains(NodeId{Role::meter, 3}));
  std::string text = read_file(path);
  write_file(path, std::string(text).insert(text.find("nominal_hz"), "unit_meters = false\n"));
  EXPECT_EQ(load_deployment(path).count_nodes(Role::meter), 0);
  write_file(path, text.insert(text.find("\nunit_points") + 1, "#"));
  EXPECT_EQ(load_deployment(path).count_nodes(Role::meter), 0);
  EXPECT_FALSE(load_deployment(path).options.unit_meters);
}

/// The GOOSE example of docs/commissioning.md.
TEST_F(DeviceDeploymentTest, OnlyAHostWithGoosePointsGetsTheirResolvedForm) {
  const auto replace_text = [&](const char* name, const std::string& original,
                                const std::string& replacement) {
    std::string text = read_file(directory / "island" / name);
    write_file(directory / "island" / name,
               text.replace(text.find(original), original.size(), replacement));
  };
  replace_text("points.csv",
               "modbus://198.51.100.12:502/1,discrete:0,discrete:1,0,1,discrete:100,discrete:101",
               "goose,BAY1CTRL/XCBR1.Pos,,SHEDUFLS/PTRC1.Tr,SHEDUFLS/GGIO1.Ind1,not "
               "BAY1CTRL/XCBR1.Loc,BAY1CTRL/XCBR1.BlkCls");
  EXPECT_INPUT_ERROR(load_deployment(path), "host harbour has GOOSE points, so it needs scd");
  replace_text("deployment.toml", "substations", "scd = 'harbour.scd'\nsubstations");
  EXPECT_INPUT_ERROR(load_deployment(path), "scd and goose_interfaces need each other");
  replace_text("deployment.toml", "scd =", "goose_interfaces = ['eth1', 'eth1']\nscd =");
  EXPECT_INPUT_ERROR(load_deployment(path), "goose_interfaces must be one interface name, or two");
  replace_text("deployment.toml", "'eth1']", "'eth2']");
  replace_text("deployment.toml", "unit_points", "line_points = 'line_points.csv'\nunit_points");
  write_file(directory / "island/unit_points.csv",
             "unit,stream,voltage_channel,current_channel,status_point\n"
             "Turbine,tcp://198.51.100.11:4712/1,V1,I1 TURBINE,BAY1CTRL/GenXCBR1.Pos\n");
  write_file(directory / "island/line_points.csv",
             "line,host,status_point\nNorth,port,BAY1CTRL/LineXCBR1.Pos\n");
  EXPECT_INPUT_ERROR(load_deployment(path), "line_points.csv line 2: unknown host \"port\"");
  replace_text("line_points.csv", "port", "Harbour");
  write_deployment(load_deployment(path), directory / "fleet");
  const GooseConfiguration result = parse_goose_configuration(
      read_file(directory / "fleet/harbour/grid/goose.json"), "goose.json");
  EXPECT_THAT(result.interfaces, testing::ElementsAre("eth1", "eth2"));
  EXPECT_EQ(std::tuple(result.breakers.size(), result.units.size(), result.lines.size()),
            std::tuple(1, 1, 1));
  EXPECT_FALSE(exists(directory / "fleet/mill/grid/goose.json"));
}

TEST_F(DeviceDeploymentTest, RefusesTheSimulatedPlantAndFaultInjection) {
  std::string text = read_file(path);
  write_file(path, "fault_injection = true\n" + text);
  EXPECT_INPUT_ERROR(load_deployment(path), "line 1: fault_injection is for the simulated plant");
  write_file(path, text.insert(text.find("\"store\""), "\"plant\", "));
  EXPECT_INPUT_ERROR(load_deployment(path), "and never with it, got 1");
}

TEST_F(DeviceDeploymentTest, DoesNotContinueASimulatedDeployment) {
  Deployment simulated = load_deployment(path);
  simulated.hosts[0].nodes.push_back({Role::plant, 0});
  EXPECT_INPUT_ERROR(load_renewed_deployment(path, simulated), "write a new deployment");
  EXPECT_INPUT_ERROR(check_online_change(simulated, load_deployment(path)),
                     "write a new deployment");
}

}  // namespace
}  // namespace zomara
