#include "ops/cli/name_lists.hpp"

#include <algorithm>
#include <sstream>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"

namespace zomara::cli {

Json split_name_lists(ApiClient& client, const std::string& key, const Json& arguments) {
  const char* field = key == "tariffs" ? "tariff" : "name";
  Json items;
  const auto is_name = [&](const std::string& text) {
    if (items.is_null()) {
      const bool is_own_key = key == "lines" || key == "units";
      items = client.get_json("/grid").at(is_own_key             ? key
                                          : key == "substations" ? "buses"
                                                                 : "feeders");
    }
    return std::any_of(items.begin(), items.end(), [&](const Json& item) {
      return equals_ignoring_case(item.at(field).get<std::string>(), text);
    });
  };
  Json names = Json::array();
  for (const std::string& argument : arguments.get<std::vector<std::string>>()) {
    if (argument.find(',') == std::string::npos || is_name(argument)) {
      names.push_back(argument);
      continue;
    }
    std::istringstream stream(argument);
    for (std::string name; std::getline(stream, name, ',');) {
      if (!name.empty()) {
        names.push_back(name);
      }
    }
  }
  if (names.empty() && !arguments.empty()) {
    throw InputError("{} must contain a name, got {}", key, arguments.dump());
  }
  return names;
}

}  // namespace zomara::cli
