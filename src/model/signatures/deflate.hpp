#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace zomara {

/// The repetitions that `deflate_bytes` searches for. A search for `runs` of one byte is faster.
enum class DeflateMatching : std::uint8_t { runs, strings };

/// Returns a zlib stream.
std::string deflate_bytes(std::string_view bytes, DeflateMatching matching);

/// Returns nothing unless `stream` is a whole zlib stream of at most `max_size` bytes.
std::optional<std::string> inflate_bytes(std::string_view stream, std::size_t max_size);

}  // namespace zomara
