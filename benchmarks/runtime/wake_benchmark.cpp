// Ways to deliver one sample to many processes at 50 Hz. The receivers do no other work, so the
// best result is the roofline of the process bus. The time is until the last receiver runs.

#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include <benchmark/benchmark.h>

#include "common/bus/wake_tree.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/shared_file.hpp"
#include "common/transport/udp_socket.hpp"
#include "common/transport/wait.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct SharedState {
  static constexpr std::uint64_t current_version = 1;
  struct alignas(64) Receiver {
    std::atomic<std::int64_t> wake_ns;
    std::atomic<std::uint16_t> port;
  };

  std::atomic<std::uint64_t> version;
  Futex futex;
  WakeTree tree;
  std::array<Receiver, 2000> receivers;
};

struct FutexBus {
  void open_receiver(std::size_t /*index*/) {}
  void wait_for_sample() { shared.futex.wait_for_change(shared.futex.get_count()); }
  void publish_sample(std::size_t /*receiver_count*/) { shared.futex.wake_waiters(); }

  SharedState& shared;
};

/// What the process bus uses.
struct TreeBus {
  void open_receiver(std::size_t index) { member = index; }
  void wait_for_sample() {
    const Futex& futex = shared.tree.join_group(member);
    futex.wait_for_change(futex.get_count());
    shared.tree.propagate_wake(member);
  }
  void publish_sample(std::size_t /*receiver_count*/) { shared.tree.wake_members(); }

  SharedState& shared;
  std::size_t member = 0;
};

/// Shared memory, with one edge-triggered eventfd in every receiver's epoll set.
struct EpollBus {
  void open_receiver(std::size_t /*index*/) {
    descriptor = epoll_create1(0);
    epoll_event entry{.events = EPOLLIN | EPOLLET};
    epoll_ctl(descriptor, EPOLL_CTL_ADD, event.get_descriptor(), &entry);
  }
  void wait_for_sample() const {
    epoll_event entry{};
    epoll_wait(descriptor, &entry, 1, -1);
  }
  void publish_sample(std::size_t /*receiver_count*/) const { event.set_event(); }

  SharedState& shared;
  WakeEvent event;
  int descriptor = -1;
};

/// One datagram for each receiver, sent with sendmmsg and not authenticated.
struct SocketBus {
  void open_receiver(std::size_t index) {
    descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    socklen_t size = sizeof address;
    auto* name = reinterpret_cast<sockaddr*>(&address);
    if (bind(descriptor, name, size) == 0 && getsockname(descriptor, name, &size) == 0) {
      shared.receivers[index].port = address.sin_port;
    }
  }
  void wait_for_sample() { recv(descriptor, sample.data(), sample.size(), 0); }
  void publish_sample(std::size_t receiver_count) {
    for (std::size_t index = 0; index < receiver_count; ++index) {
      address.sin_port = shared.receivers[index].port;
      sender.queue_datagram(address, sample);
    }
    sender.flush_datagrams();
  }

  SharedState& shared;
  ChannelCounters counters;
  UdpSocket sender{{"127.0.0.1", 0}, {}, counters};
  sockaddr_in address = to_socket_address({"127.0.0.1", 0});
  std::string sample = std::string(68, 's');
  int descriptor = -1;
};

double get_cpu_time_us(std::vector<pid_t> processes) {
  processes.push_back(getpid());
  double total_us = 0;
  for (const pid_t process : processes) {
    clockid_t clock = 0;
    timespec time{};
    clock_getcpuclockid(process, &clock);
    clock_gettime(clock, &time);
    total_us += 1e6 * time.tv_sec + 1e-3 * time.tv_nsec;
  }
  return total_us;
}

template <typename Bus>
pid_t start_receiver(Bus& bus, std::size_t index, bool is_batch) {
  const pid_t child = fork();
  if (child < 0) {
    throw std::system_error(errno, std::generic_category(), "fork");
  }
  if (child > 0) {
    return child;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (is_batch) {
    set_thread_priority(ThreadPriority::fleet);
  }
  bus.open_receiver(index);
  while (true) {
    bus.wait_for_sample();
    bus.shared.receivers[index].wake_ns = to_nanoseconds(std::chrono::steady_clock::now());
  }
}

/// Returns the time until the last receiver ran, or a second if one never did.
template <typename Bus>
Duration time_sample(Bus& bus, std::size_t receiver_count) {
  const MonotonicTime start = std::chrono::steady_clock::now();
  bus.publish_sample(receiver_count);
  for (Duration waited = sample_period; waited < 1s; waited += sample_period) {
    std::this_thread::sleep_until(start + waited);
    const auto [first, last] =
        std::ranges::minmax_element(std::span(bus.shared.receivers).first(receiver_count), {},
                                    [](const auto& receiver) { return receiver.wake_ns.load(); });
    if (to_monotonic_time(first->wake_ns) > start) {
      return to_monotonic_time(last->wake_ns) - start;
    }
  }
  return 1s;
}

template <typename Bus>
void wake_relays(benchmark::State& state) {
  const std::size_t receiver_count = state.range(0);
  const TemporaryDirectory directory;
  const auto shared = map_shared_file<SharedState>(directory / "state");
  Bus bus{*shared};
  std::vector<pid_t> children(receiver_count);
  for (std::size_t index = 0; index < receiver_count; ++index) {
    children[index] = start_receiver(bus, index, state.range(1) != 0);
  }
  std::this_thread::sleep_for(300ms);

  const double start_cpu_us = get_cpu_time_us(children);
  Duration worst{};
  for (auto _ : state) {
    const Duration latency = time_sample(bus, receiver_count);
    worst = std::max(worst, latency);
    state.SetIterationTime(to_seconds(latency));
  }
  const double cpu_us = get_cpu_time_us(children) - start_cpu_us;
  for (const pid_t child : children) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
  }
  state.counters["worst_ms"] = 1e3 * to_seconds(worst);
  state.counters["cpu_us_per_wake"] = cpu_us / (state.iterations() * receiver_count);
}

void configure_runs(benchmark::internal::Benchmark* runs) {
  runs->ArgNames({"relays", "batch"})
      ->ArgsProduct({{460, 2000}, {0, 1}})
      ->Iterations(50)
      ->UseManualTime()
      ->Unit(benchmark::kMillisecond);
}

BENCHMARK_TEMPLATE(wake_relays, TreeBus)->Apply(configure_runs);
BENCHMARK_TEMPLATE(wake_relays, FutexBus)->Apply(configure_runs);
BENCHMARK_TEMPLATE(wake_relays, EpollBus)->Apply(configure_runs);
BENCHMARK_TEMPLATE(wake_relays, SocketBus)->Apply(configure_runs);

}  // namespace
}  // namespace zomara
