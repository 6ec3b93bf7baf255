#pragma once

#include <string_view>

#include "common/core/http_message.hpp"

namespace zomara {

/// Returns true if the value of an Accept-Encoding header lists gzip with a weight above 0.
bool accepts_gzip(std::string_view accept_encoding);

/// Encodes the body with gzip, unless it is too small to gain or too large to encode quickly.
void compress_response(HttpResponse& response);

}  // namespace zomara
