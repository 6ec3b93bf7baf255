#include "model/signatures/deflate.hpp"

#define ZLIB_CONST
#include <zlib.h>

#include <memory>
#include <new>

namespace zomara {

std::string deflate_bytes(std::string_view bytes, DeflateMatching matching) {
  // A block, which has its own Huffman code, then has 8,192 symbols.
  constexpr int memory_level = 7;
  z_stream stream{};
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS, memory_level,
                   matching == DeflateMatching::runs ? Z_RLE : Z_DEFAULT_STRATEGY) != Z_OK) {
    throw std::bad_alloc();
  }
  std::string result(deflateBound(&stream, bytes.size()), '\0');
  stream.next_in = reinterpret_cast<const Bytef*>(bytes.data());
  stream.avail_in = bytes.size();
  stream.next_out = reinterpret_cast<Bytef*>(result.data());
  stream.avail_out = result.size();
  deflate(&stream, Z_FINISH);
  result.resize(stream.total_out);
  deflateEnd(&stream);
  return result;
}

std::optional<std::string> inflate_bytes(std::string_view stream, std::size_t max_size) {
  // Most of it stays untouched.
  const auto bytes = std::make_unique_for_overwrite<char[]>(max_size);
  uLongf size = max_size;
  if (uncompress(reinterpret_cast<Bytef*>(bytes.get()), &size,
                 reinterpret_cast<const Bytef*>(stream.data()), stream.size()) != Z_OK) {
    return std::nullopt;
  }
  return std::string(bytes.get(), size);
}

}  // namespace zomara
