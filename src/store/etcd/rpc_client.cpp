#include "store/etcd/rpc_client.hpp"

#include <mutex>
#include <thread>
#include <unordered_map>

#include <grpc/grpc.h>
#include <grpcpp/alarm.h>
#include <grpcpp/create_channel.h>
#include <grpcpp/generic/generic_stub.h>
#include <openssl/crypto.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/transport/link_conditions.hpp"
#include "store/etcd/byte_buffer.hpp"
#include "store/etcd/grpc_timers.hpp"

namespace zomara {
namespace {

constexpr int max_response_bytes = 256 << 20;
constexpr Duration reconnect_period = 100ms;

/// OpenSSL's exit handler frees state that gRPC's threads still use. It can be disabled only before
/// the first other call to OpenSSL.
[[maybe_unused]] const int openssl_status = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

/// gRPC's own conversion uses the wall clock, which may step.
gpr_timespec to_grpc_time(MonotonicTime time) {
  const Duration remaining = time - std::chrono::steady_clock::now();
  return gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                      gpr_time_from_nanos(remaining.count(), GPR_TIMESPAN));
}

grpc::ChannelArguments make_channel_arguments(bool is_local) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(max_response_bytes);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, reconnect_period / 1ms);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, reconnect_period / 1ms);
  // Despite its name, this is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);
  // Without pings, TCP's retransmission backoff would outlast a long partition by many seconds.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 1000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 2000);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  if (is_local) {
    arguments.SetSslTargetNameOverride("127.0.0.1");
  }
  return arguments;
}

std::vector<std::string> get_store_targets(const NodeConfig& config, StorePort port) {
  std::vector<std::string> targets;
  for (const Endpoint& endpoint : get_store_endpoints(config, port)) {
    targets.push_back("ipv4:" + to_string(endpoint));
  }
  return targets;
}

}  // namespace

class RpcClient::Implementation {
 public:
  Implementation(const NodeConfig& config, const std::vector<std::string>& targets, bool is_local)
      : self_(config.self.id) {
    initialize_grpc();
    const TlsFiles& tls = get_required_tls(config);
    const auto credentials = grpc::SslCredentials(
        {read_file(tls.authority), read_file(tls.private_key), read_file(tls.certificate)});
    for (const std::string& target : targets) {
      const auto channel =
          grpc::CreateCustomChannel(target, credentials, make_channel_arguments(is_local));
      targets_.push_back({channel, grpc::GenericStub(channel)});
    }
    if (!is_local) {
      link_conditions_.emplace(config);
    }
    thread_ = std::thread([this] { process_completions(); });
  }

  void stop_calls() {
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(is_stopped_, true)) {
        return;
      }
      for (const auto& [tag, operation] : operations_) {
        operation->context.TryCancel();
        if (operation->alarm) {
          operation->alarm->Cancel();
        }
      }
      queue_.Shutdown();
    }
    thread_.join();
  }

  std::size_t get_target_count() const { return targets_.size(); }

  /// Calls `callback` at `time`, or with `false` when the client stops.
  void start_alarm(MonotonicTime time, std::function<void(bool)> callback) {
    auto operation = std::make_unique<Operation>();
    operation->complete = std::move(callback);
    start_operation(std::move(operation), [&](Operation& started) {
      started.alarm.emplace().Set(&queue_, to_grpc_time(time), &started);
    });
  }

  void start_call(std::size_t target, const char* path, const std::string& request,
                  MonotonicTime deadline, RawCallback callback) {
    if (get_isolation().is_outbound_blocked) {
      return expire_call(deadline, std::move(callback));
    }
    auto operation = std::make_unique<Operation>();
    operation->complete = [this, call = operation.get(), deadline,
                           callback = std::move(callback)](bool /*is_ok*/) {
      if (get_isolation().is_inbound_blocked) {
        expire_call(deadline, callback);
      } else if (call->status.ok()) {
        callback({to_bytes(call->response), ""});
      } else {
        callback({std::nullopt, call->status.error_message()});
      }
    };
    start_operation(std::move(operation), [&](Operation& call) {
      targets_.at(target).reconnect_if_failed();
      call.context.set_deadline(to_grpc_time(deadline));
      call.reader = targets_.at(target).stub.PrepareUnaryCall(&call.context, path,
                                                              to_byte_buffer(request), &queue_);
      call.reader->StartCall();
      call.reader->Finish(&call.response, &call.status, &call);
    });
  }

 private:
  struct Target {
    /// gRPC's own reconnection timer sleeps until a wall-clock time, on a thread that
    /// `initialize_grpc` cannot replace. After a step backward it would not fire for that long.
    void reconnect_if_failed() {
      const auto now = std::chrono::steady_clock::now();
      if (now >= next_reconnect_time &&
          channel->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
        next_reconnect_time = now + reconnect_period;
        grpc::experimental::ChannelResetConnectionBackoff(channel.get());
      }
    }

    std::shared_ptr<grpc::Channel> channel;
    grpc::GenericStub stub;
    MonotonicTime next_reconnect_time;
  };

  /// A call or an alarm. Its address is its tag in the completion queue.
  struct Operation {
    grpc::ClientContext context;
    std::unique_ptr<grpc::GenericClientAsyncResponseReader> reader;
    grpc::ByteBuffer response;
    grpc::Status status{grpc::StatusCode::CANCELLED, "the client has stopped"};
    std::optional<grpc::Alarm> alarm;
    std::function<void(bool)> complete;
  };

  Isolation get_isolation() const {
    return link_conditions_ ? link_conditions_->get_isolation(self_) : Isolation{};
  }

  /// An isolated node is not told: its call ends at the deadline, as if the packets were lost.
  void expire_call(MonotonicTime deadline, RawCallback callback) {
    start_alarm(deadline, [callback = std::move(callback)](bool /*has_expired*/) {
      callback({std::nullopt, "Deadline Exceeded"});
    });
  }

  void start_operation(std::unique_ptr<Operation> operation,
                       const std::function<void(Operation&)>& start) {
    std::unique_lock lock(mutex_);
    if (is_stopped_) {
      lock.unlock();
      return operation->complete(false);
    }
    start(*operation);
    void* const tag = operation.get();
    operations_.emplace(tag, std::move(operation));
  }

  void process_completions() {
    void* tag = nullptr;
    bool is_ok = false;
    while (queue_.Next(&tag, &is_ok)) {
      std::unique_lock lock(mutex_);
      const auto node = operations_.extract(tag);
      lock.unlock();
      node.mapped()->complete(is_ok);
    }
  }

  NodeId self_;
  std::optional<LinkConditions> link_conditions_;
  grpc::CompletionQueue queue_;
  std::vector<Target> targets_;
  std::mutex mutex_;
  bool is_stopped_ = false;
  std::unordered_map<void*, std::unique_ptr<Operation>> operations_;
  std::thread thread_;
};

RpcClient::RpcClient(const NodeConfig& config, StorePort port)
    : implementation_(
          std::make_unique<Implementation>(config, get_store_targets(config, port), false)) {}

RpcClient::RpcClient(const NodeConfig& config, const std::string& socket_path)
    : implementation_(
          std::make_unique<Implementation>(config, std::vector{"unix:" + socket_path}, true)) {}

RpcClient::~RpcClient() { stop_calls(); }

void RpcClient::stop_calls() { implementation_->stop_calls(); }

std::size_t RpcClient::get_target_count() const { return implementation_->get_target_count(); }

void RpcClient::start_timer(MonotonicTime time, std::function<void()> callback) {
  implementation_->start_alarm(time, [callback = std::move(callback)](bool has_expired) {
    if (has_expired) {
      callback();
    }
  });
}

void RpcClient::start_raw_call(std::size_t target, const char* path, const std::string& request,
                               MonotonicTime deadline, RawCallback callback) {
  implementation_->start_call(target, path, request, deadline, std::move(callback));
}

const TlsFiles& get_required_tls(const NodeConfig& config) {
  if (!config.tls) {
    throw InputError("{} has no TLS certificate, which the store requires",
                     to_string(config.self.id));
  }
  return *config.tls;
}

}  // namespace zomara
