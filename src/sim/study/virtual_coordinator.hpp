#pragma once

#include <map>
#include <optional>

#include "coordinator/api/service.hpp"
#include "coordinator/node/coordinator.hpp"
#include "sim/study/virtual_node.hpp"

namespace zomara {

/// Drives a `Coordinator` and its `ApiService`.
class VirtualCoordinator : public VirtualNode {
 public:
  static constexpr std::string_view operator_token = "study-operator";

  using ResponseHandler = std::function<void(const std::optional<HttpResponse>&)>;

  VirtualCoordinator(Environment& environment, std::uint32_t index)
      : VirtualNode(environment, {Role::coordinator, index}) {}

  /// `respond` gets nothing if the connection is refused, and is not called if traffic is lost.
  void send_request(const HttpRequest& request, const ResponseHandler& respond);

  bool is_acting_leader() const;

  /// The host of coordinator `index` resets the connection that this node holds to it.
  void notify_peer_exit(std::uint32_t index);

 private:
  void start_process() override;
  void handle_message(NodeId sender, const wire::Message& message) override;
  void receive_request(const HttpRequest& request, const ResponseHandler& respond);
  void perform_output();
  void submit_store_request(StoreRequest request);
  void start_model_job(const ModelJob& job);
  void start_trip_job(const TripJob& trip);
  void send_response(ApiResponse response);

  std::optional<Coordinator> coordinator_;
  std::optional<ApiService> service_;
  CoordinatorOutput output_;
  ApiOutput responses_;
  std::uint64_t request_count_ = 0;
  std::map<std::uint64_t, ResponseHandler> response_handlers_;
};

}  // namespace zomara
