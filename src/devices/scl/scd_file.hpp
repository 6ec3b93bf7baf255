#pragma once

#include <map>
#include <set>

#include "devices/scl/data_sets.hpp"

namespace zomara {

/// The GOOSE control blocks of an SCL file of IEC 61850-6. It expands only those that are asked
/// for, so an error in another device stops no import. Each function throws `InputError`.
class ScdFile {
 public:
  ScdFile(std::string text, std::string file_name);

  /// Returns the control blocks whose data sets have a part of the data object of `reference`,
  /// which is "DEVICE/NODE.OBJECT" and any attributes. They live as long as this object. A block
  /// with no address is a spare, which is an error only if there is no other.
  std::vector<const ControlBlock*> list_control_blocks(const std::string& reference);

  /// Whether `block`, from `list_control_blocks`, is on a SubNetwork that has an IED of Zomara.
  bool reaches_gateway(const ControlBlock& block) const {
    return reachable_blocks_.contains(block.reference);
  }

  /// Returns the manufacturer of the IED of `reference`.
  std::string_view get_manufacturer(const std::string& reference) const;
  const std::string& get_file_name() const { return file_name_; }

 private:
  using ControlIndex = std::multimap<std::string, pugi::xml_node>;  ///< By data object.

  pugi::xml_node get_server(const std::string& reference) const;
  ControlBlock read_control_block(pugi::xml_node server, pugi::xml_node control) const;
  [[noreturn]] void throw_error(std::ptrdiff_t offset, std::string_view cause) const;

  std::string text_;
  std::string file_name_;
  pugi::xml_document document_;
  DataSetExpander expander_{{}};
  std::unordered_map<std::string, pugi::xml_node> servers_;  ///< By logical device.
  std::multimap<std::string, pugi::xml_node> addresses_;     ///< GSE elements with an Address.
  std::map<pugi::xml_node, ControlIndex> controls_;          ///< By server.
  std::map<pugi::xml_node, ControlBlock> blocks_;            ///< By GSEControl element.
  std::set<pugi::xml_node> gateway_networks_;                ///< SubNetwork elements.
  std::set<std::string> reachable_blocks_;                   ///< References.
};

}  // namespace zomara
