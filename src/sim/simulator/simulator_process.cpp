#include "sim/simulator/simulator_process.hpp"

#include <fcntl.h>
#include <poll.h>

#include <array>
#include <cstring>

namespace zomara {
namespace {

constexpr std::size_t max_reply_size = std::size_t{16} << 20;
constexpr Duration exit_timeout = 10s;
/// A descendant of the program may hold its output open, so an exit need not end that.
constexpr int exit_poll_period_ms = 100;

MonotonicTime get_time() { return std::chrono::steady_clock::now(); }

}  // namespace

SimulatorProcess::Pipe SimulatorProcess::make_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw InputError("cannot create a pipe: {}", std::strerror(errno));
  }
  return {FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

SimulatorProcess::SimulatorProcess(const std::filesystem::path& program, Duration reply_timeout)
    : process_({program.string()}, {.stdin_descriptor = requests_.read_end.get(),
                                    .stdout_descriptor = replies_.write_end.get()}),
      reply_timeout_(reply_timeout) {
  replies_.write_end = FileDescriptor();
  ::fcntl(requests_.write_end.get(), F_SETFL, O_NONBLOCK);
}

SimulatorProcess::~SimulatorProcess() {
  requests_.write_end = FileDescriptor();
  if (!is_request_pending_) {
    process_.wait_for_exit(get_time() + exit_timeout);
  }
}

std::string SimulatorProcess::exchange_line(std::string request) {
  const MonotonicTime deadline = get_time() + reply_timeout_;
  is_request_pending_ = true;
  request += '\n';
  std::string reply;
  std::array<char, 65'536> buffer;
  while (get_time() < deadline) {
    if (!request.empty()) {
      const ssize_t size = ::write(requests_.write_end.get(), request.data(), request.size());
      request.erase(0, std::max<ssize_t>(size, 0));
    }
    std::array events = {pollfd{replies_.read_end.get(), POLLIN},
                         pollfd{requests_.write_end.get(), POLLOUT}};
    const bool has_exited = process_.poll_exit_status().has_value();
    ::poll(events.data(), request.empty() ? 1 : 2, exit_poll_period_ms);
    const ssize_t size =
        events[0].revents == 0 ? -1 : ::read(events[0].fd, buffer.data(), buffer.size());
    if (size == 0 || (size < 0 && has_exited)) {
      throw process_.wait_for_exit(std::min(deadline, get_time() + 1s))
          ? InputError("it exited with status {}", *process_.poll_exit_status())
          : InputError("it closed its standard output");
    }
    const std::string_view chunk(buffer.data(), std::max<ssize_t>(size, 0));
    const std::size_t line_end = chunk.find('\n');
    reply += chunk.substr(0, line_end);
    if (reply.size() > max_reply_size) {
      throw InputError("the reply exceeds the limit of {} bytes", max_reply_size);
    }
    if (line_end != std::string_view::npos) {
      if (line_end + 1 != chunk.size() || !request.empty()) {
        throw InputError("it wrote more than one line for a request, starting with {:.200}", reply);
      }
      is_request_pending_ = false;
      return reply;
    }
  }
  throw InputError("no reply in {} s", to_seconds(reply_timeout_));
}

}  // namespace zomara
