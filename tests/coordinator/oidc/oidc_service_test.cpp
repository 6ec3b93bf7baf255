#include "coordinator/oidc/oidc_service.hpp"

#include <latch>

#include <gmock/gmock.h>

#include "mock_provider.hpp"
#include "support/wait_until.hpp"

namespace zomara::oidc {
namespace {

struct OidcServiceTest : testing::Test {
  /// The API behind the service responds with status 204.
  std::future<int> send_request(const HttpRequest& request) {
    const auto status = std::make_shared<std::promise<int>>();
    service.handle_request(
        request, [status](const HttpResponse& response) { status->set_value(response.status); });
    return status->get_future();
  }

  Jwk rotate_key() {
    const std::scoped_lock lock(provider_mutex);
    return provider.key = generate_key();
  }

  MockProvider provider;
  std::mutex provider_mutex;
  std::latch provider_delay{1};
  NodeConfig config = make_coordinator(0);
  OidcService service{
      config,
      {},
      [](const HttpRequest&, const HttpResponder& respond) { respond({.status = 204}); },
      [this](const UrlRequest& request) {
        provider_delay.wait();
        const std::scoped_lock lock(provider_mutex);
        return provider.handle_request(request);
      }};
};

TEST_F(OidcServiceTest, SlowProviderDelaysOnlyRequestsThatNeedIt) {
  const HttpRequest request{.token = sign_token(provider.key, provider.claims)};
  std::vector<std::future<int>> statuses;
  statuses.reserve(OidcService::max_call_count);
  for (std::size_t index = 0; index < OidcService::max_call_count; ++index) {
    statuses.push_back(send_request(request));
  }
  EXPECT_EQ(send_request(request).get(), 429);
  EXPECT_EQ(send_request({.token = "local"}).get(), 204);
  EXPECT_EQ(send_request({.target = "/api/v1/sign-in"}).get(), 200);
  EXPECT_EQ(service.find_account(request.token).role, Access::anonymous);
  provider_delay.count_down();
  for (std::future<int>& status : statuses) {
    EXPECT_EQ(status.get(), 204);
  }
  EXPECT_LT(provider.key_request_count, OidcService::max_call_count / 2);
  EXPECT_EQ(service.find_account(request.token).name, "Ana");
}

TEST_F(OidcServiceTest, KnownKeysOutliveAnOutageOfTheProvider) {
  provider_delay.count_down();
  EXPECT_EQ(send_request({.token = sign_token(generate_key(), provider.claims)}).get(), 401);
  provider.is_down = true;
  EXPECT_EQ(send_request({.token = sign_token(generate_key(), provider.claims)}).get(), 503);
  EXPECT_EQ(send_request({.token = sign_token(provider.key, provider.claims)}).get(), 204);
  EXPECT_EQ(send_request({"POST", "/api/v1/sessions", "", "[]"}).get(), 400);
}

TEST_F(OidcServiceTest, AccountLookupFetchesANewKey) {
  provider_delay.count_down();
  const std::string old_token = sign_token(provider.key, provider.claims);
  ASSERT_TRUE(wait_until([&] { return service.find_account(old_token).name == "Ana"; }));
  const std::string new_token = sign_token(rotate_key(), provider.claims);
  EXPECT_TRUE(wait_until([&] { return service.find_account(new_token).name == "Ana"; }));
}

using KnownIssueLargeRequest = OidcServiceTest;

/// `RequestQueue::check_header` refuses a body of over 16 KiB if the account is anonymous. The
/// first request should wait for the key, as a small one does.
TEST_F(KnownIssueLargeRequest, FirstLookupOfANewKeyIsAnonymous) {
  const std::string token = sign_token(provider.key, provider.claims);
  EXPECT_EQ(service.find_account(token).role, Access::anonymous);
  provider_delay.count_down();
  EXPECT_EQ(send_request({.token = token}).get(), 204);
}

}  // namespace
}  // namespace zomara::oidc
