#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/config/node_config.hpp"
#include "common/core/time.hpp"
#include "store/etcd/endpoints.hpp"

namespace zomara {

/// A unary gRPC method. The parameters are its protobuf messages.
template <typename Request, typename Response>
struct RpcMethod {
  const char* path;
};

template <typename Response>
struct RpcResult {
  std::optional<Response> response;
  std::string error;  ///< Why there is no response.
};

/// Makes unary gRPC calls over mutual TLS, with no retry. Thread-safe. Callbacks run on the
/// client's own thread, one at a time.
class RpcClient {
 public:
  /// Target `i` is `port` of store member `i`. The node's link conditions apply.
  RpcClient(const NodeConfig& config, StorePort port);

  /// Target 0 is the Unix socket at `socket_path`.
  RpcClient(const NodeConfig& config, const std::string& socket_path);

  ~RpcClient();

  /// Ends outstanding calls with an error, and waits for their callbacks. Timers are dropped.
  void stop_calls();

  std::size_t get_target_count() const;

  void start_timer(MonotonicTime time, std::function<void()> callback);

  /// Calls `callback(RpcResult<Response>)` once, by `deadline`.
  template <typename Request, typename Response, typename Callback>
  void start_call(std::size_t target, RpcMethod<Request, Response> method, const Request& request,
                  MonotonicTime deadline, Callback callback) {
    start_raw_call(target, method.path, request.SerializeAsString(), deadline,
                   [callback = std::move(callback)](const RpcResult<std::string>& result) {
                     callback(parse_result<Response>(result));
                   });
  }

  /// Blocks for at most `timeout`.
  template <typename Request, typename Response>
  RpcResult<Response> call_target(std::size_t target, RpcMethod<Request, Response> method,
                                  const Request& request, Duration timeout) {
    return start_future_call(target, method, request, timeout).get();
  }

  /// Calls every target at once. Blocks for at most `timeout`.
  template <typename Request, typename Response>
  std::vector<std::optional<Response>> call_all_targets(RpcMethod<Request, Response> method,
                                                        const Request& request, Duration timeout) {
    std::vector<std::future<RpcResult<Response>>> futures(get_target_count());
    for (std::size_t target = 0; target < futures.size(); ++target) {
      futures[target] = start_future_call(target, method, request, timeout);
    }
    std::vector<std::optional<Response>> responses;
    responses.reserve(futures.size());
    for (auto& future : futures) {
      responses.push_back(future.get().response);
    }
    return responses;
  }

 private:
  using RawCallback = std::function<void(const RpcResult<std::string>&)>;
  class Implementation;

  template <typename Response>
  static RpcResult<Response> parse_result(const RpcResult<std::string>& result) {
    Response response;
    if (result.response && response.ParseFromString(*result.response)) {
      return {std::move(response), ""};
    }
    return {std::nullopt, result.response ? "malformed response" : result.error};
  }

  template <typename Request, typename Response>
  std::future<RpcResult<Response>> start_future_call(std::size_t target,
                                                     RpcMethod<Request, Response> method,
                                                     const Request& request, Duration timeout) {
    const auto promise = std::make_shared<std::promise<RpcResult<Response>>>();
    auto future = promise->get_future();
    start_call(target, method, request, std::chrono::steady_clock::now() + timeout,
               [promise](RpcResult<Response> result) { promise->set_value(std::move(result)); });
    return future;
  }

  void start_raw_call(std::size_t target, const char* path, const std::string& request,
                      MonotonicTime deadline, RawCallback callback);

  std::unique_ptr<Implementation> implementation_;
};

/// Returns `config.tls`. Throws `InputError` if it is empty.
const TlsFiles& get_required_tls(const NodeConfig& config);

}  // namespace zomara
