#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace zomara {

/// The bits that hold a width from 1 to 64.
inline constexpr int width_bit_count = 6;

static_assert(std::endian::native == std::endian::little);

/// Appends bit fields, least significant bit first.
class BitWriter {
 public:
  /// `expected_size` is the bytes to reserve.
  explicit BitWriter(std::size_t expected_size = 0) { bytes_.reserve(expected_size); }

  /// `value` fits in `bit_count`, which is at most 64.
  void write_bits(std::uint64_t value, int bit_count) {
    pending_bits_ |= value << pending_count_;
    pending_count_ += bit_count;
    if (pending_count_ >= 64) {
      append_pending_bytes(sizeof(pending_bits_));
      pending_count_ -= 64;
      pending_bits_ = pending_count_ == 0 ? 0 : value >> (bit_count - pending_count_);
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
    append_pending_bytes((pending_count_ + 7) / 8);
    return std::move(bytes_);
  }

 private:
  void append_pending_bytes(std::size_t byte_count) {
    bytes_.append(std::bit_cast<std::array<char, 8>>(pending_bits_).data(), byte_count);
  }

  std::string bytes_;
  std::uint64_t pending_bits_ = 0;
  int pending_count_ = 0;  ///< Below 64.
};

/// Reads what a `BitWriter` has written. Past the end it returns zeros and is no longer valid.
class BitReader {
 public:
  explicit BitReader(std::string_view bytes) : bytes_(bytes) {}

  std::uint64_t read_bits(int bit_count) {
    if (bit_count <= 32) {
      return read_short_field(bit_count);
    }
    const std::uint64_t low_bits = read_short_field(32);
    return low_bits | read_short_field(bit_count - 32) << 32;
  }

  std::uint64_t read_number() {
    return read_bits(static_cast<int>(read_bits(width_bit_count)) + 1);
  }

  bool is_valid() const { return bit_offset_ <= 8 * bytes_.size(); }
  bool is_at_end() const { return (bit_offset_ + 7) / 8 == bytes_.size(); }

 private:
  /// `bit_count` is at most 32.
  std::uint64_t read_short_field(int bit_count) {
    const std::size_t offset = bit_offset_ / 8;
    std::uint64_t word = 0;
    if (offset + sizeof(word) <= bytes_.size()) {
      std::memcpy(&word, bytes_.data() + offset, sizeof(word));
    } else {
      for (std::size_t index = offset; index < bytes_.size(); ++index) {
        word |= std::uint64_t{static_cast<std::uint8_t>(bytes_[index])} << 8 * (index - offset);
      }
    }
    word >>= bit_offset_ % 8;
    bit_offset_ += bit_count;
    return word & ((std::uint64_t{1} << bit_count) - 1);
  }

  std::string_view bytes_;
  std::size_t bit_offset_ = 0;
};

}  // namespace zomara
