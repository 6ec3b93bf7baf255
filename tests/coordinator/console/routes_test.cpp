#include "coordinator/console/routes.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"
#include "coordinator/api/service.hpp"

namespace zomara {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::Pair;
using testing::StartsWith;

HttpResponse get_without_token(const std::string& target) {
  const Grid grid = load_grid();
  Coordinator coordinator({.grid = &grid});
  CoordinatorOutput coordinator_output;
  ApiOutput output;
  ApiService(coordinator, {.extra_routes = make_console_routes({"https://a:1", "https://b:2"})})
      .handle_request({}, 1, {"GET", target}, coordinator_output, output);
  return output.at(0).response;
}

TEST(ConsoleRoutes, ServesThePageAndItsFilesWithoutAToken) {
  const HttpResponse page = get_without_token("/");
  EXPECT_THAT(page.content_type, StartsWith("text/html"));
  EXPECT_THAT(page.body, AllOf(HasSubstr("\"/console.js\""), HasSubstr("\"/console.css\"")));
  EXPECT_THAT(get_without_token("/console.js").content_type, StartsWith("text/javascript"));
  EXPECT_THAT(get_without_token("/console.css").content_type, StartsWith("text/css"));
  EXPECT_EQ(get_without_token("/other.js").status, 404);
  EXPECT_EQ(get_without_token("/api/v1/grid").status, 401);
}

TEST(ConsoleRoutes, AllowsConnectionsOnlyToCoordinators) {
  EXPECT_THAT(get_without_token("/").headers,
              Contains(Pair("Content-Security-Policy",
                            AllOf(StartsWith("default-src 'none';"), Not(HasSubstr("unsafe")),
                                  HasSubstr("connect-src 'self' https://a:1 https://b:2;")))));
}

}  // namespace
}  // namespace zomara
