#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/input/files.hpp"

namespace zomara {
namespace {

// Tests have no systemd, so this reads the unit. With KillMode=process and no stop command, nothing
// signals the nodes while the supervisor is dead.
TEST(KnownIssueServiceUnit, StopReachesNodesWhoseSupervisorHasJustDied) {
  const std::string unit = read_file(ZOMARA_SOURCE_DIRECTORY "/packaging/zomara@.service");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(unit, AnyOf(Not(testing::HasSubstr("\nKillMode=process")),
                                                  testing::HasSubstr("\nExecStop"))),
                          "");
}

}  // namespace
}  // namespace zomara
