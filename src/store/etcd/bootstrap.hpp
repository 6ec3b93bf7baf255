#pragma once

#include <filesystem>

namespace zomara {

/// Creates `data_directory` and permits its member to take part in forming a new, empty store.
/// Call it once for each member. The permission ends when the member first holds a log, so a disk
/// that is emptied or rolled back later never forms a second store.
/// Throws `InputError` if the directory already holds store data.
void bootstrap_store_member(const std::filesystem::path& data_directory);

}  // namespace zomara
