#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/protocol/bit_stream.hpp"

// A table of integers whose consecutive rows with an equal first column are one source's samples.
// A source's first row is stored as its difference from the previous source's first row, and each
// later row as its difference from the row before. Each of those two kinds of row has one width for
// each column, so a column that does not vary takes no bits in any row.

namespace zomara {

/// Limits the work that one datagram can cause.
inline constexpr std::size_t max_delta_row_count = 1024;

/// `cells` holds up to `max_delta_row_count` rows of `column_count` values.
void write_delta_table(std::span<const std::int64_t> cells, std::size_t column_count,
                       BitWriter& writer);

/// Returns nothing for a table that is truncated or has too many rows.
std::optional<std::vector<std::int64_t>> read_delta_table(std::size_t column_count,
                                                          BitReader& reader);

}  // namespace zomara
