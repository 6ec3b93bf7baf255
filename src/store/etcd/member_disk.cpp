#include "store/etcd/member_disk.hpp"

#include <fcntl.h>

#include <array>
#include <cstring>
#include <random>

#include <fmt/format.h>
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

constexpr std::string_view established_key = "established_foundings";
constexpr std::string_view pending_key = "pending_foundings";
constexpr std::string_view base_term_key = "minority_base_term";
constexpr std::string_view base_index_key = "minority_base_index";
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

FoundingIds read_ids(const TomlTable& table, std::string_view key) {
  FoundingIds ids;
  for (const std::string& text : table.get_strings(key)) {
    ids.insert(std::strtoull(text.c_str(), nullptr, 10));
  }
  return ids;
}

std::string format_ids(std::string_view key, const FoundingIds& ids) {
  return ids.empty() ? fmt::format("{} = []\n", key)
                     : fmt::format("{} = [\"{}\"]\n", key, fmt::join(ids, "\", \""));
}

}  // namespace

std::uint64_t draw_random_id() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(1, INT64_MAX)(source);
}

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
    state_.restore_id = static_cast<std::uint64_t>(table.get_integer("restore_id", {}, 0));
    if (table.contains(established_key)) {
      state_.history = {read_ids(table, established_key), read_ids(table, pending_key)};
      if (table.contains(base_term_key)) {
        state_.history->minority_base = {
            static_cast<std::uint64_t>(table.get_integer(base_term_key, {})),
            static_cast<std::uint64_t>(table.get_integer(base_index_key, {}))};
      }
    }
  } catch (const InputError& error) {
    if (version != format_version) {
      throw;
    }
    spdlog::error("{}; the disk counts as empty", error.what());
    state_ = {};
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
  std::string text = fmt::format(
      "format_version = {}\ngeneration = {}\ncontent = \"{}\"\n"
      "restore_term = {}\nhas_unmarked_loss = {}\n"
      "member_count = {}\npromised_term = {}\nrestore_id = {}\n",
      format_version, generation, to_string(state.content), state.restore_term,
      state.has_unmarked_loss, state.member_count, state.promised_term, state.restore_id);
  if (state.history) {
    text += format_ids(established_key, state.history->established) +
            format_ids(pending_key, state.history->pending);
    if (const std::optional<LogPosition>& base = state.history->minority_base) {
      text +=
          fmt::format("{} = {}\n{} = {}\n", base_term_key, base->term, base_index_key, base->index);
    }
  }
  write_durable_file(directory_ / state_file_name, append_checksum(text));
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
