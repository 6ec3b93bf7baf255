#pragma once

#include <unordered_map>

#include <pugixml.hpp>

#include "devices/goose/control_block.hpp"

namespace zomara {

/// A cause, and the element at which it was found.
class SclError : public std::runtime_error {
 public:
  SclError(pugi::xml_node element, const std::string& cause)
      : std::runtime_error(cause), offset_(element.offset_debug()) {}

  std::ptrdiff_t get_offset() const { return offset_; }

 private:
  std::ptrdiff_t offset_;
};

/// Returns the name of an LDevice element in object references.
std::string get_device_name(pugi::xml_node logical_device);

/// Returns "DEVICE/NODE" for an FCDA element of `server`.
std::string get_node_reference(pugi::xml_node server, pugi::xml_node member);

/// Expands the members of data sets by an SCL file's DataTypeTemplates.
class DataSetExpander {
 public:
  explicit DataSetExpander(pugi::xml_node templates);

  /// `data_set` is a DataSet element of `server`. Throws `SclError`.
  std::vector<DataAttribute> list_attributes(pugi::xml_node server, pugi::xml_node data_set) const;

 private:
  struct Expansion {
    std::vector<DataAttribute> attributes;
    std::string_view constraint;  ///< The member's `fc`.
    std::size_t visit_count = 0;
  };

  /// Returns the type of an LN, DO, SDO, DA or BDA element.
  pugi::xml_node get_type(pugi::xml_node element) const;
  void add_member(pugi::xml_node server, pugi::xml_node member, Expansion& expansion) const;
  /// Returns false if `element` has no attribute with the functional constraint.
  bool add_element(pugi::xml_node element, const std::string& reference, bool is_array_element,
                   int depth, Expansion& expansion) const;

  std::unordered_map<std::string, pugi::xml_node> types_;  ///< By "ELEMENT ID".
};

}  // namespace zomara
