#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/api/json.hpp"

namespace zomara::api {

/// Throws `InputError`, which names `key`, unless substations.csv has `name`.
BusId parse_bus(const Grid& grid, std::string_view key, std::string_view name);

/// A JSON object of scalars and arrays of scalars. Each `take_*` call removes its key and treats
/// null as an error, never as absent. Every failure is an `InputError` that names the key.
class RequestBody {
 public:
  /// With `has_object_arrays`, an array may also hold objects of scalars.
  explicit RequestBody(const ApiRequest& request, bool has_object_arrays = false);

  std::optional<double> take_number(const std::string& key);
  /// Parses seconds on the sample clock.
  std::optional<GridTime> take_time(const std::string& key);
  std::optional<bool> take_boolean(const std::string& key);
  /// Refuses control characters, so the text is safe in a terminal and a log line.
  std::optional<std::string> take_text(const std::string& key, std::size_t max_size);
  /// Returns each feeder once, in ascending order.
  std::optional<std::vector<FeederId>> take_feeders(const std::string& key);
  /// Returns the index of each line once, in ascending order.
  std::optional<std::vector<std::uint32_t>> take_lines(const std::string& key, const Grid& grid);
  std::optional<std::vector<std::uint32_t>> take_units(const std::string& key, const Grid& grid);
  /// Returns each bus once, in ascending order; none if `key` is absent.
  std::vector<BusId> take_buses(const std::string& key, const Grid& grid);
  /// Returns each tariff once, as feeders.csv spells it; none if `key` is absent.
  std::vector<std::string> take_tariffs(const std::string& key, const Grid& grid);
  /// Parses a positive number of seconds.
  std::optional<Duration> take_duration(const std::string& key);
  /// Returns 1 to `max_count` ids in ascending order; none if `key` is absent.
  std::vector<std::uint64_t> take_ids(const std::string& key, std::size_t max_count);
  /// Returns one body for each object of an array; none if `key` is absent.
  std::vector<RequestBody> take_objects(const std::string& key);

  bool has_key(const std::string& key) const { return object_.contains(key); }
  /// Throws unless the body has `key`, and returns `key`.
  std::string require_key(const std::string& key) const;

  /// Throws if any key has not been taken. A misspelt limit must not widen a command.
  void reject_unknown_keys() const;

 private:
  template <typename Item>
  std::optional<std::vector<std::uint32_t>> take_indexes(const std::string& key,
                                                         const std::vector<Item>& items,
                                                         std::string_view file_name);
  /// Returns the names of a non-empty array in lower case; none if `key` is absent.
  std::set<std::string> take_names(const std::string& key);
  std::optional<Json> take_value(const std::string& key, std::string_view type_name);

  const FeederNames& feeder_names_;
  Json object_;
};

}  // namespace zomara::api
