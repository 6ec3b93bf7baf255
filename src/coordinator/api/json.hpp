#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <nlohmann/json.hpp>

#include "coordinator/api/route.hpp"

// Conversions that several handlers share.

namespace zomara::api {

using Json = nlohmann::json;

inline constexpr std::size_t default_page_size = 100;
inline constexpr std::size_t max_page_size = 1'000;

std::string serialize_json(const Json& value);
HttpResponse make_json_response(const Json& body, int status = 200);
HttpResponse make_error_response(int status, std::string_view reason, std::string_view message);
/// Returns the status of an `ApiError`, 400 for an `InputError`, and otherwise 500.
HttpResponse make_error_response(const std::exception& error);

/// Returns seconds on the sample clock, or null for the epoch, which means never.
Json encode_time(GridTime time);
inline Json encode_time(std::int64_t time_ns) { return encode_time(to_grid_time(time_ns)); }

/// Rounds to four decimals. NaN is serialized as null.
double round_value(double value);

/// Returns null unless `has_value`.
inline Json encode_if(bool has_value, Json value) { return has_value ? std::move(value) : Json(); }

template <typename Value>
Json encode_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

template <typename Items, typename Encoder>
Json encode_array(const Items& items, Encoder encode_item) {
  Json array = Json::array();
  for (const auto& item : items) {
    array.push_back(encode_item(item));
  }
  return array;
}

/// Returns the names of `feeders`, which are ids or indexes.
template <typename Feeders>
Json encode_feeders(const Grid& grid, const Feeders& feeders) {
  return encode_array(feeders,
                      [&](auto feeder) { return grid[static_cast<FeederId>(feeder)].name; });
}

/// Returns the value of the parameter `name`, which may not exceed `max_page_size`.
std::optional<std::size_t> find_limit(const ApiRequest& request, std::string_view name);

/// Returns as many of `feeders` as the request's "feeder_limit" allows.
template <typename Item>
std::span<const Item> limit_feeders(const ApiRequest& request, const std::vector<Item>& feeders) {
  return {feeders.data(),
          std::min(feeders.size(), find_limit(request, "feeder_limit").value_or(feeders.size()))};
}

Json encode_trace(const wire::FrequencyTrace& trace);

std::string_view get_cause_name(wire::OpeningCause cause);

/// Returns {"total_count", "items"} for the request's "order", "offset" and "limit".
/// `encode_item` receives indexes below `total_count`.
Json encode_page(const ApiRequest& request, std::size_t total_count,
                 const std::function<Json(std::size_t)>& encode_item);

}  // namespace zomara::api
