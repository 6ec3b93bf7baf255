#include <gmock/gmock.h>

#include "common/config/client_config.hpp"
#include "common/config/node_config.hpp"
#include "common/config/node_status.hpp"
#include "ops/deployment/deployment_fixture.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

class Iec104DeploymentTest : public RevisionFixture {
 protected:
  void set_table(const std::string& settings, const std::string& master_keys) const {
    write_file(directory / "island.toml",
               fmt::format("{}[iec104]\n{}\n[[iec104.master]]\nname = \"ems\"\n{}\n", original_text,
                           settings, master_keys));
  }

  NodeConfig load_node(const std::string& host, NodeId node) const {
    return load_node_config(
        load_host_config(directory / std::to_string(revision) / host).get_node_file(node));
  }

  const std::string original_text = read_file(directory / "island.toml");
  const std::string address = "addresses = [\"192.0.2.50\"]\n";
};

TEST_F(Iec104DeploymentTest, IsOffByDefaultAndRestartsOnlyCoordinators) {
  const NodeId coordinator{Role::coordinator, 0};
  const NodeId concentrator{Role::concentrator, 0};
  EXPECT_FALSE(load_node("spare", coordinator).iec104);
  const std::string coordinator_hash = hash_startup_settings(load_node("spare", coordinator));
  const std::string concentrator_hash = hash_startup_settings(load_node("field", concentrator));
  set_table("tls = false", address);
  write_revision();
  EXPECT_NE(hash_startup_settings(load_node("spare", coordinator)), coordinator_hash);
  EXPECT_EQ(hash_startup_settings(load_node("field", concentrator)), concentrator_hash);
  const Iec104Config config = load_node("spare", coordinator).iec104.value();
  EXPECT_EQ(config.port, 2404);
  EXPECT_EQ(config.masters.at(0).command_token, "");
  EXPECT_EQ(config.masters.at(0).telemetry_token, "");
}

TEST_F(Iec104DeploymentTest, CoordinatorsGetTheCertificateTokenAndTheirOwnPort) {
  const std::string certificate = read_file(directory / "1/client/authority.pem");
  write_file(directory / "ems.pem",
             read_file(directory / "1/spare/nodes/coordinator-0.key") + certificate);
  set_table("k = 3\nt3_s = 60", address + "certificate = \"ems.pem\"\ncommand_account = \"Ana\"");
  write_revision();
  EXPECT_EQ(load_node("centre", {Role::coordinator, 1}).iec104.value().port, 19998);
  const Iec104Config config = load_node("centre", {Role::coordinator, 2}).iec104.value();
  EXPECT_EQ(config.port, 19999);
  EXPECT_TRUE(config.uses_tls);
  EXPECT_EQ(config.link.w, 2);
  EXPECT_EQ(config.link.t3, 60s);
  EXPECT_EQ(config.masters.at(0).certificate_pem, certificate);
  EXPECT_EQ(config.masters.at(0).command_token,
            load_client_config(directory / "2/client/ana.toml").token);
}

TEST_F(Iec104DeploymentTest, BadSettingsNameTheirCause) {
  const std::string plain = "tls = false\n";
  for (const auto& [settings, master_keys, cause] : std::vector<std::array<std::string, 3>>{
           {"", address, "certificate must name the PEM file"},
           {"", address + "certificate = \"island.toml\"", "has no PEM certificate"},
           {plain, address + "certificate = \"ems.pem\"", "needs tls = true"},
           {plain, "", "addresses must list 1 to 8"},
           {plain, "addresses = [\"192.0.2.0/24\"]", "got \"192.0.2.0/24\""},
           {plain, "addresses = [\"0.0.0.0\"]", "got \"0.0.0.0\""},
           {plain, address + "[[iec104.master]]\nname = \"b\"\n" + address, "already belongs"},
           {plain, address + "command_account = \"ben\"", "role = \"operator\", got \"ben\""},
           {plain, address + "telemetry_account = \"ana\"", "role = \"scada\", got \"ana\""},
           {plain, address + "account = \"ana\"", "account"},
           {plain + "port = 7402", address, "among a host's ports"},
           {plain + "port = 65535", address, "exceeds 65535"},
           {plain + "t1_s = 10", address, "t2_s must be below t1_s = 10, got 10"},
           {plain + "w = 13", address, "13"},
           {plain + "common_address = 65535", address, "65535"}}) {
    set_table(settings, master_keys);
    EXPECT_INPUT_ERROR(load_deployment(directory / "island.toml"), cause);
  }
}

}  // namespace
}  // namespace zomara
