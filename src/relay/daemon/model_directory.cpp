#include "relay/daemon/model_directory.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <utility>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/core/grid.hpp"
#include "common/input/files.hpp"
#include "common/protocol/keys.hpp"
#include "common/protocol/model_transfer.hpp"
#include "common/transport/shared_file.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {

struct ModelIndexLayout {
  static constexpr std::uint64_t current_version = 1;

  struct Slot {
    /// The key of a model's hash, with its writer's feeder index in the low bits. 0 if empty.
    std::atomic<std::uint64_t> entry;
    std::atomic<std::int64_t> claim_expiry_ns;
  };

  std::atomic<std::uint64_t> version;
  /// A model evicts another of its slot, whose relays then fetch it again.
  std::array<Slot, 4096> slots;
};

namespace {

constexpr int writer_bit_count = 20;
constexpr std::uint64_t writer_mask = (1 << writer_bit_count) - 1;
static_assert(max_feeder_count <= writer_mask);

/// The first bits of `hash`, above `writer_mask`. The highest is set, so that no entry is 0.
std::uint64_t get_key(const std::string& hash) {
  std::uint64_t bits = 0;
  hash.copy(reinterpret_cast<char*>(&bits), sizeof(bits));
  return (bits | std::uint64_t{1} << 63) & ~writer_mask;
}

ModelIndexLayout::Slot& get_slot(ModelIndexLayout& index, const std::string& hash) {
  return index.slots[(get_key(hash) >> writer_bit_count) % index.slots.size()];
}

/// Returns 0 unless the index has `hash`.
std::uint64_t find_entry(ModelIndexLayout& index, const std::string& hash) {
  const std::uint64_t entry = get_slot(index, hash).entry;
  return (entry & ~writer_mask) == get_key(hash) ? entry : 0;
}

struct MappedFile {
  std::shared_ptr<void> mapping;
  std::string_view bytes;
};

/// The result is empty if the file is missing or above `max_model_size`. A model's file is replaced
/// or removed, but never changed, so the mapping keeps its content.
MappedFile map_file(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status = {};
  if (!file.is_valid() || ::fstat(file.get(), &status) != 0 ||
      std::cmp_greater(status.st_size, max_model_size)) {
    return {};
  }
  const auto size = static_cast<std::size_t>(status.st_size);
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  if (address == MAP_FAILED) {
    return {};
  }
  return {std::shared_ptr<void>(address, [size](void* start) { ::munmap(start, size); }),
          {static_cast<const char*>(address), size}};
}

/// Returns `model` with its responses in `file`, if that ends in an aligned copy of them.
std::shared_ptr<const ResponseModel> share_responses(std::shared_ptr<const ResponseModel> model,
                                                     const MappedFile& file) {
  const std::string_view responses(reinterpret_cast<const char*>(model->incident_responses.data()),
                                   model->incident_responses.size() * sizeof(IncidentResponse));
  if (file.bytes.size() % alignof(IncidentResponse) != 0 || !file.bytes.ends_with(responses)) {
    return model;
  }
  const char* first = file.bytes.data() + file.bytes.size() - responses.size();
  return std::make_shared<ResponseModel>(ResponseModel{
      .grid = model->grid,
      .mapped_responses = {file.mapping, reinterpret_cast<const IncidentResponse*>(first)}});
}

}  // namespace

ModelDirectory::ModelDirectory(const std::filesystem::path& runtime_directory, FeederId feeder)
    : directory_(runtime_directory / "models"), feeder_(feeder) {
  try {
    index_ = map_shared_file<ModelIndexLayout>(runtime_directory / "model-index");
  } catch (const InputError& error) {
    spdlog::warn("cannot share response models: {}", error.what());
  }
  ::mkdir(directory_.c_str(), S_IRWXU);
  ::mkdir(get_model_path(to_index(feeder)).parent_path().c_str(), S_IRWXU);
}

std::shared_ptr<const ResponseModel> ModelDirectory::find_model(const std::string& hash) {
  const std::uint64_t entry = index_ ? find_entry(*index_, hash) : 0;
  if (entry == 0) {
    return nullptr;
  }
  const MappedFile file = map_file(get_model_path(entry));
  std::string_view content = file.bytes.substr(std::min(file.bytes.size(), hash.size()));
  if (!content.starts_with(hash) || !file.bytes.starts_with(hash_content(content))) {
    return nullptr;
  }
  content.remove_prefix(std::min(content.size(), content.find_first_not_of('\0', hash.size())));
  std::shared_ptr<const ResponseModel> model = parse_response_model(content);
  return model ? share_responses(std::move(model), file) : nullptr;
}

/// The file has the hash of the rest, the hash of `content`, zeros that align its end, and the
/// plain encoding. If every relay of a host decompressed the model, their samples would wait.
void ModelDirectory::add_model(const std::string& hash, std::string_view content) {
  const std::shared_ptr<const ResponseModel> model =
      index_ ? parse_response_model(content) : nullptr;
  if (!model) {
    return;
  }
  const std::string plain = serialize_response_model(*model, ModelEncoding::plain);
  const std::string content_hash = hash_content(content);
  const std::size_t padding_size =
      (0 - 2 * content_hash.size() - plain.size()) % alignof(IncidentResponse);
  const std::string named = content_hash + std::string(padding_size, '\0') + plain;
  const std::uint64_t entry = get_key(hash) | to_index(feeder_);
  try {
    write_private_file(get_model_path(entry), hash_content(named) + named);
  } catch (const InputError& error) {
    spdlog::warn("cannot share the response model: {}", error.what());
    return;
  }
  const std::uint64_t evicted_entry = get_slot(*index_, hash).entry.exchange(entry);
  if (evicted_entry != 0 && evicted_entry != entry) {
    ::unlink(get_model_path(evicted_entry).c_str());
  }
}

void ModelDirectory::remove_model(const std::string& hash) {
  set_claim_expiry(hash, {});
  std::uint64_t entry = index_ ? find_entry(*index_, hash) : 0;
  if (entry != 0 && get_slot(*index_, hash).entry.compare_exchange_strong(entry, 0)) {
    ::unlink(get_model_path(entry).c_str());
  }
}

GridTime ModelDirectory::get_claim_expiry(const std::string& hash) {
  return index_ ? to_grid_time(get_slot(*index_, hash).claim_expiry_ns) : GridTime();
}

void ModelDirectory::set_claim_expiry(const std::string& hash, GridTime expiry) {
  if (index_) {
    get_slot(*index_, hash).claim_expiry_ns = to_nanoseconds(expiry);
  }
}

std::filesystem::path ModelDirectory::get_model_path(std::uint64_t entry) const {
  return directory_ / fmt::format("{}/{:x}", entry & writer_mask, entry >> writer_bit_count);
}

}  // namespace zomara
