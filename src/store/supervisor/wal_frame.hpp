#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <string>

#include "store/supervisor/wal.pb.h"

namespace zomara {

/// Reads the next record of a log segment and advances the running `checksum`. Returns nothing at
/// the end of the data, and at a torn or corrupt record.
std::optional<wal::Record> read_wal_frame(std::istream& segment, std::uint32_t& checksum);

/// Returns the bytes of a record that holds `data`, and advances the running `checksum`.
std::string encode_wal_frame(wal::Record::Type type, const std::string& data,
                             std::uint32_t& checksum);

}  // namespace zomara
