#include <gmock/gmock.h>

#include "common/config/client_config.hpp"
#include "ops/cli/run_program.hpp"

namespace zomara {
namespace {

/// The refusal precedes any connection.
TEST(Credentials, TokenVariableDoesNotReplaceALocalAccount) {
  const TemporaryDirectory directory;
  ClientConfig config{.token = "local-token"};
  config.coordinators.push_back({"127.0.0.1", 1});
  save_client_config(config, directory / "ana.toml");
  EXPECT_THAT(run_program(directory, "status --config ana.toml", 2, "ZOMARA_TOKEN=session"),
              testing::HasSubstr("unset ZOMARA_TOKEN"));
}

}  // namespace
}  // namespace zomara
