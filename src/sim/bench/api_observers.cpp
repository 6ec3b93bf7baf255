#include "sim/bench/api_observers.hpp"

#include <sstream>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "common/core/random.hpp"
#include "sim/bench/console_client.hpp"

namespace zomara {
namespace {

constexpr Duration request_timeout = 1s;
constexpr std::size_t sampled_row_count = 20;

nlohmann::json parse_items(const std::optional<std::string>& body) {
  return body ? nlohmann::json::parse(*body).at("items") : nlohmann::json::array();
}

/// The authenticated reports that all concentrators have received, from Prometheus text.
double count_received_reports(const std::string& metrics) {
  double count = 0;
  std::istringstream lines(metrics);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(R"(event="reports_accepted")") != std::string::npos ||
        line.find(R"(event="reports_superseded")") != std::string::npos) {
      count += std::stod(line.substr(line.rfind(' ')));
    }
  }
  return count;
}

}  // namespace

ApiObservers::ApiObservers(ClientConfig api, std::size_t feeder_count, std::size_t console_count)
    : api_(std::move(api)) {
  threads_.emplace_back(
      [=, this](const std::stop_token& stop) { observe_tables(stop, feeder_count); });
  threads_.emplace_back([this](const std::stop_token& stop) { observe_report_rate(stop); });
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
  HttpResult result = send_http_request(api_.coordinators[coordinator % api_.coordinators.size()],
                                        api_.tls, {"GET", target, api_.token}, request_timeout);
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
    const std::string page = fmt::format("/api/v1/table?offset={}&limit={}",
                                         random.draw_index(feeder_count), sampled_row_count);
    for (const nlohmann::json& row : parse_items(get_resource(coordinator, page))) {
      if (row.at("table_age_s").is_number()) {
        add_measure("held_table_age_ms", 1000 * row["table_age_s"].get<double>());
      }
    }
    const std::string versions = fmt::format("/api/v1/tables?after={}", newest_version);
    const nlohmann::json rows = parse_items(get_resource(coordinator, versions));
    // The newest version's commit time is provisional until the next one records it.
    for (std::size_t index = 0; index + 1 < rows.size(); ++index) {
      const nlohmann::json& row = rows[index];
      newest_version = row.at("version");
      add_measure("table_commit_ms",
                  1000 * (row.at("committed_s").get<double>() - row.at("planned_s").get<double>()));
    }
    // A random interval keeps the samples independent of the table period.
    std::this_thread::sleep_for(from_seconds(random.draw_uniform(0.1, 0.4)));
  }
}

// Concentrators publish their counters once a second, so each difference covers one second.
void ApiObservers::observe_report_rate(const std::stop_token& stop) {
  std::optional<double> previous_count;
  std::size_t coordinator = 0;
  for (MonotonicTime time = std::chrono::steady_clock::now(); !stop.stop_requested();) {
    const std::optional<std::string> metrics = get_resource(coordinator, "/metrics");
    const auto count = metrics ? std::optional(count_received_reports(*metrics)) : std::nullopt;
    if (!count) {
      ++coordinator;
    } else if (previous_count && *count >= *previous_count) {  // A restart resets a counter.
      add_measure("received_reports_per_s", *count - *previous_count);
    }
    previous_count = count;
    std::this_thread::sleep_until(time += 1s);
  }
}

void ApiObservers::imitate_console(const std::stop_token& stop, std::size_t console_index) {
  std::size_t coordinator = console_index;
  std::optional<ConsoleClient> client;
  MonotonicTime time =
      std::chrono::steady_clock::now() + from_seconds(Random(console_index).draw_uniform());
  for (; !stop.stop_requested(); time += 1s) {
    std::this_thread::sleep_until(time);
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    if (!client) {
      client.emplace(api_.coordinators[coordinator % api_.coordinators.size()], api_.tls,
                     api_.token);
    }
    const bool has_failed = !client->refresh_pages(request_timeout);
    add_measure("console_refresh_failed", has_failed ? 1 : 0);
    if (has_failed) {
      client.reset();
      ++coordinator;
    } else {
      add_measure("console_refresh_ms",
                  1000 * to_seconds(std::chrono::steady_clock::now() - start_time));
    }
  }
}

}  // namespace zomara
