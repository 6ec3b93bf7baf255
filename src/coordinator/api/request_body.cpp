#include "coordinator/api/request_body.hpp"

#include <algorithm>
#include <cctype>
#include <map>
#include <set>

#include "common/core/control_characters.hpp"
#include "common/core/error.hpp"
#include "coordinator/switching/result.hpp"

namespace zomara::api {
namespace {

Json parse_flat_object(std::string_view text, bool has_object_arrays) {
  constexpr int element_depth = 2;
  constexpr int max_object_count = 1'000;
  int object_count = 0;
  std::map<int, std::set<std::string>> keys;  // By depth.
  const auto validate_event = [&](int depth, Json::parse_event_t event, const Json& value) {
    if (event == Json::parse_event_t::object_start && depth == element_depth && has_object_arrays) {
      keys.erase(depth + 1);
      if (++object_count > max_object_count) {
        throw InputError("the body has more than {} objects", max_object_count);
      }
    } else if ((event == Json::parse_event_t::object_start && depth > 0) ||
               (event == Json::parse_event_t::array_start && depth > 1)) {
      throw InputError("the body is nested too deeply; values are scalars or arrays of scalars");
    }
    if (event == Json::parse_event_t::key && !keys[depth].insert(value.get<std::string>()).second) {
      throw InputError("key {} is repeated", value.dump());
    }
    return true;
  };
  try {
    Json object = Json::parse(text, validate_event);
    if (!object.is_object()) {
      throw InputError("the body must be a JSON object, got type {}", object.type_name());
    }
    return object;
  } catch (const Json::exception& error) {
    const std::string_view cause = error.what();
    throw InputError("the body is not valid JSON:{}", cause.substr(cause.find(']') + 1));
  }
}

}  // namespace

RequestBody::RequestBody(const ApiRequest& request, bool has_object_arrays)
    : feeder_names_(request.feeder_names),
      object_(parse_flat_object(request.body, has_object_arrays)) {}

std::optional<Json> RequestBody::take_value(const std::string& key, std::string_view type_name) {
  const auto entry = object_.find(key);
  if (entry == object_.end()) {
    return std::nullopt;
  }
  if (entry->type_name() != type_name) {
    throw InputError("{} must have type {}, got {}", key, type_name, entry->dump());
  }
  std::optional<Json> value(std::in_place, std::move(*entry));
  object_.erase(entry);
  return value;
}

std::optional<double> RequestBody::take_number(const std::string& key) {
  const std::optional<Json> value = take_value(key, "number");
  return value ? std::optional(value->get<double>()) : std::nullopt;
}

std::optional<GridTime> RequestBody::take_time(const std::string& key) {
  const std::optional<double> time_s = take_number(key);
  if (time_s && (*time_s < 0 || *time_s > max_time_s)) {
    throw InputError("{} must be from 0 to {}, got {}", key, max_time_s, *time_s);
  }
  return time_s ? std::optional(GridTime(from_seconds(*time_s))) : std::nullopt;
}

std::optional<bool> RequestBody::take_boolean(const std::string& key) {
  const std::optional<Json> value = take_value(key, "boolean");
  return value ? std::optional(value->get<bool>()) : std::nullopt;
}

std::optional<std::string> RequestBody::take_text(const std::string& key, std::size_t max_size) {
  const std::optional<Json> value = take_value(key, "string");
  if (!value) {
    return std::nullopt;
  }
  auto text = value->get<std::string>();
  if (text.size() > max_size) {
    throw InputError("{} has {} bytes; the limit is {}", key, text.size(), max_size);
  }
  if (replace_control_characters(text) != text) {
    throw InputError("{} must not contain control characters, got {}", key,
                     value->dump(-1, ' ', true));
  }
  return text;
}

std::optional<std::vector<FeederId>> RequestBody::take_feeders(const std::string& key) {
  const std::optional<Json> names = take_value(key, "array");
  if (!names) {
    return std::nullopt;
  }
  std::set<FeederId> feeders;
  for (const Json& name : *names) {
    if (!name.is_string()) {
      throw InputError("{} must contain feeder names, got {}", key, name.dump());
    }
    feeders.insert(feeder_names_.get_feeder(name.get<std::string>()));
  }
  return std::vector(feeders.begin(), feeders.end());
}

template <typename Item>
std::optional<std::vector<std::uint32_t>> RequestBody::take_indexes(const std::string& key,
                                                                    const std::vector<Item>& items,
                                                                    std::string_view file_name) {
  const std::optional<Json> names = take_value(key, "array");
  if (!names) {
    return std::nullopt;
  }
  std::set<std::uint32_t> indexes;
  for (const Json& name : std::set<Json>(names->begin(), names->end())) {
    const auto index =
        find_by_name<std::uint32_t>(items, name.is_string() ? name.get<std::string>() : "");
    if (!index) {
      throw InputError("{} must contain names from {}, got {}", key, file_name, name.dump());
    }
    indexes.insert(*index);
  }
  return std::vector(indexes.begin(), indexes.end());
}

std::optional<std::vector<std::uint32_t>> RequestBody::take_lines(const std::string& key,
                                                                  const Grid& grid) {
  return take_indexes(key, grid.lines, "lines.csv");
}

std::optional<std::vector<std::uint32_t>> RequestBody::take_units(const std::string& key,
                                                                  const Grid& grid) {
  return take_indexes(key, grid.units, "units.csv");
}

BusId parse_bus(const Grid& grid, std::string_view key, std::string_view name) {
  const std::optional<BusId> bus = find_by_name<BusId>(grid.buses, name);
  if (!bus) {
    throw InputError("{} must be from substations.csv, got {}", key, serialize_json(name));
  }
  return *bus;
}

std::vector<BusId> RequestBody::take_buses(const std::string& key, const Grid& grid) {
  const auto indexes = take_indexes(key, grid.buses, "substations.csv");
  // An empty list would select every substation.
  if (indexes && indexes->empty()) {
    throw InputError("{} must name at least one substation", key);
  }
  std::vector<BusId> buses;
  for (const std::uint32_t index : indexes.value_or(std::vector<std::uint32_t>())) {
    buses.push_back(BusId{index});
  }
  return buses;
}

std::set<std::string> RequestBody::take_names(const std::string& key) {
  const std::optional<Json> values = take_value(key, "array");
  if (values && (values->empty() ||
                 !std::all_of(values->begin(), values->end(), std::mem_fn(&Json::is_string)))) {
    throw InputError("{} must contain at least one name, and only names", key);
  }
  std::set<std::string> names;
  for (const Json& value : values.value_or(Json::array())) {
    names.insert(to_lower_case(value.get<std::string>()));
  }
  return names;
}

std::vector<std::string> RequestBody::take_tariffs(const std::string& key, const Grid& grid) {
  const std::set<std::string> names = take_names(key);
  std::set<std::string> known_tariffs;
  for (const Feeder& feeder : grid.feeders) {
    known_tariffs.insert(feeder.tariff);
  }
  std::vector<std::string> tariffs;
  for (const std::string& name : names) {
    const std::size_t previous_count = tariffs.size();
    std::ranges::copy_if(
        known_tariffs, std::back_inserter(tariffs),
        [&](const std::string& tariff) { return equals_ignoring_case(tariff, name); });
    if (tariffs.size() == previous_count) {
      throw InputError("unknown tariff \"{}\"; feeders.csv has {}", name,
                       join_items({known_tariffs.begin(), known_tariffs.end()}));
    }
  }
  return tariffs;
}

std::optional<Duration> RequestBody::take_duration(const std::string& key) {
  const std::optional<double> duration_s = take_number(key);
  if (duration_s && (*duration_s <= 0 || *duration_s > max_time_s)) {
    throw InputError("{} must be positive and at most {}, got {}", key, max_time_s, *duration_s);
  }
  return duration_s ? std::optional(from_seconds(*duration_s)) : std::nullopt;
}

std::vector<std::uint64_t> RequestBody::take_ids(const std::string& key, std::size_t max_count) {
  const std::optional<Json> values = take_value(key, "array");
  if (!values) {
    return {};
  }
  if (values->empty() || values->size() > max_count ||
      !std::all_of(values->begin(), values->end(), std::mem_fn(&Json::is_number_unsigned))) {
    throw InputError("{} must contain 1 to {} integer ids, got {}", key, max_count, values->dump());
  }
  const auto ids = values->get<std::set<std::uint64_t>>();
  return {ids.begin(), ids.end()};
}

std::vector<RequestBody> RequestBody::take_objects(const std::string& key) {
  Json objects = take_value(key, "array").value_or(Json::array());
  RequestBody body = *this;
  std::vector<RequestBody> bodies;
  for (Json& object : objects) {
    if (!object.is_object()) {
      throw InputError("{} must contain objects, got {}", key, object.dump());
    }
    body.object_ = std::move(object);
    bodies.push_back(body);
  }
  return bodies;
}

std::string RequestBody::require_key(const std::string& key) const {
  if (!object_.contains(key)) {
    throw InputError("the body needs the key {}", key);
  }
  return key;
}

void RequestBody::reject_unknown_keys() const {
  if (!object_.empty()) {
    throw InputError("unknown key \"{}\"", object_.begin().key());
  }
}

}  // namespace zomara::api
