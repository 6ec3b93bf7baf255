#pragma once

#include <memory>

#include <boost/asio/io_context.hpp>

#include "common/config/node_config.hpp"
#include "devices/breakers/breaker_driver.hpp"
#include "devices/daemon/goose_station.hpp"
#include "devices/daemon/utc_clock.hpp"
#include "devices/points/host_points.hpp"
#include "devices/streams/telemetry_source.hpp"

// The only part of the gateway that selects a protocol.

namespace zomara {

/// Every row of `rows` names the same `breaker_device`.
std::unique_ptr<BreakerDriver> make_breaker_driver(const std::vector<FeederPoints>& rows,
                                                   GooseStation& goose, BreakerPort& port);

/// Every row of `rows` names the same `stream`.
std::unique_ptr<TelemetrySource> make_telemetry_source(
    const PointRows& rows, const NodeConfig& config, boost::asio::io_context& context,
    const UtcClock& clock, TelemetrySource::SampleHandler handle_sample);

}  // namespace zomara
