#include "relay/daemon/settings_copy.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "common/bus/shared_slot.hpp"
#include "common/transport/shared_file.hpp"
#include "relay/node/operator_block.hpp"
#include "relay/node/shadow_mode.hpp"

namespace zomara {
namespace {

constexpr std::array<const char*, 4> keys = {OperatorBlock::disk_key, ShadowMode::begin_key,
                                             ShadowMode::end_key, ShadowMode::next_begin_key};
constexpr std::int64_t absent_value = INT64_MIN;

using Values = std::array<std::int64_t, keys.size()>;

}  // namespace

struct SettingsCopy::Layout {
  static constexpr std::uint64_t current_version = 1;

  std::atomic<std::uint64_t> version;
  SharedSlot<Values> values;  ///< By the index in `keys`.
};

SettingsCopy::SettingsCopy(const std::filesystem::path& runtime_directory, FeederId feeder)
    : layout_(map_shared_file<Layout>(runtime_directory /
                                      fmt::format("relay-settings-{}", to_index(feeder)))) {}

DiskContents SettingsCopy::merge_contents(DiskContents disk) {
  for (const auto& [key, value] : read_settings()) {
    disk[key] = value;
    disk.try_emplace(disk_format_key, std::to_string(disk_format_version));
  }
  write_settings(disk);
  return disk;
}

void SettingsCopy::apply_changes(const DiskWrite& write) {
  DiskContents contents = read_settings();
  apply_write(write, contents);
  write_settings(contents);
}

DiskContents SettingsCopy::read_settings() const {
  DiskContents settings;
  const std::optional<Values> values = layout_->values.read_value(layout_->values.get_stamp());
  for (std::size_t index = 0; values && index < keys.size(); ++index) {
    if ((*values)[index] != absent_value) {
      settings[keys[index]] = std::to_string((*values)[index]);
    }
  }
  return settings;
}

void SettingsCopy::write_settings(const DiskContents& settings) {
  Values values{};
  std::ranges::transform(keys, values.begin(), [&](const char* key) {
    return settings.contains(key) ? read_integer(settings, key) : absent_value;
  });
  layout_->values.write_value(layout_->values.get_stamp() + 1, values);
}

}  // namespace zomara
