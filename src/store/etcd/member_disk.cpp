#include "store/etcd/member_disk.hpp"

#include <fcntl.h>

#include <array>
#include <cstring>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/core/ids.hpp"
#include "common/input/files.hpp"
#include "common/input/toml_table.hpp"
#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t format_version = 1;
constexpr const char* state_file_name = "member.toml";
constexpr std::string_view directory_prefix = "etcd-";
constexpr std::array<std::string_view, 4> content_names{"empty", "bootstrap", "replica",
                                                        "restored"};

constexpr std::string_view checksum_prefix = "checksum = ";

std::string append_checksum(const std::string& text) {
  return fmt::format("{}{}{}\n", text, checksum_prefix, compute_value_checksum(text));
}

void sync_path(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  // A running etcd may have removed a temporary file since it was listed.
  if (file.is_valid() ? ::fsync(file.get()) != 0 : errno != ENOENT) {
    throw InputError("{}: cannot sync: {}", path.string(), std::strerror(errno));
  }
}

/// etcd syncs its files, but not every directory that leads to them.
void sync_tree(const fs::path& directory) {
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    sync_path(entry.path());
  }
  sync_path(directory);
  sync_path(directory.parent_path());
}

std::int64_t find_newest_generation(const fs::path& directory) {
  std::int64_t generation = 0;
  for (const auto& entry : fs::directory_iterator(directory)) {
    if (const std::string name = entry.path().filename(); name.starts_with(directory_prefix)) {
      generation = std::max<std::int64_t>(
          generation, std::strtoll(&name[directory_prefix.size()], nullptr, 10));
    }
  }
  return generation;
}

}  // namespace

std::string_view to_string(DiskContent content) { return content_names.at(to_index(content)); }

MemberDisk::MemberDisk(const fs::path& directory) : directory_(fs::absolute(directory)) {
  if (fs::create_directories(directory_)) {
    sync_tree(directory_);
  }
  if (!fs::exists(directory_ / state_file_name)) {
    return;
  }
  // An unreadable file is not a damaged one.
  const std::string text = read_file(directory_ / state_file_name);
  std::int64_t version = format_version;
  try {
    // An earlier release wrote no checksum.
    if (const std::size_t offset = text.find(checksum_prefix);
        offset != std::string::npos && text != append_checksum(text.substr(0, offset))) {
      throw InputError("{}: the checksum does not match", (directory_ / state_file_name).string());
    }
    const TomlTable table = TomlTable::load(directory_ / state_file_name);
    version = table.get_integer("format_version", {});
    if (version != format_version) {
      table.throw_error("format_version",
                        fmt::format("format_version is {}, expected {}", version, format_version));
    }
    generation_ = table.get_integer("generation", {});
    state_ = {to_id<DiskContent>(table.get_choice("content", content_names)),
              static_cast<std::uint64_t>(table.get_integer("restore_term", {}, 0)),
              table.get_boolean("has_unmarked_loss", false),
              static_cast<std::uint32_t>(table.get_integer("member_count", {}, 0)),
              static_cast<std::uint64_t>(table.get_integer("promised_term", {}, 0))};
  } catch (const InputError& error) {
    if (version != format_version) {
      throw;
    }
    spdlog::error("{}; the disk counts as empty", error.what());
    generation_ = find_newest_generation(directory_);  // It stays until it is replaced.
  }
}

fs::path MemberDisk::prepare_replacement() const {
  remove_unused_directories();
  return get_directory(generation_ + 1);
}

void MemberDisk::commit_replacement(const DiskState& state) {
  sync_tree(get_directory(generation_ + 1));
  save_state(generation_ + 1, state);
  remove_unused_directories();
}

fs::path MemberDisk::get_directory(std::int64_t generation) const {
  return directory_ / fmt::format("{}{}", directory_prefix, generation);
}

void MemberDisk::save_state(std::int64_t generation, const DiskState& state) {
  write_durable_file(directory_ / state_file_name,
                     append_checksum(fmt::format(
                         "format_version = {}\ngeneration = {}\ncontent = \"{}\"\n"
                         "restore_term = {}\nhas_unmarked_loss = {}\n"
                         "member_count = {}\npromised_term = {}\n",
                         format_version, generation, to_string(state.content), state.restore_term,
                         state.has_unmarked_loss, state.member_count, state.promised_term)));
  generation_ = generation;
  state_ = state;
}

void MemberDisk::remove_unused_directories() const {
  for (const auto& entry : fs::directory_iterator(directory_)) {
    if (entry.path().filename().string().starts_with(directory_prefix) &&
        entry.path() != get_replica_directory()) {
      fs::remove_all(entry.path());
    }
  }
}

}  // namespace zomara
