#include <gmock/gmock.h>

#include "coordinator/api/target.hpp"
#include "mock_provider.hpp"

namespace zomara::oidc {
namespace {

using testing::HasSubstr;

auto throws_with(const std::string& text) {
  return testing::ThrowsMessage<ApiError>(HasSubstr(text));
}

struct Oidc : testing::Test {
  Authenticator make_authenticator(const NodeConfig& config) {
    return {config, provider.get_transport(), [this] { return now_s; }};
  }

  /// Returns the body of the second step.
  Json start_sign_in() {
    Json body = {{"redirect_uri", "https://10.0.0.1:7002/"}};
    const Json start = first.start_sign_in(body);
    query = parse_target(get_text(start, "authorization_url")).query;
    provider.claims["nonce"] = query.at("nonce");
    body["code_verifier"] = start.at("code_verifier");
    body["response"] = {{"code", "a&b"}, {"state", query.at("state")}};
    return body;
  }

  std::string sign_in() { return first.finish_sign_in(start_sign_in())["sessions"][0]["token"]; }

  MockProvider provider;
  double now_s = 1'000'000;
  Parameters query;
  NodeConfig first_config = make_coordinator(0);
  NodeConfig second_config = make_coordinator(1);
  Authenticator first = make_authenticator(first_config);
  Authenticator second = make_authenticator(second_config);
};

TEST_F(Oidc, AnotherCoordinatorFinishesASignInWithPkce) {
  const Json body = start_sign_in();
  const Json result = second.finish_sign_in(body);
  const Parameters form = parse_target('?' + provider.token_request.body).query;
  EXPECT_EQ(form.at("code"), "a&b");
  EXPECT_EQ(query.at("tenant"), "1");
  EXPECT_EQ(query.at("code_challenge"), hash_to_base64url(form.at("code_verifier")));
  // RFC 7636, appendix B.
  EXPECT_EQ(hash_to_base64url("dBjftJeZ4CVP-mB92K27uhbUJU1p1r_wW1gFWFOEjXk"),
            "E9Melhoa2OwvFrEMTJguCHaoeK1t8URWbuGJSstw-cM");
  ASSERT_EQ(result["sessions"].size(), 2);
  const Account account = first.authenticate_token(result["sessions"][1]["token"]);
  EXPECT_EQ(std::tie(account.name, account.role, account.subject),
            std::tuple("Ana", Access::viewer, "u-1"));
}

TEST_F(Oidc, SessionNeedsNoProviderUntilItExpires) {
  const std::string token = sign_in();
  provider.is_down = true;
  now_s += 43'190;
  EXPECT_EQ(second.authenticate_token(token).role, Access::operator_role);
  now_s += 10;
  EXPECT_THAT([&] { second.authenticate_token(token); }, throws_with("session has expired"));
}

TEST_F(Oidc, SessionEndsWithItsGrantOrItsCoordinatorsKey) {
  const std::string token = sign_in();
  const auto verify_token = [&] { make_authenticator(second_config).authenticate_token(token); };
  Peer& signer = second_config.peers[0];
  signer.alternate_public_key = std::exchange(signer.public_key, {});
  EXPECT_NO_THROW(verify_token());
  second_config.oidc->grants[0].role = Access::engineer;
  EXPECT_THAT(verify_token, throws_with("no longer granted"));
  signer.alternate_public_key.reset();
  EXPECT_THAT(verify_token, throws_with("No coordinator's current key"));
}

TEST_F(Oidc, OnlyACoordinatorSignsASession) {
  first_config.keys = make_coordinator(2).keys;
  for (const std::string& token : {sign_in(), std::string("zomara.."), std::string("zomara.")}) {
    EXPECT_THAT([&] { second.authenticate_token(token); }, throws_with("No coordinator's"));
  }
}

TEST_F(Oidc, WrongClaimOfAnIdTokenIsRefused) {
  const Json body = start_sign_in();
  const Json valid_claims = provider.claims;
  for (const auto& [patch, message] : std::vector<std::pair<Json, std::string>>{
           {{{"iss", "https://other.example"}}, "issuer is \"https://other.example\""},
           {{{"aud", "api"}}, "audience is \"api\", expected \"zomara\""},
           {{{"azp", "other"}}, "authorized party"},
           {{{"exp", now_s - 30}}, "expired 30 s ago"},
           {{{"exp", nullptr}}, "expiry is null"},
           {{{"nbf", now_s + 31}}, "not valid before"},
           {{{"nonce", "other"}}, "nonce"},
           {{{"nonce", nullptr}}, "nonce"},
           {{{"sub", ""}}, "sub must be"},
           {{{"preferred_username", "A\x1b"}}, "no control character"},
           {{{"preferred_username", std::string(129, 'a')}}, "1 to 128 bytes"},
           {{{"groups", {"Shift", 1}}}, "Ana has no role"}}) {
    provider.claims = valid_claims;
    provider.claims.merge_patch(patch);
    EXPECT_THAT([&] { first.finish_sign_in(body); }, throws_with(message));
  }
}

TEST_F(Oidc, WrongResponseIsRefusedBeforeItsCodeIsSent) {
  for (const auto& [patch, message] :
       std::vector<std::pair<Json, std::string>>{{{{"state", "other"}}, "state"},
                                                 {{{"state", nullptr}}, "state"},
                                                 {{{"iss", "https://other.example"}}, "issuer"},
                                                 {{{"error", "access_denied"}}, "access_denied"}}) {
    Json body = start_sign_in();
    body["response"].merge_patch(patch);
    EXPECT_THAT([&] { first.finish_sign_in(body); }, throws_with(message));
  }
  EXPECT_EQ(provider.token_request.url, "");
}

TEST_F(Oidc, UserInfoOfTheSameSubjectSuppliesNestedClaims) {
  first_config.oidc->role_claim = "realm_access.roles";
  provider.user_info = {{"sub", "u-1"}, {"realm_access", {{"roles", {"staff"}}}}};
  EXPECT_EQ(first.authenticate_token(sign_in()).role, Access::viewer);
  provider.user_info["sub"] = "u-2";
  EXPECT_THAT([&] { sign_in(); }, throws_with("another sub"));
}

TEST_F(Oidc, SignInFollowsARotationAndTheWithdrawnKeyIsRefused) {
  const Json body = start_sign_in();
  const std::string old_token = sign_token(provider.key, provider.claims);
  EXPECT_EQ(first.authenticate_token(old_token).role, Access::operator_role);
  provider.key = generate_key();
  EXPECT_EQ(first.finish_sign_in(body)["account"], "Ana");
  now_s += 2;
  EXPECT_THROW(first.authenticate_token(old_token), UnknownKeyError);
}

TEST_F(Oidc, BearerTokenNeedsAnAsymmetricSignatureAndTheApiAudience) {
  first.refresh_keys();
  const auto expect_refusal = [&](const std::string& token, const std::string& message) {
    EXPECT_THAT([&] { first.authenticate_token(token); }, throws_with(message));
  };
  const std::string payload = '.' + encode_base64url(provider.claims.dump()) + '.';
  const Jwk secret(cjose_jwk_create_oct_random(256, nullptr), cjose_jwk_release);
  expect_refusal(sign_token(secret, provider.claims, "HS256"), "algorithm is \"HS256\"");
  expect_refusal(encode_base64url(R"({"alg":"none"})") + payload, "algorithm is \"none\"");
  expect_refusal(encode_base64url(R"({"alg":"ES256","crit":["x"]})") + payload, "extensions");
  expect_refusal(encode_base64url(R"({"alg":"ES256"})") + payload, "No key of the provider");
  expect_refusal(encode_base64url(R"({"alg":"ES512"})") + payload + "AAAA", "No key");
  expect_refusal(sign_token(generate_key(), provider.claims), "No key of the provider");
  expect_refusal(encode_base64url(std::string(5'000, '[')) + payload, "not a signed JWT");
  provider.claims["aud"] = "zomara";
  expect_refusal(sign_token(provider.key, provider.claims), "expected \"api\"");
}

TEST_F(Oidc, BearerTokenWithNoNameNeitherApprovesNorProposesToALocalAccount) {
  provider.claims.erase("preferred_username");
  const auto authenticate_role = [&](Access role, const std::vector<Access>& local_roles) {
    first_config.oidc->grants[0].role = role;
    first_config.accounts.clear();
    for (const Access local_role : local_roles) {
      first_config.accounts.push_back({.name = "Ana", .role = local_role});
    }
    Authenticator authenticator = make_authenticator(first_config);
    authenticator.refresh_keys();
    return authenticator.authenticate_token(sign_token(provider.key, provider.claims)).name;
  };
  const auto refusal = throws_with("no claim preferred_username");
  EXPECT_THAT([&] { authenticate_role(Access::approver, {Access::engineer}); }, refusal);
  EXPECT_THAT([&] { authenticate_role(Access::engineer, {Access::approver}); }, refusal);
  EXPECT_THAT([&] { authenticate_role(Access::operator_role, {Access::approver}); }, refusal);
  EXPECT_EQ(authenticate_role(Access::operator_role, {Access::approver, Access::engineer}), "u-1");
  EXPECT_EQ(authenticate_role(Access::engineer, {Access::operator_role}), "u-1");
  provider.claims["preferred_username"] = "Eva";
  EXPECT_EQ(authenticate_role(Access::approver, {Access::engineer}), "Eva");
}

TEST_F(Oidc, ErrorObjectDoesNotReplaceTheKeys) {
  first.refresh_keys();
  provider.key_set = Json{{"error", "maintenance"}};
  EXPECT_THAT([&] { first.refresh_keys(); }, throws_with("expected an array"));
  EXPECT_EQ(first.authenticate_token(sign_token(provider.key, provider.claims)).name, "Ana");
}

using KnownIssueSignIn = Oidc;

/// The session should stay ended.
TEST_F(KnownIssueSignIn, SessionIsValidAgainWhenItsGrantReturns) {
  const std::string token = sign_in();
  const auto verify_token = [&] {
    return make_authenticator(second_config).authenticate_token(token);
  };
  std::vector<RoleGrant>& grants = second_config.oidc->grants;
  const RoleGrant grant = grants.front();
  grants.erase(grants.begin());
  EXPECT_THAT(verify_token, throws_with("no longer granted"));
  grants.push_back(grant);
  EXPECT_EQ(verify_token().role, Access::operator_role);
}

TEST_F(Oidc, DiscoveryNeedsTheIssuerAndTls) {
  provider.discovery["token_endpoint"] = "http://idp.example/token";
  EXPECT_THAT([&] { first.refresh_keys(); }, throws_with("token_endpoint is \"http://"));
  provider.discovery["issuer"] = "https://idp.example/";
  EXPECT_THAT([&] { second.refresh_keys(); }, throws_with("issuer \"https://idp.example/\""));
}

TEST(OidcConfig, IsWrittenAsReadAndRefusesBadValues) {
  const auto read_config = [](const std::string& text) {
    return read_oidc_config(TomlTable::parse(text, "deployment.toml").get_table("oidc"), "");
  };
  const std::string text = format_oidc_config(make_coordinator(0).oidc.value());
  EXPECT_EQ(format_oidc_config(read_config(text)), text);
  for (const auto& [old_text, new_text, message] : std::vector<std::array<std::string, 3>>{
           {"https://", "http://", "line 3: issuer must start with https://"},
           {"openid profile", "profile", "scope must include openid"},
           {"operator", "admin", "role"},
           {"role_claim", "roles_claim", "roles_claim"}}) {
    std::string changed = text;
    changed.replace(changed.find(old_text), old_text.size(), new_text);
    EXPECT_THAT([&] { read_config(changed); },
                testing::ThrowsMessage<std::exception>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace zomara::oidc
