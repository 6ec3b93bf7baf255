#include "devices/daemon/stream_client.hpp"

#include <spdlog/spdlog.h>
#include <boost/asio/ip/multicast.hpp>

#include "common/input/files.hpp"

namespace zomara {
namespace {

namespace asio = boost::asio;

constexpr std::size_t max_frame_size = 65'535;
/// A spontaneous PMU repeats its configuration once a minute.
constexpr Duration max_configuration_age = 65s;

/// Multicast streams can share an address and a port.
std::string get_configuration_name(const DeviceAddress& stream) {
  const std::string name = fmt::format("stream-{}-{}", stream.address, stream.local_port);
  return stream.group.empty() ? name : fmt::format("{}-{}-{}", name, stream.group, stream.id);
}

/// Returns the address of the interface that the routing table selects for `device`.
asio::ip::address_v4 find_interface_address(const asio::ip::udp::socket::executor_type& executor,
                                            const asio::ip::udp::endpoint& device) {
  asio::ip::udp::socket socket(executor);
  socket.connect(device);
  return socket.local_endpoint().address().to_v4();
}

}  // namespace

StreamClient::StreamClient(asio::io_context& context, const UtcClock& clock, StreamSession session,
                           const std::filesystem::path& runtime_directory,
                           SampleHandler handle_sample)
    : clock_(clock),
      session_(std::move(session)),
      configuration_path_(runtime_directory / get_configuration_name(session_.get_address())),
      handle_sample_(std::move(handle_sample)),
      is_tcp_(session_.get_address().scheme == "tcp"),
      device_(asio::ip::make_address(session_.get_address().address), session_.get_address().port),
      tcp_socket_(context),
      udp_socket_(context),
      data_socket_(context),
      buffer_(max_frame_size),
      data_buffer_(session_.get_address().has_data_socket() ? max_frame_size : 0) {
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
  if (!std::exchange(is_port_in_use_, false) &&
      !session_.needs_reconnection(clock_.get_now().grid)) {
    return;
  }
  output_ = {};
  session_.start_connection(clock_.get_stream_time(), output_);
  ++connection_number_;
  try {
    if (session_.get_address().has_data_socket()) {
      open_data_socket();
    }
    if (is_tcp_) {
      connect_tcp();
    } else {
      open_udp();
    }
  } catch (const boost::system::system_error& error) {
    session_.set_fault_cause(error.what());
    is_port_in_use_ = error.code() == asio::error::address_in_use;
  }
}

void StreamClient::connect_tcp() {
  tcp_socket_.close();
  is_connecting_ = true;
  tcp_socket_.async_connect({device_.address(), device_.port()},
                            [this, number = connection_number_](ErrorCode error) {
                              if (check_completion(error, number)) {
                                tcp_socket_.non_blocking(true, error);
                                is_connecting_ = false;
                                perform_output();
                                receive_bytes();
                              }
                            });
}

/// The socket keeps its port, so that the PMU does not accumulate destinations.
void StreamClient::open_udp() {
  if (!udp_socket_.is_open()) {
    const DeviceAddress& stream = session_.get_address();
    const std::uint16_t port = stream.has_data_socket() ? 0 : stream.local_port;
    udp_socket_ = asio::ip::udp::socket(udp_socket_.get_executor(), {asio::ip::udp::v4(), port});
    udp_socket_.non_blocking(true);
  }
  udp_socket_.cancel();
  perform_output();
  receive_bytes();
}

/// A new socket joins the group again, in case a switch or the interface has lost the membership.
void StreamClient::open_data_socket() {
  const DeviceAddress& stream = session_.get_address();
  const auto address =
      stream.group.empty() ? asio::ip::address_v4::any() : asio::ip::make_address_v4(stream.group);
  data_socket_.close();
  data_socket_.open(asio::ip::udp::v4());
  data_socket_.set_option(asio::socket_base::reuse_address(address.is_multicast()));
  data_socket_.bind({address, stream.local_port});
  if (address.is_multicast()) {
    data_socket_.set_option(asio::ip::multicast::join_group(
        address, find_interface_address(data_socket_.get_executor(), device_)));
  }
  receive_data();
}

void StreamClient::receive_data() {
  data_socket_.async_receive_from(
      asio::buffer(data_buffer_), data_sender_,
      [this, number = connection_number_](const ErrorCode& error, std::size_t size) {
        if (!check_completion(error, number)) {
          return;
        }
        if (data_sender_.address() == device_.address()) {
          session_.handle_datagram(clock_.get_stream_time(), {data_buffer_.data(), size}, output_);
          perform_output();
        }
        receive_data();
      });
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
  StreamOutput output = std::exchange(output_, {});
  // UDP data can arrive before the connection that takes the commands is open.
  if (is_connecting_) {
    std::swap(output.command_frames, output_.command_frames);
    output_.command_frames.resize(std::min<std::size_t>(output_.command_frames.size(), 1));
  }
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
