#include "devices/scl/icd_export.hpp"

#include <set>
#include <sstream>

#include <pugixml.hpp>

#include "common/core/error.hpp"

namespace zomara {

std::string_view get_icd_template();

namespace {

pugi::xml_node set_attributes(
    pugi::xml_node element, std::initializer_list<std::pair<const char*, std::string>> attributes) {
  for (const auto& [name, value] : attributes) {
    element.append_attribute(name) = value.c_str();
  }
  return element;
}

/// A node's instance is its feeder's row in feeders.csv, which no revision changes.
void add_feeder(const Grid& grid, FeederId feeder, pugi::xml_node device, pugi::xml_node data_set) {
  struct Output {
    const char* node_class;
    const char* object;
    const char* attribute;
    const char* operation;
  };
  const std::string instance = std::to_string(to_index(feeder) + 1);
  for (const Output& output :
       {Output{"PTRC", "Tr", "general", "Trip "}, {"GGIO", "Ind1", "stVal", "Close "}}) {
    set_attributes(device.append_child("LN"),
                   {{"lnClass", output.node_class},
                    {"inst", instance},
                    {"lnType", std::string("Zomara") + output.node_class},
                    {"desc", output.operation + grid[feeder].name}});
    for (const char* attribute : {output.attribute, "q"}) {
      set_attributes(data_set.append_child("FCDA"), {{"ldInst", "UFLS"},
                                                     {"lnClass", output.node_class},
                                                     {"lnInst", instance},
                                                     {"doName", output.object},
                                                     {"daName", attribute},
                                                     {"fc", "ST"}});
    }
  }
}

}  // namespace

std::string format_icd(const Grid& grid, const std::vector<std::string>& substation_names) {
  pugi::xml_document document;
  document.load_buffer(get_icd_template().data(), get_icd_template().size(),
                       pugi::parse_default | pugi::parse_declaration);
  pugi::xml_node device = document.select_node("//LDevice").node();
  pugi::xml_node node_zero = device.child("LN0");
  // The schema puts data sets before the DOI elements, and control blocks after them.
  const pugi::xml_node first_object = node_zero.child("DOI");
  std::set<SubstationId> substations;
  for (const std::string& name : substation_names) {
    const auto substation = find_by_name<SubstationId>(grid.substations, name);
    if (!substation || !substations.insert(*substation).second) {
      throw InputError("substation \"{}\" {}", name,
                       substation ? "appears twice" : "is unknown or has no feeder");
    }
    const std::string block_name = fmt::format("Shed{}", to_index(grid[*substation].bus) + 1);
    const pugi::xml_node data_set =
        set_attributes(node_zero.insert_child_before("DataSet", first_object),
                       {{"name", block_name + "Outputs"}, {"desc", grid[*substation].name}});
    for (const FeederId feeder : grid[*substation].feeders) {
      if (grid[feeder].is_sheddable) {
        add_feeder(grid, feeder, device, data_set);
      }
    }
    if (!data_set.first_child()) {
      throw InputError("substation \"{}\" has no sheddable feeder", name);
    }
    set_attributes(node_zero.append_child("GSEControl"), {{"name", block_name},
                                                          {"desc", grid[*substation].name},
                                                          {"type", "GOOSE"},
                                                          {"datSet", block_name + "Outputs"},
                                                          {"confRev", "1"},
                                                          {"appID", "Zomara" + block_name}});
  }
  for (const pugi::xpath_node& limit : document.select_nodes("//Services/*/@max")) {
    limit.attribute() = substations.size();
  }
  std::ostringstream stream;
  document.save(stream, "  ");
  return stream.str();
}

}  // namespace zomara
