#include "devices/daemon/protocols.hpp"

#include "devices/daemon/stream_client.hpp"
#include "devices/modbus/modbus_driver.hpp"

namespace zomara {

std::unique_ptr<BreakerDriver> make_breaker_driver(const std::vector<FeederPoints>& rows,
                                                   GooseStation& goose, BreakerPort& port) {
  if (rows.front().goose_breaker) {
    return goose.make_driver(port);
  }
  return std::make_unique<ModbusDriver>(rows, port, connect_modbus_device);
}

std::unique_ptr<TelemetrySource> make_telemetry_source(
    const PointRows& rows, const NodeConfig& config, boost::asio::io_context& context,
    const UtcClock& clock, TelemetrySource::SampleHandler handle_sample) {
  return std::make_unique<StreamClient>(context, clock,
                                        StreamSession(rows, config.options, clock.get_now().grid),
                                        config.runtime_directory, std::move(handle_sample));
}

}  // namespace zomara
