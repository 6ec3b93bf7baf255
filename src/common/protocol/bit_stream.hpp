#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

namespace zomara {

/// The bits that hold a width from 1 to 64.
inline constexpr int width_bit_count = 6;

/// Appends bit fields, least significant bit first.
class BitWriter {
 public:
  /// `value` fits in `bit_count`, which is at most 64.
  void write_bits(std::uint64_t value, int bit_count) {
    if (bit_count > 32) {
      write_bits(value & UINT32_MAX, 32);
      return write_bits(value >> 32, bit_count - 32);
    }
    pending_bits_ |= value << pending_count_;
    for (pending_count_ += bit_count; pending_count_ >= 8; pending_count_ -= 8) {
      bytes_.push_back(static_cast<char>(pending_bits_));
      pending_bits_ >>= 8;
    }
  }

  /// Writes the width of `value`, and then its bits.
  void write_number(std::uint64_t value) {
    const int width = std::max<int>(std::bit_width(value), 1);
    write_bits(width - 1, width_bit_count);
    write_bits(value, width);
  }

  /// Pads the last byte with zeros.
  std::string take_bytes() && {
    write_bits(0, 7);
    return std::move(bytes_);
  }

 private:
  std::string bytes_;
  std::uint64_t pending_bits_ = 0;
  int pending_count_ = 0;
};

/// Reads what a `BitWriter` has written. Past the end it returns zeros and is no longer valid.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  std::uint64_t read_bits(int bit_count) {
    if (bit_count > 32) {
      const std::uint64_t low_bits = read_bits(32);
      return low_bits | read_bits(bit_count - 32) << 32;
    }
    for (; pending_count_ < bit_count; pending_count_ += 8, ++offset_) {
      const std::uint8_t byte = offset_ < bytes_.size() ? bytes_[offset_] : 0;
      pending_bits_ |= std::uint64_t{byte} << pending_count_;
    }
    const std::uint64_t value = pending_bits_ & ((std::uint64_t{1} << bit_count) - 1);
    pending_bits_ >>= bit_count;
    pending_count_ -= bit_count;
    return value;
  }

  std::uint64_t read_number() {
    return read_bits(static_cast<int>(read_bits(width_bit_count)) + 1);
  }

  bool is_valid() const { return offset_ <= bytes_.size(); }
  bool is_at_end() const { return offset_ == bytes_.size(); }

 private:
  std::string_view bytes_;
  std::size_t offset_ = 0;
  std::uint64_t pending_bits_ = 0;
  int pending_count_ = 0;
};

}  // namespace zomara
