#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "devices/daemon/utc_clock.hpp"
#include "devices/streams/stream_session.hpp"
#include "devices/streams/telemetry_source.hpp"

namespace zomara {

/// Drives one `StreamSession` over TCP, UDP or both. It never blocks. Use it only on `context`'s
/// thread.
class StreamClient : public TelemetrySource {
 public:
  StreamClient(boost::asio::io_context& context, const UtcClock& clock, StreamSession session,
               const std::filesystem::path& runtime_directory, SampleHandler handle_sample);

  void maintain_connection() override;
  std::optional<DeviceFault> find_fault(GridTime now) const override {
    return session_.find_fault(now);
  }
  bool forbids_clock_reset(GridTime now) const override {
    return session_.forbids_clock_reset(now);
  }
  bool has_confirmed_clock() const override { return session_.has_confirmed_clock(); }

 private:
  using ErrorCode = boost::system::error_code;

  void load_configuration();
  void save_configuration(const std::string& frame);
  void connect_tcp();
  void open_udp();
  void open_data_socket();
  void receive_bytes();
  void receive_data();
  void perform_output();
  /// Returns false after an error, or if `connection_number` has been replaced.
  bool check_completion(const ErrorCode& error, std::uint64_t connection_number);

  const UtcClock& clock_;
  StreamSession session_;
  std::filesystem::path configuration_path_;
  SampleHandler handle_sample_;
  StreamOutput output_;
  bool is_tcp_;
  bool is_connecting_ = false;
  bool is_port_in_use_ = false;  ///< The previous gateway may be about to release it.
  boost::asio::ip::udp::endpoint device_;
  boost::asio::ip::udp::endpoint sender_;
  boost::asio::ip::tcp::socket tcp_socket_;
  boost::asio::ip::udp::socket udp_socket_;
  boost::asio::ip::udp::socket data_socket_;  ///< See `DeviceAddress::has_data_socket`.
  boost::asio::ip::udp::endpoint data_sender_;
  std::uint64_t connection_number_ = 0;
  std::vector<char> buffer_;
  std::vector<char> data_buffer_;
};

}  // namespace zomara
