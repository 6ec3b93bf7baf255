#include "common/http/compression.hpp"

#include <zlib.h>

#include <algorithm>

#include <boost/beast/http/rfc7230.hpp>

namespace zomara {
namespace {

constexpr std::size_t min_compressed_size = 1'400;  // One packet.
/// Encoding this much occupies the server's only thread for about 5 ms.
constexpr std::size_t max_compressed_size = 1'000'000;
constexpr int gzip_window_bits = 16 + MAX_WBITS;
constexpr int default_memory_level = 8;

}  // namespace

bool accepts_gzip(std::string_view accept_encoding) {
  namespace beast = boost::beast;
  for (const auto& [name, parameters] :
       beast::http::ext_list({accept_encoding.data(), accept_encoding.size()})) {
    if (beast::iequals(name, "gzip")) {
      return std::none_of(parameters.begin(), parameters.end(), [](const auto& weight) {
        return weight.second.find_first_not_of("0.") == beast::string_view::npos;
      });
    }
  }
  return false;
}

void compress_response(HttpResponse& response) {
  std::string& body = response.body;
  z_stream stream{};
  if (body.size() < min_compressed_size || body.size() > max_compressed_size ||
      deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, gzip_window_bits, default_memory_level,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    return;
  }
  std::string encoded(body.size(), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(body.data());
  stream.next_out = reinterpret_cast<Bytef*>(encoded.data());
  stream.avail_in = stream.avail_out = body.size();
  if (deflate(&stream, Z_FINISH) == Z_STREAM_END) {
    encoded.resize(stream.total_out);
    body = std::move(encoded);
    response.headers.emplace_back("Content-Encoding", "gzip");
    response.headers.emplace_back("Vary", "Accept-Encoding");
  }
  deflateEnd(&stream);
}

}  // namespace zomara
