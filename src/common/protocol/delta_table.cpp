#include "common/protocol/delta_table.hpp"

#include <array>

#include <boost/container/small_vector.hpp>

namespace zomara {
namespace {

/// The offset in the cells of a row, and of the row that it is relative to.
struct RowPair {
  std::size_t offset;
  std::size_t reference_offset;
};

/// The first rows of every source but the first, and then all later rows.
using RowGroup = boost::container::small_vector<RowPair, 32>;
using RowGroups = std::array<RowGroup, 2>;

/// Zigzag coding of the difference, modulo 2^64.
std::uint64_t encode_difference(std::int64_t value, std::int64_t reference) {
  const std::uint64_t difference = static_cast<std::uint64_t>(value) - reference;
  return difference << 1 ^ (0 - (difference >> 63));
}

std::int64_t apply_difference(std::uint64_t code, std::int64_t reference) {
  return static_cast<std::int64_t>((code >> 1 ^ (0 - (code & 1))) + reference);
}

/// `is_new_source(offset)` is called once for each row after the first, in order.
template <typename Predicate>
RowGroups group_rows(std::size_t cell_count, std::size_t column_count, Predicate is_new_source) {
  RowGroups groups;
  std::size_t source_offset = 0;
  for (std::size_t offset = column_count; offset < cell_count; offset += column_count) {
    if (is_new_source(offset)) {
      groups[0].push_back({offset, source_offset});
      source_offset = offset;
    } else {
      groups[1].push_back({offset, offset - column_count});
    }
  }
  return groups;
}

/// The first bit says whether any difference is not 0, and the second whether they vary.
void write_column(const std::int64_t* column, const RowGroup& rows, BitWriter& writer) {
  const auto get_code = [column](const RowPair& row) {
    return encode_difference(column[row.offset], column[row.reference_offset]);
  };
  const std::uint64_t first_code = get_code(rows.front());
  std::uint64_t all_bits = 0;
  bool is_varying = false;
  for (const RowPair& row : rows) {
    all_bits |= get_code(row);
    is_varying |= get_code(row) != first_code;
  }
  if (all_bits == 0) {
    return writer.write_bits(0, 1);
  }
  writer.write_bits(is_varying ? 0b11 : 0b01, 2);
  if (!is_varying) {
    return writer.write_number(first_code);
  }
  const auto width = static_cast<int>(std::bit_width(all_bits));
  writer.write_bits(width - 1, width_bit_count);
  for (const RowPair& row : rows) {
    writer.write_bits(get_code(row), width);
  }
}

void read_column(std::int64_t* column, const RowGroup& rows, BitReader& reader) {
  const bool has_difference = reader.read_bits(1) != 0;
  const bool is_varying = has_difference && reader.read_bits(1) != 0;
  const int width = is_varying ? static_cast<int>(reader.read_bits(width_bit_count)) + 1 : 0;
  const std::uint64_t shared_code = has_difference && !is_varying ? reader.read_number() : 0;
  for (const RowPair& row : rows) {
    column[row.offset] = apply_difference(is_varying ? reader.read_bits(width) : shared_code,
                                          column[row.reference_offset]);
  }
}

}  // namespace

void write_delta_table(std::span<const std::int64_t> cells, std::size_t column_count,
                       BitWriter& writer) {
  writer.write_number(cells.size() / column_count);
  const RowGroups groups = group_rows(cells.size(), column_count, [&](std::size_t offset) {
    const bool is_new_source = cells[offset] != cells[offset - column_count];
    writer.write_bits(is_new_source ? 1 : 0, 1);
    return is_new_source;
  });
  for (std::size_t column = 0; column < std::min(column_count, cells.size()); ++column) {
    writer.write_bits(cells[column] != 0 ? 1 : 0, 1);
    if (cells[column] != 0) {
      writer.write_number(encode_difference(cells[column], 0));
    }
    for (const RowGroup& rows : groups) {
      if (!rows.empty()) {
        write_column(&cells[column], rows, writer);
      }
    }
  }
}

std::optional<std::vector<std::int64_t>> read_delta_table(std::size_t column_count,
                                                          BitReader& reader) {
  const std::uint64_t row_count = reader.read_number();
  if (row_count > max_delta_row_count) {
    return std::nullopt;
  }
  std::vector<std::int64_t> cells(row_count * column_count);
  const RowGroups groups = group_rows(
      cells.size(), column_count, [&](std::size_t /*offset*/) { return reader.read_bits(1) != 0; });
  for (std::size_t column = 0; column < std::min(column_count, cells.size()); ++column) {
    cells[column] = reader.read_bits(1) != 0 ? apply_difference(reader.read_number(), 0) : 0;
    for (const RowGroup& rows : groups) {
      if (!rows.empty()) {
        read_column(&cells[column], rows, reader);
      }
    }
  }
  return reader.is_valid() ? std::optional(std::move(cells)) : std::nullopt;
}

}  // namespace zomara
