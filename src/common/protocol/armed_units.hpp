#pragma once

#include "common/protocol/table.pb.h"

namespace zomara {

/// Replaces a long `armed_units` by `armed_unit_mask`, so that a slice fits its datagram.
void pack_armed_units(wire::TableHeader& header);

/// Restores `armed_units`.
void unpack_armed_units(wire::TableHeader& header);

}  // namespace zomara
