#pragma once

#include "coordinator/api/json.hpp"

namespace zomara::api {

Json encode_coverage(const Grid& grid, const std::vector<UnitCoverage>& coverage);

HttpResponse get_coverage(const ApiRequest& request);
SlowRead prepare_what_if(const ApiRequest& request);

}  // namespace zomara::api
