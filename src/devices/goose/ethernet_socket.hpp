#pragma once

#include <set>

#include "common/core/file_descriptor.hpp"
#include "devices/goose/subscriber.hpp"

namespace zomara {

/// A raw socket for the GOOSE frames of one interface. It never blocks. The interface may be
/// missing, down or replaced at any time.
class EthernetSocket {
 public:
  /// The kernel drops the frames whose APPID is not one of `app_ids`, unless those are very many.
  EthernetSocket(std::string interface, std::set<std::uint16_t> app_ids)
      : interface_(std::move(interface)), app_ids_(std::move(app_ids)) {}

  /// Binds to the interface if that is new. Returns why it is unusable, or an empty string.
  std::string maintain_binding();

  /// Returns the next frame, whose time is the UTC at which the kernel received it.
  std::optional<ReceivedFrame> receive_frame() const;
  /// Returns false if the frame was not sent.
  bool send_message(const GooseAddress& destination, const GooseMessage& message) const;

  /// Negative until the socket is open.
  int get_descriptor() const { return socket_.get(); }

 private:
  void open_socket();
  void bind_socket(unsigned interface_index);

  std::string interface_;
  std::set<std::uint16_t> app_ids_;
  FileDescriptor socket_;
  MacAddress source_{};
};

}  // namespace zomara
