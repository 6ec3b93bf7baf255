#include <set>

#include <gmock/gmock.h>
#include <valijson/adapters/nlohmann_json_adapter.hpp>
#include <valijson/schema.hpp>
#include <valijson/schema_parser.hpp>
#include <valijson/validator.hpp>

#include "api_cluster.hpp"

namespace zomara {
namespace {

Grid load_armed_grid() {
  Grid grid = load_grid();
  grid.units.front().control = UnitControl::runback;
  return grid;
}

struct OpenApi : testing::Test, ApiCluster {
  OpenApi() : ApiCluster(load_armed_grid()) {}

  const Json& resolve_reference(const Json& node) const {
    return node.contains("$ref") ? document.at(Json::json_pointer(node.value("$ref", "").substr(1)))
                                 : node;
  }

  void validate_content(const Json& description, const Json& value) const {
    const Json root = {{"allOf", Json::array({description.at("application/json").at("schema")})},
                       {"components", document.at("components")}};
    valijson::Schema schema;
    valijson::SchemaParser().populateSchema(valijson::adapters::NlohmannJsonAdapter(root), schema);
    valijson::ValidationResults results;
    valijson::Validator().validate(schema, valijson::adapters::NlohmannJsonAdapter(value),
                                   &results);
    if (valijson::ValidationResults::Error error; results.popError(error)) {
      ADD_FAILURE() << testing::PrintToString(error.context) << ": " << error.description;
    }
  }

  /// Sends an example request for `route`, and validates it and the response.
  HttpResponse exercise_route(const Route& route) {
    SCOPED_TRACE(route.method + ' ' + route.path);
    const Json& operation = document.at("paths").at(route.path).at(to_lower_case(route.method));
    HttpRequest request{route.method, targets.value(route.path, route.path),
                        route.access == Access::scada ? scada_token : operator_token};
    if (route.access == Access::approver) {
      add_account("Eva", Access::approver, request.token = "approver-token");
    }
    if (route.method == "POST") {
      request.target = request.target.substr(0, request.target.find('?'));
      Json body =
          route.parse_telemetry ? make_telemetry() : bodies.value(route.path, Json::object());
      if (route.parse_command) {
        body["request_id"] = route.path + std::to_string(to_nanoseconds(now.grid));
      }
      validate_content(operation.at("requestBody").at("content"), body);
      request.body = body.dump();
    }
    HttpResponse response = send_request(request);
    remove_added_accounts();
    const Json& responses = operation.at("responses");
    const Json content =
        resolve_reference(responses.value(std::to_string(response.status), responses.at("default")))
            .at("content");
    EXPECT_THAT(response.content_type, testing::StartsWith(content.begin().key()));
    if (response.content_type == "application/json") {
      validate_content(content, Json::parse(response.body));
    }
    return response;
  }

  Json document = read_json("/openapi.json");
  Json targets = {{"/api/v1/tables/{version}/ranking", "/api/v1/tables/1/ranking"},
                  {"/api/v1/feeders/{feeder}/history", "/api/v1/feeders/F009/history"},
                  {"/api/v1/shed/preview", "/api/v1/shed/preview?mw=20"},
                  {"/api/v1/incidents/{id}/report", "/api/v1/incidents/1/report"},
                  {"/api/v1/incidents/{id}/comtrade", "/api/v1/incidents/1/comtrade"},
                  {"/api/v1/proposals/{id}/decision", "/api/v1/proposals/1/decision"},
                  {"/api/v1/incidents/{id}", "/api/v1/incidents/1"}};
  Json bodies = Json::parse(R"({
    "/api/v1/settings": {"feeders": ["F009"], "continuity_price": 7, "is_protected": false,
                         "inhibit_duration_s": 600, "should_rotate": true,
                         "rotation_period_s": 86400, "reserve_credit": 0.5,
                         "units": ["G01"], "is_armed": false},
    "/api/v1/settings/preview": {"should_rotate": true},
    "/api/v1/restore": {"mw": 5, "feeders": ["F001"], "operator": "Ana"},
    "/api/v1/what-if": {"units": ["G02"], "lines": ["L05"], "dispatch": "peak"},
    "/api/v1/proposals/{id}/decision": {"is_approved": true, "note": "checked"},
    "/api/v1/trim": {"before_s": 0},
    "/api/v1/shed": {"mw": 5},
    "/api/v1/shed/preview": {"feeders": ["F020"], "substations": ["S09"], "mw": 3},
    "/api/v1/rotating-outage": {"mw": 5, "duration_s": 7200,
                                "slot_duration_s": 1800, "tariffs": ["interruptible"]},
    "/api/v1/rotating-outage/preview": {"mw": 5, "duration_s": 7200, "slot_duration_s": 1800,
                                        "substations": ["S09"], "should_replace": true},
    "/api/v1/rotating-outage/actions": {"action": "resume"},
    "/api/v1/shadow": {"feeders": ["F011"], "is_shadowed": true},
    "/api/v1/lines": {"lines": ["L02"], "is_out_of_service": true},
    "/api/v1/tags": {"feeders": ["F002"], "is_tagged": true, "note": "crew on the line"},
    "/api/v1/field-checks": {"substation": "S40", "open_feeders": ["F460"], "note": "crew 4"}
  })");
};

TEST_F(OpenApi, ListsExactlyTheRoutesAndTheirQueryParameters) {
  // `OidcService` answers these in front of the routes.
  std::map<std::string, std::set<std::string>> served = {
      {"get/api/v1/sign-in", {}}, {"post/api/v1/sign-in", {}}, {"post/api/v1/sessions", {}}};
  for (const Route& route : make_api_routes()) {
    served[to_lower_case(route.method) + route.path] = {route.query_names.begin(),
                                                        route.query_names.end()};
  }
  decltype(served) documented;
  for (const auto& [path, operations] : document.at("paths").items()) {
    for (const auto& [method, operation] : operations.items()) {
      std::set<std::string>& names = documented[method + path];
      for (const Json& reference : operation.value("parameters", Json::array())) {
        if (const Json& parameter = resolve_reference(reference); parameter.at("in") == "query") {
          names.insert(parameter.at("name").get<std::string>());
        }
      }
    }
  }
  EXPECT_THAT(documented, testing::ContainerEq(served));
}

TEST_F(OpenApi, DescribesEveryResponse) {
  simulate_incident();
  open_breaker(FeederId{4}, wire::CAUSE_UNKNOWN);
  report_shadow_trip(FeederId{10}, now.grid);
  advance_time(70s);
  close_breaker(FeederId{4});
  breakers.pop_back();  // The last feeder is no longer reported.
  advance_time(60s);
  for (const Route& route : make_api_routes()) {
    if (route.parse_command) {
      EXPECT_THAT(exercise_route(route).status, testing::AnyOf(200, 409)) << route.path;
    }
  }
  for (const Route& route : make_api_routes()) {
    if (route.handle_read) {
      const HttpResponse response = exercise_route(route);
      EXPECT_EQ(response.status, 200) << response.body;
      EXPECT_EQ(response.body.find(R"("items":[])"), std::string::npos) << route.path;
    }
  }
}

TEST_F(OpenApi, DescribesEveryResponseOfAnIsolatedCoordinator) {
  is_fleet_connected = is_store_available = false;
  advance_time(5s);
  for (const Route& route : make_api_routes()) {
    EXPECT_THAT(exercise_route(route).status, testing::AnyOf(200, 503, 504)) << route.path;
  }
}

}  // namespace
}  // namespace zomara
