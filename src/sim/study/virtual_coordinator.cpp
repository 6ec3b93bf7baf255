#include "sim/study/virtual_coordinator.hpp"

namespace zomara {

void VirtualCoordinator::start_process() {
  const Scenario& scenario = environment_.scenario;
  const std::uint32_t index = get_id().index;
  service_.reset();
  response_handlers_.clear();
  coordinator_.emplace(
      CoordinatorConfig{.index = index,
                        .boot_id = BootId{get_random(StreamKind::process)()},
                        .grid = scenario.grid.get(),
                        .options = scenario.options,
                        .server_counts = scenario.server_counts,
                        .sign = [index](SignatureKind kind, std::string_view payload) {
                          return make_study_signature(kind, payload, index);
                        }});
  ApiSettings settings;
  settings.accounts = {make_account("operator", Access::operator_role, operator_token)};
  service_.emplace(*coordinator_, std::move(settings));
  start_timer(Coordinator::timer_period, [this] {
    coordinator_->handle_timer(get_now(), output_);
    perform_output();
  });
}

bool VirtualCoordinator::is_acting_leader() const {
  return is_running() && get_condition().is_connected() &&
         coordinator_->get_status(get_now()).is_leader;
}

void VirtualCoordinator::handle_message(NodeId sender, const wire::Message& message) {
  coordinator_->handle_message(get_now(), sender, message, output_);
  perform_output();
}

void VirtualCoordinator::notify_peer_exit(std::uint32_t index) {
  if (is_started() && get_condition().is_connected()) {
    run_after(http_latency.draw_latency(get_random(StreamKind::http)), [this, index] {
      coordinator_->handle_peer_exit(get_now(), index, output_);
      perform_output();
    });
  }
}

void VirtualCoordinator::send_request(const HttpRequest& request, const ResponseHandler& respond) {
  environment_.scheduler.schedule_after(http_latency.draw_latency(get_random(StreamKind::http)),
                                        [=, this] { receive_request(request, respond); });
}

void VirtualCoordinator::receive_request(const HttpRequest& request,
                                         const ResponseHandler& respond) {
  if (get_condition().is_inbound_lost) {
    return;
  }
  if (!is_started()) {
    respond(std::nullopt);
    return;
  }
  run_task(get_generation(), [=, this] {
    response_handlers_[++request_count_] = respond;
    service_->handle_request(get_now(), request_count_, request, output_, responses_);
    perform_output();
  });
}

void VirtualCoordinator::perform_output() {
  service_->advance_commands(get_now(), output_, responses_);
  send_messages(output_.messages);
  for (StoreRequest& request : output_.store_requests) {
    submit_store_request(std::move(request));
  }
  for (const ModelJob& job : output_.model_jobs) {
    start_model_job(job);
  }
  for (const TripJob& trip : output_.trip_jobs) {
    start_trip_job(trip);
  }
  for (ApiResponse& response : responses_) {
    send_response(std::move(response));
  }
  for (const std::string& line : output_.log_lines) {
    environment_.write_log(get_id(), line);
  }
  output_.clear();
  responses_.clear();
}

void VirtualCoordinator::submit_store_request(StoreRequest request) {
  const auto respond = [this, generation = get_generation()](StoreResponse response) {
    run_task(generation, [this, response = std::move(response)] {
      coordinator_->handle_store_response(get_now(), response, output_);
      perform_output();
    });
  };
  environment_.store.submit_request(get_condition(), std::move(request), respond);
}

void VirtualCoordinator::start_model_job(const ModelJob& job) {
  // A build in the warm-up takes no time, so that every relay is armed well before that ends.
  const Duration latency = get_now().grid >= environment_.get_warm_up_end()
                               ? model_build_latency.draw_latency(get_random(StreamKind::job))
                               : Duration();
  run_after(latency, [this, job] {
    const Scenario& scenario = environment_.scenario;
    coordinator_->handle_models(
        get_now(), environment_.models.build_models(*scenario.grid, scenario.options, job),
        output_);
    perform_output();
  });
}

void VirtualCoordinator::start_trip_job(const TripJob& trip) {
  run_after(trip_fit_latency.draw_latency(get_random(StreamKind::job)), [this, trip] {
    const Scenario& scenario = environment_.scenario;
    if (auto measurement = fit_trip(*scenario.grid, scenario.options, *trip)) {
      coordinator_->handle_trip_measurement(std::move(*measurement), output_);
      perform_output();
    }
  });
}

void VirtualCoordinator::send_response(ApiResponse response) {
  ResponseHandler respond = std::move(response_handlers_.at(response.id));
  response_handlers_.erase(response.id);
  if (!get_condition().is_outbound_lost) {
    environment_.scheduler.schedule_after(
        http_latency.draw_latency(get_random(StreamKind::http)),
        [respond = std::move(respond), content = std::optional(std::move(response.response))] {
          respond(content);
        });
  }
}

}  // namespace zomara
