#pragma once

#include "coordinator/api/route.hpp"

namespace zomara::api {

HttpResponse get_incident_report(const ApiRequest& request);
HttpResponse get_incident_comtrade(const ApiRequest& request);

}  // namespace zomara::api
