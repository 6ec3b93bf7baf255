#pragma once

#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/config/client_config.hpp"

namespace zomara {

using Measures = std::map<std::string, std::vector<double>>;

/// Threads that poll the API during a run: one samples table ages and commit times, one the report
/// rate, and the others make a console's requests.
class ApiObservers {
 public:
  ApiObservers(ClientConfig api, std::size_t feeder_count, std::size_t console_count);

  void request_stop();

  /// Stops the threads and waits for them.
  Measures take_measures();

 private:
  /// Returns the body of a successful response.
  std::optional<std::string> get_resource(std::size_t coordinator, const std::string& target) const;
  void add_measure(const std::string& name, double value);
  void observe_tables(const std::stop_token& stop, std::size_t feeder_count);
  void observe_report_rate(const std::stop_token& stop);
  void imitate_console(const std::stop_token& stop, std::size_t console_index);

  ClientConfig api_;
  std::mutex mutex_;
  Measures measures_;
  std::vector<std::jthread> threads_;
};

}  // namespace zomara
