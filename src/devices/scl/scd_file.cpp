#include "devices/scl/scd_file.hpp"

#include <algorithm>
#include <charconv>

#include "common/core/error.hpp"
#include "devices/scl/icd_export.hpp"

namespace zomara {
namespace {

std::string make_address_key(pugi::xml_attribute ied, pugi::xml_attribute device,
                             pugi::xml_attribute control) {
  return fmt::format("{} {} {}", ied.value(), device.value(), control.value());
}

std::string make_address_key(pugi::xml_node server, pugi::xml_node control) {
  return make_address_key(server.parent().parent().attribute("name"),
                          control.parent().parent().attribute("inst"), control.attribute("name"));
}

/// pugixml knows no namespaces, and a tool may give that of SCL a prefix, which the root then has.
void remove_namespace_prefix(pugi::xml_node root) {
  const std::string_view root_name = root.name();
  const std::string prefix(root_name.substr(0, root_name.find(':') + 1));
  if (prefix.empty()) {
    return;
  }
  for (const pugi::xpath_node& item : root.select_nodes("descendant-or-self::*")) {
    if (const std::string name = item.node().name(); name.starts_with(prefix)) {
      item.node().set_name(name.substr(prefix.size()).c_str());
    }
  }
}

/// Removes the attributes and the inner objects from `reference`.
std::string get_object_reference(const std::string& reference) {
  return reference.substr(0, reference.find_first_of(".(", reference.find('.') + 1));
}

pugi::xml_node find_data_set(pugi::xml_node control) {
  return control.parent().find_child_by_attribute("DataSet", "name",
                                                  control.attribute("datSet").value());
}

std::uint32_t parse_number(pugi::xml_node element, std::string_view name, std::string_view text,
                           int base, std::uint32_t maximum) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc() || end != text.end() || value > maximum) {
    throw SclError(
        element,
        fmt::format("{} must be a {} integer of at most {}, got \"{}\"", name,
                    base == 16 ? "hexadecimal" : "decimal",
                    base == 16 ? fmt::format("{:X}", maximum) : std::to_string(maximum), text));
  }
  return value;
}

GooseAddress read_address(pugi::xml_node element) {
  const auto read_parameter = [&](const char* type, const char* default_text) -> std::string_view {
    return element.child("Address")
        .find_child_by_attribute("P", "type", type)
        .text()
        .as_string(default_text);
  };
  GooseAddress address;
  const std::string_view mac_text = read_parameter("MAC-Address", "");
  if (mac_text.size() != 3 * address.mac_address.size() - 1) {
    throw SclError(element, fmt::format("MAC-Address must be such as 01-0C-CD-01-00-01, got \"{}\"",
                                        mac_text));
  }
  for (std::size_t index = 0; index < address.mac_address.size(); ++index) {
    address.mac_address.at(index) =
        parse_number(element, "a byte of MAC-Address", mac_text.substr(3 * index, 2), 16, 0xff);
  }
  address.app_id = parse_number(element, "APPID", read_parameter("APPID", ""), 16, 0xffff);
  address.vlan_id = parse_number(element, "VLAN-ID", read_parameter("VLAN-ID", "0"), 16, 0xffe);
  address.vlan_priority =
      parse_number(element, "VLAN-PRIORITY", read_parameter("VLAN-PRIORITY", "4"), 10, 7);
  return address;
}

/// The schema fixes the unit at milliseconds, and allows a sign and a fraction.
std::uint32_t read_time_ms(pugi::xml_node element, std::uint32_t default_ms) {
  std::string_view text = element.text().get();
  if (text.empty()) {
    return default_ms;
  }
  text.remove_prefix(text.starts_with('+') ? 1 : 0);
  return text.starts_with('.') ? 0
                               : parse_number(element, element.name(),
                                              text.substr(0, text.find('.')), 10, UINT32_MAX);
}

}  // namespace

ScdFile::ScdFile(std::string text, std::string file_name)
    : text_(std::move(text)), file_name_(std::move(file_name)) {
  const pugi::xml_parse_result result = document_.load_buffer(
      text_.data(), text_.size(), pugi::parse_default | pugi::parse_trim_pcdata);
  if (!result) {
    throw_error(result.offset, result.description());
  }
  remove_namespace_prefix(document_.document_element());
  const pugi::xml_node root = document_.child("SCL");
  if (!root) {
    throw_error(document_.document_element().offset_debug(), "the root element must be SCL");
  }
  expander_ = DataSetExpander(root.child("DataTypeTemplates"));
  for (const pugi::xpath_node& item : root.select_nodes("IED/AccessPoint/Server/LDevice")) {
    const std::string name = get_device_name(item.node());
    if (!servers_.emplace(name, item.parent()).second) {
      throw_error(item.node().offset_debug(), fmt::format("logical device {} appears twice", name));
    }
  }
  for (const pugi::xpath_node& item :
       root.select_nodes("Communication/SubNetwork/ConnectedAP/GSE[Address/P]")) {
    addresses_.emplace(
        make_address_key(item.parent().attribute("iedName"), item.node().attribute("ldInst"),
                         item.node().attribute("cbName")),
        item.node());
  }
  std::set<std::string_view> gateway_names;
  for (const pugi::xml_node ied : root.children("IED")) {
    if (ied.attribute("manufacturer").value() == std::string_view(icd_manufacturer)) {
      gateway_names.insert(ied.attribute("name").value());
    }
  }
  for (const pugi::xpath_node& item : root.select_nodes("Communication/SubNetwork/ConnectedAP")) {
    if (gateway_names.contains(item.node().attribute("iedName").value())) {
      gateway_networks_.insert(item.parent());
    }
  }
}

pugi::xml_node ScdFile::get_server(const std::string& reference) const {
  const std::string name = reference.substr(0, reference.find('/'));
  const auto server = servers_.find(name);
  if (server == servers_.end()) {
    throw InputError("{} has no logical device {}", file_name_, name);
  }
  return server->second;
}

std::string_view ScdFile::get_manufacturer(const std::string& reference) const {
  return get_server(reference).parent().parent().attribute("manufacturer").value();
}

std::vector<const ControlBlock*> ScdFile::list_control_blocks(const std::string& reference) try {
  const pugi::xml_node server = get_server(reference);
  const auto [controls, is_new] = controls_.try_emplace(server);
  if (is_new) {
    for (const pugi::xpath_node& control :
         server.select_nodes("LDevice/LN0/GSEControl[not(@type='GSSE')]")) {
      for (const pugi::xml_node member : find_data_set(control.node()).children("FCDA")) {
        controls->second.emplace(get_object_reference(get_node_reference(server, member) + '.' +
                                                      member.attribute("doName").value()),
                                 control.node());
      }
    }
  }
  std::vector<const ControlBlock*> blocks;
  const auto [first, last] = controls->second.equal_range(get_object_reference(reference));
  const auto has_address = [&](const auto& entry) {
    return addresses_.contains(make_address_key(server, entry.second));
  };
  const bool skips_spares = std::any_of(first, last, has_address);
  for (auto entry = first; entry != last; ++entry) {
    if (skips_spares && !has_address(*entry)) {
      continue;
    }
    if (!blocks_.contains(entry->second)) {
      blocks_.emplace(entry->second, read_control_block(server, entry->second));
    }
    blocks.push_back(&blocks_.at(entry->second));
    const auto [first_address, last_address] =
        addresses_.equal_range(make_address_key(server, entry->second));
    if (std::any_of(first_address, last_address, [&](const auto& address) {
          return gateway_networks_.contains(address.second.parent().parent());
        })) {
      reachable_blocks_.insert(blocks.back()->reference);
    }
  }
  blocks.erase(std::unique(blocks.begin(), blocks.end()), blocks.end());
  return blocks;
} catch (const SclError& error) {
  throw_error(error.get_offset(), error.what());
}

ControlBlock ScdFile::read_control_block(pugi::xml_node server, pugi::xml_node control) const {
  const pugi::xml_node device = control.parent().parent();
  const pugi::xml_node data_set = find_data_set(control);
  const std::string prefix = get_device_name(device) + "/LLN0$";
  ControlBlock block{.reference = prefix + "GO$" + control.attribute("name").value(),
                     .data_set = prefix + control.attribute("datSet").value(),
                     .go_id = control.attribute("appID").value(),
                     .configuration_revision = parse_number(
                         control, "confRev", control.attribute("confRev").value(), 10, UINT32_MAX),
                     .attributes = expander_.list_attributes(server, data_set)};
  block.entry_count =
      std::distance(data_set.children("FCDA").begin(), data_set.children("FCDA").end());
  const auto [address, last] = addresses_.equal_range(make_address_key(server, control));
  if (address == last) {
    throw SclError(control, block.reference +
                                " has no GSE element with an Address in the Communication section");
  }
  block.address = read_address(address->second);
  for (auto other = std::next(address); other != last; ++other) {
    if (read_address(other->second) != block.address) {
      throw SclError(
          other->second,
          block.reference +
              " has two different addresses; keep the GSE element of the gateway's network");
    }
  }
  block.min_time_ms = read_time_ms(address->second.child("MinTime"), block.min_time_ms);
  block.max_time_ms = read_time_ms(address->second.child("MaxTime"), block.max_time_ms);
  return block;
}

void ScdFile::throw_error(std::ptrdiff_t offset, std::string_view cause) const {
  const auto end = text_.begin() + std::clamp<std::ptrdiff_t>(offset, 0, std::ssize(text_));
  throw InputError("{} line {}: {}", file_name_, 1 + std::count(text_.begin(), end, '\n'), cause);
}

}  // namespace zomara
