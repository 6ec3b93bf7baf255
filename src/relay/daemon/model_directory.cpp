#include "relay/daemon/model_directory.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/protocol/keys.hpp"
#include "common/protocol/model_transfer.hpp"
#include "model/signatures/response_model.hpp"

namespace zomara {

ModelDirectory::ModelDirectory(const std::filesystem::path& runtime_directory)
    : directory_(runtime_directory / "models") {
  ::mkdir(directory_.c_str(), S_IRWXU);
}

std::shared_ptr<const ResponseModel> ModelDirectory::find_model(const std::string& hash) {
  const std::filesystem::path path = get_model_path(hash);
  if (::access(path.c_str(), R_OK) != 0) {
    return nullptr;
  }
  try {
    const std::string file = read_file(path, max_model_size);
    const std::string_view named =
        std::string_view(file).substr(std::min(file.size(), hash.size()));
    return named.starts_with(hash) && file.starts_with(hash_content(named))
               ? parse_response_model(named.substr(hash.size()))
               : nullptr;
  } catch (const InputError&) {
    return nullptr;  // A relay with a newer table has removed it.
  }
}

/// The file has the hash of the rest, the hash of `content`, and the plain encoding. If every relay
/// of a host decompressed the model, their samples would wait.
void ModelDirectory::add_model(const std::string& hash, std::string_view content) {
  const std::shared_ptr<const ResponseModel> model = parse_response_model(content);
  if (!model) {
    return;
  }
  const std::string named =
      hash_content(content) + serialize_response_model(*model, ModelEncoding::plain);
  try {
    write_private_file(get_model_path(hash), hash_content(named) + named);
  } catch (const InputError& error) {
    spdlog::warn("cannot share the response model: {}", error.what());
  }
}

void ModelDirectory::remove_model(const std::string& hash) {
  ::unlink(get_model_path(hash).c_str());
  ::unlink(get_claim_path(hash).c_str());
}

GridTime ModelDirectory::get_claim_expiry(const std::string& hash) {
  struct stat status = {};
  ::stat(get_claim_path(hash).c_str(), &status);
  return GridTime(status.st_mtim.tv_sec * 1s + status.st_mtim.tv_nsec * 1ns);
}

void ModelDirectory::set_claim_expiry(const std::string& hash, GridTime expiry) {
  const FileDescriptor file(
      ::open(get_claim_path(hash).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  const timespec time{expiry.time_since_epoch() / 1s, expiry.time_since_epoch() % 1s / 1ns};
  ::futimens(file.get(), std::array{time, time}.data());
}

std::filesystem::path ModelDirectory::get_model_path(const std::string& hash) const {
  const std::vector<std::uint8_t> bytes(hash.begin(), hash.end());
  return directory_ / fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::filesystem::path ModelDirectory::get_claim_path(const std::string& hash) const {
  return get_model_path(hash) += ".claim";
}

}  // namespace zomara
