#include "common/protocol/fragment.hpp"

#include <algorithm>

#include "common/protocol/packing.hpp"

namespace zomara {

std::vector<std::string> split_bundle(std::string_view bundle, std::uint32_t bundle_id,
                                      std::size_t count) {
  const std::size_t part_size = get_fragment_size(bundle.size(), count) - sizeof(FragmentHeader);
  std::vector<std::string> fragments;
  fragments.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    const FragmentHeader header{.index = static_cast<std::uint8_t>(index),
                                .count = static_cast<std::uint8_t>(count),
                                .bundle_id = bundle_id};
    fragments.emplace_back(view_bytes(header))
        .append(bundle.substr(std::min(index * part_size, bundle.size()), part_size));
  }
  return fragments;
}

bool is_fragment(std::string_view datagram) {
  return datagram.starts_with(static_cast<char>(FragmentHeader::fragment_marker));
}

std::optional<std::string> FragmentAssembler::add_fragment(std::string_view datagram) {
  const std::size_t size = datagram.size();
  const auto header = consume_struct<FragmentHeader>(datagram);
  if (!header || header->index >= header->count || header->count > max_count_ ||
      size > get_fragment_size(max_size_, header->count)) {
    return std::nullopt;
  }
  auto partial = std::ranges::find_if(bundles_, [&](const PartialBundle& candidate) {
    return candidate.id == header->bundle_id && candidate.parts.size() == header->count;
  });
  if (partial == bundles_.end()) {
    bundles_.resize(std::min(bundles_.size(), max_bundle_count - 1));
    bundles_.push_front({header->bundle_id});
    partial = bundles_.begin();
    partial->parts.resize(header->count);
  }
  partial->parts[header->index] = datagram;
  std::string bundle;
  for (const std::optional<std::string>& part : partial->parts) {
    if (!part) {
      return std::string();
    }
    bundle += *part;
  }
  bundles_.erase(partial);
  return bundle;
}

}  // namespace zomara
