#pragma once

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/process/child_process.hpp"

namespace zomara {

/// An external simulator failed. It ends a command with status 2, and is never a broken promise.
class SimulatorError : public InputError {
 public:
  SimulatorError(const std::filesystem::path& program, std::string_view cause)
      : InputError("simulator {}: {}", program.string(), cause) {}
};

/// A program that answers each line of its standard input with one line. It inherits standard
/// error, and is killed when the thread that started it ends. Failures throw `InputError`.
class SimulatorProcess {
 public:
  SimulatorProcess(const std::filesystem::path& program, Duration reply_timeout);

  /// Ends the input. Unless a request has failed, the program has a few seconds to exit by itself.
  ~SimulatorProcess();

  /// Neither `request` nor the result has a line terminator.
  std::string exchange_line(std::string request);

 private:
  struct Pipe {
    FileDescriptor read_end;
    FileDescriptor write_end;
  };

  static Pipe make_pipe();

  /// Its read end stays open here, so writing to a program that has exited raises no SIGPIPE.
  Pipe requests_ = make_pipe();
  Pipe replies_ = make_pipe();
  ChildProcess process_;
  Duration reply_timeout_;
  bool is_request_pending_ = false;
};

}  // namespace zomara
