// The time of a console refresh while 20 consoles poll one coordinator twice a second over TLS.
// The HTTP server and the API are real. The fleet is scripted, with a fifth of its feeders open.
// tools/api/with-round-trip adds a network delay, and sets ZOMARA_DELAYED_ADDRESS.

#include <condition_variable>
#include <future>
#include <thread>

#include <benchmark/benchmark.h>

#include "common/core/random.hpp"
#include "common/http/server.hpp"
#include "common/input/files.hpp"
#include "coordinator/api/api_cluster.hpp"
#include "ops/deployment/certificate_authority.hpp"
#include "sim/bench/console_client.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t console_count = 20;
constexpr Duration refresh_period = 500ms;
constexpr Duration run_duration = 4s;
constexpr Duration request_timeout = 5s;

/// Runs an `ApiCluster` in real time. As in the daemon, requests share a thread with summaries.
class RealTimeCluster {
 public:
  RealTimeCluster(std::size_t relay_count, const TlsFiles& tls)
      : cluster_(load_grid({}, relay_count)),
        server_({"127.0.0.1", 0}, tls, [this](HttpRequest request, HttpResponder responder) {
          const std::lock_guard lock(mutex_);
          requests_.emplace_back(std::move(request), std::move(responder));
          has_request_.notify_one();
        }) {
    for (std::uint32_t feeder = 0; feeder < relay_count; feeder += 5) {
      cluster_.open_breaker(FeederId{feeder});
    }
    cluster_.advance_time(1s);
    thread_ = std::jthread(std::bind_front(&RealTimeCluster::run_loop, this));
  }

  std::uint16_t get_port() const { return server_.get_port(); }
  Duration get_read_duration() const { return read_duration_; }

 private:
  void run_loop(const std::stop_token& stop) {
    for (MonotonicTime deadline = Clock::now(); !stop.stop_requested();) {
      if (Clock::now() >= deadline) {
        cluster_.advance_time(Coordinator::timer_period);
        deadline += Coordinator::timer_period;
      }
      std::unique_lock lock(mutex_);
      if (has_request_.wait_until(lock, deadline, [&] { return !requests_.empty(); })) {
        const auto [request, responder] = std::move(requests_.front());
        requests_.pop_front();
        lock.unlock();
        const MonotonicTime start_time = Clock::now();
        responder(cluster_.send_request(request));
        read_duration_ = get_read_duration() + (Clock::now() - start_time);
      }
    }
  }

  ApiCluster cluster_;
  std::mutex mutex_;
  std::condition_variable has_request_;
  std::deque<std::pair<HttpRequest, HttpResponder>> requests_;
  std::atomic<Duration> read_duration_{};
  HttpServer server_;
  std::jthread thread_;
};

struct Refresh {
  Duration duration;
  std::optional<std::size_t> size;  ///< Empty for a failure.
};

/// The first refresh opens the connections, and is not returned.
std::vector<Refresh> run_console(ConsoleClient client, std::size_t index) {
  MonotonicTime time =
      Clock::now() + from_seconds(Random(index).draw_uniform(0, to_seconds(refresh_period)));
  const MonotonicTime end_time = time + run_duration;
  std::vector<Refresh> refreshes;
  while (time < end_time || refreshes.size() < 2) {
    std::this_thread::sleep_until(time);
    const std::optional<std::size_t> size = client.refresh_pages(request_timeout);
    refreshes.push_back({Clock::now() - time, size});
    time = std::max(time + refresh_period, Clock::now());
  }
  return {refreshes.begin() + 1, refreshes.end()};
}

void report_refreshes(std::vector<Refresh> refreshes, benchmark::State& state) {
  state.counters["failed"] = static_cast<double>(
      std::erase_if(refreshes, [](const Refresh& refresh) { return !refresh.size; }));
  if (refreshes.empty()) {
    return state.SkipWithError("every refresh failed");
  }
  std::ranges::sort(refreshes, {}, &Refresh::duration);
  const Refresh& median = refreshes[refreshes.size() / 2];
  state.SetIterationTime(to_seconds(median.duration));
  state.counters["max_ms"] = 1000 * to_seconds(refreshes.back().duration);
  state.counters["completed"] = static_cast<double>(refreshes.size());
  state.counters["bytes"] = static_cast<double>(*median.size);
}

/// Reports the median as the time. The arguments after the relay count are a `ConsoleBehavior`.
void measure_refresh(benchmark::State& state) {
  const char* delayed_address = std::getenv("ZOMARA_DELAYED_ADDRESS");
  const std::string address = delayed_address != nullptr ? delayed_address : "127.0.0.1";
  const TemporaryDirectory directory;
  const auto& path = directory.get_path();
  const TlsFiles tls{path / "authority.pem", path / "certificate.pem", path / "key.pem"};
  const CertificateAuthority authority;
  write_file(tls.authority, authority.get_certificate_pem());
  authority.issue_certificate("coordinator", {.address = address}, tls);
  const ConsoleBehavior behavior{state.range(1) != 0, state.range(2) != 0, state.range(3) != 0,
                                 state.range(4) != 0};
  for ([[maybe_unused]] const auto iteration : state) {
    const RealTimeCluster cluster(state.range(0), tls);
    const MonotonicTime start_time = Clock::now();
    std::vector<std::future<std::vector<Refresh>>> consoles;
    for (std::size_t index = 0; index < console_count; ++index) {
      ConsoleClient client({address, cluster.get_port()}, TlsFiles{tls.authority},
                           ApiCluster::viewer_token, behavior);
      consoles.push_back(std::async(std::launch::async, run_console, std::move(client), index));
    }
    std::vector<Refresh> refreshes;
    for (auto& console : consoles) {
      std::ranges::copy(console.get(), std::back_inserter(refreshes));
    }
    state.counters["thread_percent"] =
        100 * to_seconds(cluster.get_read_duration()) / to_seconds(Clock::now() - start_time);
    report_refreshes(std::move(refreshes), state);
  }
}

BENCHMARK(measure_refresh)
    ->ArgsProduct({{10'000, 50'000}, {1, 0}, {1, 0}, {1, 0}, {1, 0}})
    ->Iterations(1)
    ->UseManualTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace zomara
