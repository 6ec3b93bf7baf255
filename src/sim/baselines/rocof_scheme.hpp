#pragma once

#include <memory>

#include "common/core/options.hpp"
#include "relay/decision/baseline_scheme.hpp"

namespace zomara {

/// The textbook baseline: the deficit is the local RoCoF times the tabled inertia, plus the load
/// that the voltage dip relieves. Further readings top it up while frequency still falls.
///
/// Returns null unless `options` select `Scheme::local_rocof` or `naive_independent_shares`.
std::unique_ptr<BaselineScheme> make_rocof_scheme(const SystemOptions& options);

}  // namespace zomara
