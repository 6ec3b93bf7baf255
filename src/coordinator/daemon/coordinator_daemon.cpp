#include "coordinator/daemon/coordinator_daemon.hpp"

#include <functional>
#include <map>
#include <numeric>

#include <spdlog/spdlog.h>

#include "common/bus/node_clock.hpp"
#include "common/config/client_config.hpp"
#include "common/core/parallel.hpp"
#include "common/http/server.hpp"
#include "common/input/grid_files.hpp"
#include "common/runtime/clock_status.hpp"
#include "common/runtime/config_reloader.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/excursion_record.hpp"
#include "common/runtime/heartbeat.hpp"
#include "common/runtime/periodic_timer.hpp"
#include "common/runtime/worker_thread.hpp"
#include "common/transport/burst_pacer.hpp"
#include "common/transport/control_channel.hpp"
#include "common/transport/exit_detector.hpp"
#include "common/transport/scheduling.hpp"
#include "coordinator/api/service.hpp"
#include "coordinator/console/routes.hpp"
#include "coordinator/daemon/command_forwarder.hpp"
#include "coordinator/daemon/iec104_service.hpp"
#include "coordinator/daemon/mailbox.hpp"
#include "coordinator/daemon/request_queue.hpp"
#include "coordinator/daemon/slice_signer.hpp"
#include "coordinator/node/coordinator.hpp"
#include "coordinator/node/server_monitor.hpp"
#include "coordinator/oidc/oidc_service.hpp"
#include "coordinator/webhook/webhook_service.hpp"
#include "store/etcd/client.hpp"
#include "store/etcd/methods.hpp"

namespace zomara {
namespace {

/// Far above the store requests and model jobs that `Coordinator` keeps outstanding.
constexpr std::size_t max_queued_result_count = 65'536;

/// Bounds the backoff after a read during which the process was paused.
constexpr Duration max_read_backoff = 200ms;

CoordinatorConfig make_coordinator_config(const NodeConfig& config, const Grid& grid) {
  std::vector<std::string> master_names;
  if (config.iec104) {
    std::ranges::transform(config.iec104->masters, std::back_inserter(master_names),
                           &Iec104Master::name);
  }
  return {
      .index = config.self.id.index,
      .boot_id = generate_boot_id(),
      .grid = &grid,
      .options = config.options,
      .server_counts = config.server_counts,
      .sign =
          [current = CurrentConfig(config)](SignatureKind kind, std::string_view payload) mutable {
            // `SliceSigner` adds the signatures of slices.
            return kind == SignatureKind::table_slice
                       ? ""
                       : sign_payload(kind, payload, current.get_config().keys);
          },
      .master_names = std::move(master_names)};
}

std::vector<std::string> list_coordinator_urls(const NodeConfig& config) {
  std::vector<std::string> urls(config.server_counts.coordinator_count);
  for (const Peer& peer : config.peers) {
    if (peer.id.role == Role::coordinator) {
      urls.at(peer.id.index) = format_api_url(peer.get_endpoint(http_port_offset));
    }
  }
  return urls;
}

ApiSettings make_api_settings(const NodeConfig& config, std::function<CounterTotals()> get_counters,
                              AccountFinder find_provider_account) {
  ApiSettings settings{.accounts = config.accounts,
                       .coordinator_urls = list_coordinator_urls(config),
                       .get_daemon_counters = std::move(get_counters),
                       .find_provider_account = std::move(find_provider_account)};
  settings.extra_routes = make_console_routes(settings.coordinator_urls);
  if (config.oidc) {
    for (const RoleGrant& grant : config.oidc->grants) {
      settings.provider_roles.insert(grant.role);
    }
  }
  return settings;
}

class CoordinatorDaemon {
 public:
  CoordinatorDaemon(const NodeConfig& config, const Grid& grid, const HostClock& clock)
      : config_(config),
        grid_(grid),
        clock_(clock),
        conditions_(config),
        coordinator_(make_coordinator_config(config, grid)),
        api_(coordinator_, make_api_settings(
                               config, [this] { return get_counters(); }, make_account_finder())),
        control_(config, clock.get_now().grid),
        store_(config),
        exit_detector_(config, http_port_offset,
                       [this](std::uint32_t index) { peer_exits_.post_item(index); }),
        oidc_(config.oidc ? std::make_unique<OidcService>(
                                config, list_coordinator_urls(config),
                                std::bind_front(&CoordinatorDaemon::queue_request, this))
                          : nullptr),
        http_server_(config.self.get_endpoint(http_port_offset), config.get_listener_tls(),
                     std::bind_front(&CoordinatorDaemon::handle_http_request, this),
                     {.check_header =
                          [this](const HttpRequest& request, std::size_t body_size,
                                 std::size_t checked_size) {
                            return requests_.check_header(std::chrono::steady_clock::now(), request,
                                                          body_size, checked_size);
                          },
                      .is_authenticated =
                          [this](const HttpRequest& request) {
                            return requests_.authenticate_request(request).role !=
                                   Access::anonymous;
                          }}) {
    set_monitored_nodes(config);
    update_clock_permissions();
    if (config.iec104) {
      iec104_.emplace(config, coordinator_, api_,
                      std::bind_front(&CoordinatorDaemon::queue_request, this));
    }
    if (config.webhook) {
      webhook_.emplace(*config.webhook, coordinator_);
    }
    for (WorkerThread* worker :
         {&model_worker_, &trip_worker_, &coverage_worker_, &request_worker_}) {
      worker->post_task([] { set_thread_priority(ThreadPriority::background); });
    }
  }

  void run_loop() {
    while (!is_stop_requested()) {
      wake_event_.clear_event();
      const bool has_more_messages = handle_inputs();
      // One request in each iteration, so that tables never wait for a queue of them.
      if (!handle_next_request() && !has_more_messages) {
        const MonotonicTime deadline =
            std::min(timer_.get_deadline(), slice_pacer_.get_next_release_time());
        wait_until_readable(
            {control_.get_descriptor(), wake_event_.get_descriptor()},
            std::chrono::steady_clock::now() + (deadline - clock_.get_now().monotonic));
      }
    }
  }

 private:
  /// Returns true if more datagrams may be waiting.
  bool handle_inputs() {
    const bool has_more = control_.receive_messages(
        clock_.get_now(), [this](NodeId sender, const wire::Message& message) {
          clock_agreement_.add_sender(sender);
          if (message.has_heartbeat_boot_id()) {
            coordinator_.get_server_monitor().add_heartbeat(clock_.get_now().grid, sender,
                                                            BootId{message.heartbeat_boot_id()});
          } else if (message.has_is_unsupervised()) {
            coordinator_.get_server_monitor().mark_unsupervised(clock_.get_now().grid, sender);
          } else {
            excursions_.add_trace(std::chrono::steady_clock::now(), message.frequency_trace(),
                                  config_.options);
            coordinator_.handle_message(clock_.get_now(), sender, message, output_);
          }
        });
    while (const std::optional<std::uint32_t> index = peer_exits_.take_item()) {
      coordinator_.handle_peer_exit(clock_.get_now(), *index, output_);
    }
    while (const std::optional<StoreResponse> response = store_responses_.take_item()) {
      coordinator_.handle_store_response(clock_.get_now(), *response, output_);
    }
    while (auto measurement = trip_measurements_.take_item()) {
      coordinator_.handle_trip_measurement(std::move(*measurement), output_);
    }
    while (auto models = model_sets_.take_item()) {
      coordinator_.handle_models(clock_.get_now(), std::move(*models), output_);
    }
    while (auto results = coverage_results_.take_item()) {
      coordinator_.handle_coverage(std::move(*results));
    }
    if (const Now now = clock_.get_now(); timer_.consume_expiry(now)) {
      update_clock_permissions();
      monitor_servers(now);
      coordinator_.handle_timer(now, output_);
      if (std::optional<CoverageJob> job = coordinator_.take_coverage_job(now)) {
        coverage_worker_.post_task([this, job = std::move(*job)] {
          coverage_results_.post_item(run_coverage_job(grid_, config_.options, job));
        });
      }
      if (iec104_) {
        iec104_->handle_timer(now, output_);
      }
      if (webhook_) {
        webhook_->handle_timer(now);
      }
      const CoordinatorStatus status = coordinator_.get_status(now);
      forwarder_.set_leader(now.monotonic,
                            status.is_synchronized ? status.leader_index : std::nullopt);
      // No coordinator leads before the first telemetry, whose source may need a new revision.
      const bool is_before_first_table = coordinator_.get_state().tables.rows.empty();
      if (status.is_synchronized && (status.leader_index || is_before_first_table) &&
          coordinator_.get_fleet().is_current(now.grid)) {
        announce_ready();
      }
    }
    perform_output();
    return has_more;
  }

  void set_monitored_nodes(const NodeConfig& config) {
    std::vector<NodeId> servers;
    std::vector<UnitId> metered_units;
    for (const Peer& peer : config.peers) {
      const Role role = peer.id.role;
      if (role == Role::meter) {
        metered_units.push_back(to_id<UnitId>(peer.id.index));
      } else if (peer.id != config.self.id && role != Role::relay && role != Role::plant) {
        servers.push_back(peer.id);
      }
    }
    const GridTime now = clock_.get_now().grid;
    coordinator_.get_server_monitor().set_nodes(now, servers);
    coordinator_.set_metered_units(now, metered_units);
  }

  void apply_config_update() {
    if (const auto config = config_updates_.take_update()) {
      api_.set_accounts(config->accounts);
      set_monitored_nodes(*config);
    }
  }

  void update_clock_permissions() {
    ServerMonitor& servers = coordinator_.get_server_monitor();
    const bool is_shared = clock_agreement_.is_recorded();
    servers.may_lead = is_shared || clock_permissions_.may_lead;
    servers.may_plan_tables = is_shared || clock_permissions_.may_plan_tables;
  }

  void monitor_servers(Now now) {
    if (!heartbeat_timer_.consume_expiry(now)) {
      return;
    }
    apply_config_update();
    append_heartbeats(config_, output_.messages);
    ServerMonitor& servers = coordinator_.get_server_monitor();
    servers.is_store_full = false;
    const EtcdStatuses statuses = store_.get_member_statuses();
    for (std::uint32_t index = 0; index < statuses.size(); ++index) {
      if (const auto& status = statuses[index]) {
        // A member rejoins with a new id after each restart.
        servers.add_heartbeat(now.grid, {Role::store, index}, BootId{status->header().member_id()});
        servers.is_store_full |= has_space_alarm(*status);
      }
    }
  }

  AccountFinder make_account_finder() {
    return
        [this](const std::string& token) { return oidc_ ? oidc_->find_account(token) : Account(); };
  }

  void handle_http_request(HttpRequest request, HttpResponder responder) {
    if (!oidc_) {
      queue_request(std::move(request), std::move(responder));
    } else if (!conditions_.get_isolation(config_.self.id).is_inbound_blocked) {
      oidc_->handle_request(std::move(request), std::move(responder));
    }
  }

  /// Runs on the threads of the HTTP server, the IEC 104 server and `oidc_`.
  void queue_request(HttpRequest request, HttpResponder responder) {
    if (!conditions_.get_isolation(config_.self.id).is_inbound_blocked) {
      requests_.add_request(
          {std::move(request), std::move(responder), std::chrono::steady_clock::now()});
      wake_event_.set_event();
    }
  }

  bool handle_next_request() {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    // The service would serve all reads that wait for the store at once, with no view between them.
    std::optional<QueuedRequest> queued =
        requests_.take_request(start_time >= next_read_time_ && !api_.is_waiting_for_store());
    if (!queued) {
      return false;
    }
    apply_config_update();
    api_.handle_request(clock_.get_now(), ++request_count_, queued->request, output_, api_output_,
                        start_time - queued->received_time);
    // A slow read leaves a backlog of messages and overdue writes, which run before the next.
    if (const Duration duration = std::chrono::steady_clock::now() - start_time;
        duration > Coordinator::timer_period &&
        RequestQueue::classify_request(queued->request) == RequestQueue::RequestClass::read) {
      next_read_time_ = start_time + duration + std::min(duration, max_read_backoff);
    }
    open_requests_.emplace(request_count_, std::move(*queued));
    perform_output();
    return true;
  }

  void perform_output() {
    const Now now = clock_.get_now();
    api_.advance_commands(now, output_, api_output_);
    slice_signer_.exchange_slices(output_.messages);
    slice_pacer_.pace_messages(now.monotonic, output_.messages);
    control_.send_messages(now, output_.messages);
    for (const StoreRequest& request : output_.store_requests) {
      store_.send_request(request, [this](StoreResponse response) {
        store_responses_.post_item(std::move(response));
      });
    }
    for (const ModelJob& job : output_.model_jobs) {
      // Relays wait only for the leader's models, and followers may share its cores.
      const bool is_leader = coordinator_.get_status(now).leader_index == config_.self.id.index;
      const std::size_t thread_count = is_leader ? get_available_core_count() : 1;
      model_worker_.post_task([this, job, thread_count] {
        const MonotonicTime start_time = std::chrono::steady_clock::now();
        model_sets_.post_item(run_model_job(grid_, config_.options, job, thread_count));
        spdlog::info("built response models for {:.0f} MW of load in {:.1f} s",
                     std::reduce(job.bus_load_mw.begin(), job.bus_load_mw.end()),
                     to_seconds(std::chrono::steady_clock::now() - start_time));
      });
    }
    for (const TripJob& trip : output_.trip_jobs) {
      trip_worker_.post_task([this, trip] {
        if (std::optional<TripMeasurement> measurement = fit_trip(grid_, config_.options, *trip)) {
          trip_measurements_.post_item(std::move(*measurement));
        }
      });
    }
    for (const std::string& line : output_.log_lines) {
      spdlog::info("{}", line);
    }
    output_.clear();
    send_responses();
  }

  void send_responses() {
    for (auto& read : api_.take_slow_reads()) {
      request_worker_.post_task(
          [this, read = std::move(read)] { slow_responses_.post_item(read()); });
    }
    while (std::optional<ApiResponse> result = slow_responses_.take_item()) {
      api_.finish_slow_read(std::move(*result), api_output_);
    }
    for (ApiResponse& answer : api_output_) {
      const auto entry = open_requests_.extract(answer.id);
      if (!entry || conditions_.get_isolation(config_.self.id).is_outbound_blocked) {
        continue;
      }
      const auto& [request, respond, received_time] = entry.mapped();
      const bool needs_leader = request.method == "POST" && answer.response.status == 503;
      if (!needs_leader ||
          !forwarder_.forward_request(clock_.get_now().monotonic, request, respond)) {
        respond(std::move(answer.response));
      }
    }
    api_output_.clear();
  }

  CounterTotals get_counters() const {
    CounterTotals totals{
        {"http_requests_dropped", requests_.get_refused_count()},
        {"store_requests_dropped", store_.get_dropped_count()},
        {"results_dropped", store_responses_.get_dropped_count() + model_sets_.get_dropped_count() +
                                trip_measurements_.get_dropped_count()}};
    control_.get_counters().add_to(totals);
    if (iec104_) {
      totals.merge(iec104_->get_counters());
    }
    return totals;
  }

  const NodeConfig& config_;
  const Grid& grid_;
  NodeClock clock_;
  LinkConditions conditions_;
  Coordinator coordinator_;
  CoordinatorOutput output_;
  PeriodicTimer timer_{Coordinator::timer_period};
  PeriodicTimer heartbeat_timer_{heartbeat_period};
  ApiService api_;
  ConfigSubscription config_updates_{config_};
  ApiOutput api_output_;
  std::uint64_t request_count_ = 0;
  MonotonicTime next_read_time_;
  std::map<std::uint64_t, QueuedRequest> open_requests_;
  CommandForwarder forwarder_{config_};
  ExcursionRecord excursions_{config_.runtime_directory};
  ClockAgreement clock_agreement_{config_};
  UnsharedClockPermissions clock_permissions_ = get_unshared_clock_permissions(config_);
  ControlChannel control_;
  BurstPacer slice_pacer_{wire::Message::kTableSlice};

  WakeEvent wake_event_;
  Mailbox<StoreResponse> store_responses_{wake_event_, max_queued_result_count};
  Mailbox<std::shared_ptr<const ModelSet>> model_sets_{wake_event_, max_queued_result_count};
  Mailbox<TripMeasurement> trip_measurements_{wake_event_, max_queued_result_count};
  Mailbox<std::shared_ptr<const CoverageResults>> coverage_results_{wake_event_,
                                                                    max_queued_result_count};
  Mailbox<ApiResponse> slow_responses_{wake_event_, max_queued_result_count};
  Mailbox<std::uint32_t> peer_exits_{wake_event_, max_queued_result_count};
  RequestQueue requests_{config_, make_account_finder()};

  // These own threads that post to the mailboxes, so they are destroyed first.
  EtcdClient store_;
  ExitDetector exit_detector_;
  SliceSigner slice_signer_{[current = CurrentConfig(config_)](std::string_view slice) mutable {
                              return sign_payload(SignatureKind::table_slice, slice,
                                                  current.get_config().keys);
                            },
                            wake_event_};
  WorkerThread model_worker_;
  WorkerThread trip_worker_;  ///< Separate, so that a fit never delays the models.
  WorkerThread coverage_worker_;
  WorkerThread request_worker_;  ///< For slow reads.
  std::unique_ptr<OidcService> oidc_;
  HttpServer http_server_;
  std::optional<Iec104Service> iec104_;
  std::optional<WebhookService> webhook_;
};

}  // namespace

void serve_coordinator(const NodeConfig& config) {
  const Grid grid = load_grid(config.grid_directory, config.relay_count);
  const HostClock clock(config.runtime_directory);
  if (wait_for_sample_clock(clock)) {
    CoordinatorDaemon(config, grid, clock).run_loop();
  }
}

}  // namespace zomara
