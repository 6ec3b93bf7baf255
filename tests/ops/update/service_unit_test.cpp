#include <gmock/gmock.h>

#include "common/input/files.hpp"

namespace zomara {
namespace {

// Tests have no systemd, so this reads the units. systemd runs no command of a unit that it stops
// while the unit awaits a restart, so another unit must signal the nodes.
TEST(ServiceUnit, StopReachesNodesWhoseSupervisorHasJustDied) {
  EXPECT_THAT(read_file(ZOMARA_SOURCE_DIRECTORY "/packaging/zomara@.service"),
              AllOf(testing::ContainsRegex("\nWants=[^\n]* zomara-cleanup@%i.service\n"),
                    testing::ContainsRegex("\nAfter=[^\n]* zomara-cleanup@%i.service\n")));
  EXPECT_THAT(read_file(ZOMARA_SOURCE_DIRECTORY "/packaging/zomara-cleanup@.service"),
              AllOf(testing::HasSubstr("\nStopWhenUnneeded=yes\n"),
                    testing::HasSubstr("\nRemainAfterExit=yes\n"),
                    testing::HasSubstr("\nExecStop=-systemctl kill zomara@%i.service\n")));
}

}  // namespace
}  // namespace zomara
