#include "devices/daemon/stream_client.hpp"

#include <spdlog/spdlog.h>

#include "common/input/files.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;

constexpr std::size_t max_frame_size = 65'535;
/// A spontaneous PMU repeats its configuration once a minute.
constexpr Duration max_configuration_age = 65s;

}  // namespace

StreamClient::StreamClient(asio::io_context& context, const UtcClock& clock, StreamSession session,
                           const std::filesystem::path& runtime_directory,
                           SampleHandler handle_sample)
    : clock_(clock),
      session_(std::move(session)),
      configuration_path_(runtime_directory / fmt::format("stream-{}-{}",
                                                          session_.get_address().address,
                                                          session_.get_address().local_port)),
      handle_sample_(std::move(handle_sample)),
      is_tcp_(session_.get_address().scheme == "tcp"),
      device_(asio::ip::make_address(session_.get_address().address), session_.get_address().port),
      tcp_socket_(context),
      udp_socket_(context),
      buffer_(max_frame_size) {
  load_configuration();
}

void StreamClient::load_configuration() {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(configuration_path_, error);
  if (!error && std::chrono::file_clock::now() - write_time < max_configuration_age) {
    session_.handle_bytes(clock_.get_stream_time(), read_file(configuration_path_), output_);
  }
}

void StreamClient::save_configuration(const std::string& frame) {
  try {
    write_file(configuration_path_, frame);  // The runtime directory is in memory.
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

void StreamClient::maintain_connection() {
  if (!session_.needs_reconnection(clock_.get_now().grid)) {
    return;
  }
  output_ = {};
  session_.start_connection(clock_.get_stream_time(), output_);
  try {
    if (is_tcp_) {
      connect_tcp();
    } else {
      open_udp();
    }
  } catch (const boost::system::system_error& error) {
    session_.set_fault_cause(error.what());
  }
}

void StreamClient::connect_tcp() {
  tcp_socket_.close();
  tcp_socket_.async_connect({device_.address(), device_.port()},
                            [this, number = ++connection_number_](ErrorCode error) {
                              if (check_completion(error, number)) {
                                tcp_socket_.non_blocking(true, error);
                                perform_output();
                                receive_bytes();
                              }
                            });
}

/// The socket keeps its port, so that the PMU does not accumulate destinations.
void StreamClient::open_udp() {
  if (!udp_socket_.is_open()) {
    udp_socket_ = asio::ip::udp::socket(udp_socket_.get_executor(),
                                        {asio::ip::udp::v4(), session_.get_address().local_port});
    udp_socket_.non_blocking(true);
  }
  ++connection_number_;
  udp_socket_.cancel();
  perform_output();
  receive_bytes();
}

void StreamClient::receive_bytes() {
  const auto handle_completion = [this, number = connection_number_](const ErrorCode& error,
                                                                     std::size_t size) {
    if (!check_completion(error, number)) {
      return;
    }
    // A PMU may send from another port than the one on which it takes commands.
    if (is_tcp_ || sender_.address() == device_.address()) {
      session_.handle_bytes(clock_.get_stream_time(), {buffer_.data(), size}, output_);
      perform_output();
    }
    receive_bytes();
  };
  if (is_tcp_) {
    tcp_socket_.async_read_some(asio::buffer(buffer_), handle_completion);
  } else {
    udp_socket_.async_receive_from(asio::buffer(buffer_), sender_, handle_completion);
  }
}

void StreamClient::perform_output() {
  const StreamOutput output = std::exchange(output_, {});
  for (const StreamSample& sample : output.samples) {
    handle_sample_(sample);
  }
  if (output.configuration_frame) {
    save_configuration(*output.configuration_frame);
  }
  for (const std::string& frame : output.command_frames) {
    ErrorCode error;
    if (is_tcp_) {
      tcp_socket_.send(asio::buffer(frame), 0, error);
    } else {
      udp_socket_.send_to(asio::buffer(frame), device_, 0, error);
    }
    check_completion(error, connection_number_);
  }
}

bool StreamClient::check_completion(const ErrorCode& error, std::uint64_t connection_number) {
  if (connection_number != connection_number_) {
    return false;
  }
  if (error) {
    session_.set_fault_cause(error == asio::error::eof ? "the device closed the connection"
                                                       : error.message());
  }
  return !error;
}

}  // namespace zomara
