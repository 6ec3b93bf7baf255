#pragma once

#include <span>

#include "devices/goose/frame.hpp"

namespace zomara {

/// One node of a data set, in the order of `DataValue`.
struct DataAttribute {
  std::string reference;  ///< Such as "BAY1CTRL/XCBR1.Pos.stVal".
  std::string type;       ///< SCL's bType. It is "Struct" for a data object or an array too.
  std::size_t child_count = 0;
};

/// A GOOSE control block and its data set, as an SCD file describes them.
struct ControlBlock {
  std::string reference;  ///< Such as "BAY1CTRL/LLN0$GO$Status".
  std::string data_set;
  std::string go_id;
  std::uint32_t configuration_revision = 0;
  GooseAddress address;
  std::uint32_t min_time_ms = 4;     ///< Until the first retransmission.
  std::uint32_t max_time_ms = 1000;  ///< Between the frames of an unchanged state.
  std::uint32_t entry_count = 0;
  std::vector<DataAttribute> attributes;
};

/// Indexes a list of control blocks, and then that block's attributes.
struct AttributeIndex {
  std::size_t block = 0;
  std::size_t attribute = 0;

  auto operator<=>(const AttributeIndex&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// Where a subscriber finds one point.
struct GooseInput {
  AttributeIndex value;
  std::optional<std::size_t> quality_index;  ///< In the same block, if its data set has `q`.
  bool is_inverted = false;
};

}  // namespace zomara
