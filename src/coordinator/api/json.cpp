#include "coordinator/api/json.hpp"

#include <cmath>

#include "common/core/error.hpp"

namespace zomara::api {

std::string serialize_json(const Json& value) {
  // An error message can quote request bytes that are not UTF-8.
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

HttpResponse make_json_response(const Json& body, int status) {
  return {status, serialize_json(body)};
}

HttpResponse make_error_response(int status, std::string_view reason, std::string_view message) {
  constexpr std::size_t max_error_size = 1'000;
  return make_json_response({{"reason", reason}, {"message", message.substr(0, max_error_size)}},
                            status);
}

HttpResponse make_error_response(const std::exception& error) {
  if (const auto* api_error = dynamic_cast<const ApiError*>(&error)) {
    return make_error_response(api_error->status, api_error->reason, error.what());
  }
  return dynamic_cast<const InputError*>(&error) != nullptr
             ? make_error_response(400, "invalid_request", error.what())
             : make_error_response(500, "internal_error", error.what());
}

Json encode_time(GridTime time) {
  // Whole microseconds are exact in a double, so sample times print without rounding noise.
  const auto time_us = std::chrono::round<std::chrono::microseconds>(time.time_since_epoch());
  return encode_if(time != GridTime(), static_cast<double>(time_us.count()) / 1e6);
}

double round_value(double value) { return std::round(value * 1e4) / 1e4; }

std::optional<std::size_t> find_limit(const ApiRequest& request, std::string_view name) {
  const std::optional<std::size_t> limit = request.find_integer(name);
  if (limit > max_page_size) {
    throw InputError("{} must be at most {}, got {}", name, max_page_size, *limit);
  }
  return limit;
}

Json encode_trace(const wire::FrequencyTrace& trace) {
  return {{"first_sample_s", encode_time(trace.first_sample_ns())},
          {"sample_period_s", to_seconds(sample_period)},
          {"mean_hz", encode_array(trace.mean_hz(), round_value)},
          {"min_hz", encode_array(trace.min_hz(), round_value)},
          {"max_hz", encode_array(trace.max_hz(), round_value)}};
}

std::string_view get_cause_name(wire::OpeningCause cause) {
  switch (cause) {
    case wire::CAUSE_ADAPTIVE:
      return "adaptive";
    case wire::CAUSE_FALLBACK:
      return "fallback";
    case wire::CAUSE_OPERATOR:
      return "operator";
    case wire::CAUSE_EXTERNAL:
      return "external";
    default:
      return "unknown";
  }
}

Json encode_page(const ApiRequest& request, std::size_t total_count,
                 const std::function<Json(std::size_t)>& encode_item) {
  const std::size_t offset = request.find_integer("offset").value_or(0);
  const std::size_t limit = find_limit(request, "limit").value_or(default_page_size);
  const std::string_view order = request.get_choice("order", {"oldest", "newest"});
  Json items = Json::array();
  for (std::size_t index = offset; index < std::min(offset + limit, total_count); ++index) {
    items.push_back(encode_item(order == "newest" ? total_count - 1 - index : index));
  }
  return {{"total_count", total_count}, {"items", std::move(items)}};
}

}  // namespace zomara::api
