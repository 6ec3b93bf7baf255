#pragma once

#include "common/core/grid.hpp"

namespace zomara {

/// Marks an IED as a gateway's in an SCD file.
inline constexpr std::string_view icd_manufacturer = "Zomara";

/// Returns the ICD file of a gateway that operates the sheddable feeders of `substation_names`,
/// with one control block for each substation. Throws `InputError` for an unknown or repeated name,
/// and for a substation with no such feeder.
std::string format_icd(const Grid& grid, const std::vector<std::string>& substation_names);

}  // namespace zomara
