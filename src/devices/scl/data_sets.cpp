#include "devices/scl/data_sets.hpp"

#include <sstream>

#include <fmt/core.h>

#include "devices/goose/publisher.hpp"

namespace zomara {
namespace {

/// Types that contain each other many times could otherwise take exponential time.
constexpr std::size_t max_visit_count = 100 * max_attribute_count;

std::string_view get_text(pugi::xml_node element, const char* attribute) {
  return element.attribute(attribute).value();
}

std::string get_node_name(pugi::xml_node element, const char* instance_attribute) {
  return fmt::format("{}{}{}", get_text(element, "prefix"), get_text(element, "lnClass"),
                     get_text(element, instance_attribute));
}

pugi::xml_node find_device(pugi::xml_node server, pugi::xml_node member) {
  return server.find_child_by_attribute("LDevice", "inst", member.attribute("ldInst").value());
}

bool is_data_object(pugi::xml_node element) {
  return std::string_view(element.name()).ends_with("DO");
}
bool is_data_attribute(pugi::xml_node element) {
  return std::string_view(element.name()).ends_with("DA");
}

}  // namespace

std::string get_device_name(pugi::xml_node logical_device) {
  const pugi::xml_node ied = logical_device.parent().parent().parent();
  return get_text(logical_device, "ldName").empty()
             ? fmt::format("{}{}", get_text(ied, "name"), get_text(logical_device, "inst"))
             : std::string(get_text(logical_device, "ldName"));
}

std::string get_node_reference(pugi::xml_node server, pugi::xml_node member) {
  return get_device_name(find_device(server, member)) + '/' + get_node_name(member, "lnInst");
}

DataSetExpander::DataSetExpander(pugi::xml_node templates) {
  for (const pugi::xml_node type : templates) {
    types_.emplace(fmt::format("{} {}", type.name(), get_text(type, "id")), type);
  }
}

pugi::xml_node DataSetExpander::get_type(pugi::xml_node element) const {
  const std::string key = std::string_view(element.name()).starts_with("LN")
                              ? fmt::format("LNodeType {}", get_text(element, "lnType"))
                              : fmt::format("{} {}", is_data_object(element) ? "DOType" : "DAType",
                                            get_text(element, "type"));
  const auto type = types_.find(key);
  if (type == types_.end()) {
    throw SclError(element, key + " is not in DataTypeTemplates");
  }
  return type->second;
}

std::vector<DataAttribute> DataSetExpander::list_attributes(pugi::xml_node server,
                                                            pugi::xml_node data_set) const {
  Expansion expansion;
  for (const pugi::xml_node member : data_set.children("FCDA")) {
    add_member(server, member, expansion);
  }
  return std::move(expansion.attributes);
}

void DataSetExpander::add_member(pugi::xml_node server, pugi::xml_node member,
                                 Expansion& expansion) const {
  std::string reference = get_node_reference(server, member);
  pugi::xml_node element =
      find_device(server, member)
          .find_child([name = get_node_name(member, "lnInst")](pugi::xml_node node) {
            return get_node_name(node, "inst") == name;
          });
  std::istringstream path(
      fmt::format("{}.{}", get_text(member, "doName"), get_text(member, "daName")));
  std::string name;
  // A name such as "phsAHar(3)" selects one element of an array.
  bool is_array_element = false;
  while (!element.empty() && std::getline(path, name, '.')) {
    reference += '.' + name;
    is_array_element = name.ends_with(')');
    element =
        get_type(element).find_child_by_attribute("name", name.substr(0, name.find('(')).c_str());
  }
  expansion.constraint = get_text(member, "fc");
  if (element.empty() || !add_element(element, reference, is_array_element, 0, expansion)) {
    throw SclError(
        member, fmt::format("the IED has no {} with fc \"{}\"", reference, expansion.constraint));
  }
}

// NOLINTNEXTLINE(misc-no-recursion): `max_data_depth` bounds it.
bool DataSetExpander::add_element(pugi::xml_node element, const std::string& reference,
                                  bool is_array_element, int depth, Expansion& expansion) const {
  std::vector<DataAttribute>& attributes = expansion.attributes;
  if (++expansion.visit_count > max_visit_count) {
    throw SclError(element, fmt::format("the types of a data set expand to over {} elements",
                                        max_visit_count));
  }
  if (!is_data_object(element) &&
      (!is_data_attribute(element) ||
       (!get_text(element, "fc").empty() && get_text(element, "fc") != expansion.constraint))) {
    return false;
  }
  if (depth > max_data_depth || attributes.size() >= max_attribute_count) {
    throw SclError(element,
                   fmt::format("a data set has over {} attributes, or over {} levels, at {}",
                               max_attribute_count, max_data_depth, reference));
  }
  const std::size_t index = attributes.size();
  attributes.push_back({reference, "Struct"});
  std::size_t child_count = 0;
  if (const unsigned count = element.attribute("count").as_uint(); count > 0 && !is_array_element) {
    while (child_count < count &&
           add_element(element, fmt::format("{}({})", reference, child_count), true, depth + 1,
                       expansion)) {
      ++child_count;
    }
  } else if (is_data_object(element) || get_text(element, "bType") == "Struct") {
    for (const pugi::xml_node child : get_type(element)) {
      child_count += add_element(child, fmt::format("{}.{}", reference, get_text(child, "name")),
                                 false, depth + 1, expansion)
                         ? 1
                         : 0;
    }
  } else {
    attributes.back().type = get_text(element, "bType");
    return true;
  }
  attributes[index].child_count = child_count;
  attributes.resize(child_count > 0 ? attributes.size() : index);
  return child_count > 0;
}

}  // namespace zomara
