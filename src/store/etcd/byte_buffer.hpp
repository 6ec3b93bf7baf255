#pragma once

#include <string>

#include <grpcpp/support/byte_buffer.h>

namespace zomara {

inline grpc::ByteBuffer to_byte_buffer(const std::string& bytes) {
  const grpc::Slice slice(bytes);
  return {&slice, 1};
}

inline std::string to_bytes(const grpc::ByteBuffer& buffer) {
  grpc::Slice slice;
  return buffer.DumpToSingleSlice(&slice).ok() ? std::string(slice.begin(), slice.end()) : "";
}

}  // namespace zomara
