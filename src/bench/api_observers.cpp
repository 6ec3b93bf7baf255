#include "bench/api_observers.hpp"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "core/random.hpp"
#include "http/client.hpp"

namespace zomara {
namespace {

constexpr Duration request_timeout = 1s;
constexpr std::size_t sampled_row_count = 20;

nlohmann::json parse_items(const std::optional<std::string>& body) {
  return body ? nlohmann::json::parse(*body).at("items") : nlohmann::json::array();
}

}  // namespace

ApiObservers::ApiObservers(ClientConfig api, std::size_t feeder_count, std::size_t console_count)
    : api_(std::move(api)) {
  threads_.emplace_back(
      [=, this](const std::stop_token& stop) { observe_tables(stop, feeder_count); });
  for (std::size_t index = 0; index < console_count; ++index) {
    threads_.emplace_back([=, this](const std::stop_token& stop) { imitate_console(stop, index); });
  }
}

void ApiObservers::request_stop() {
  for (std::jthread& thread : threads_) {
    thread.request_stop();
  }
}

Measures ApiObservers::take_measures() {
  request_stop();
  threads_.clear();
  return std::move(measures_);
}

std::optional<std::string> ApiObservers::get_resource(std::size_t coordinator,
                                                      const std::string& target) const {
  HttpResult result =
      send_http_request(api_.coordinators[coordinator % api_.coordinators.size()], api_.tls,
                        {"GET", "/api/v1" + target, api_.token}, request_timeout);
  if (!result.response || result.response->status != 200) {
    return std::nullopt;
  }
  return std::move(result.response->body);
}

void ApiObservers::add_measure(const std::string& name, double value) {
  const std::lock_guard lock(mutex_);
  measures_[name].push_back(value);
}

void ApiObservers::observe_tables(const std::stop_token& stop, std::size_t feeder_count) {
  Random random(1);
  std::uint64_t newest_version = 0;
  for (std::size_t coordinator = 0; !stop.stop_requested(); ++coordinator) {
    const std::string page = fmt::format("/table?offset={}&limit={}",
                                         random.draw_index(feeder_count), sampled_row_count);
    for (const nlohmann::json& row : parse_items(get_resource(coordinator, page))) {
      if (row.at("table_age_s").is_number()) {
        add_measure("held_table_age_ms", 1000 * row["table_age_s"].get<double>());
      }
    }
    const std::string versions = fmt::format("/tables?after={}", newest_version);
    for (const nlohmann::json& row : parse_items(get_resource(coordinator, versions))) {
      newest_version = row.at("version");
      add_measure("table_commit_ms",
                  1000 * (row.at("committed_s").get<double>() - row.at("planned_s").get<double>()));
    }
    // A random interval keeps the samples independent of the table period.
    std::this_thread::sleep_for(from_seconds(random.draw_uniform(0.1, 0.4)));
  }
}

void ApiObservers::imitate_console(const std::stop_token& stop, std::size_t console_index) {
  std::size_t coordinator = console_index;
  MonotonicTime time =
      std::chrono::steady_clock::now() + from_seconds(Random(console_index).draw_uniform());
  for (; !stop.stop_requested(); time += 1s) {
    std::this_thread::sleep_until(time);
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    bool has_failed = false;
    for (const char* target :
         {"/status", "/view", "/frequency", "/buses", "/coverage", "/alarms", "/table?limit=100"}) {
      has_failed |= !get_resource(coordinator, target);
    }
    add_measure("console_refresh_failed", has_failed ? 1 : 0);
    if (has_failed) {
      ++coordinator;
    } else {
      add_measure("console_refresh_ms",
                  1000 * to_seconds(std::chrono::steady_clock::now() - start_time));
    }
  }
}

}  // namespace zomara
