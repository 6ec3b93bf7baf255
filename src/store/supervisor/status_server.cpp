#include "store/supervisor/status_server.hpp"

#include <atomic>
#include <mutex>

#include <grpcpp/generic/async_generic_service.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server_builder.h>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "store/etcd/byte_buffer.hpp"
#include "store/supervisor/history_rules.hpp"
#include "store/supervisor/member_network.hpp"

namespace zomara {
namespace {

/// The operator's command repeats its declaration, which must not affect a later cold start.
constexpr Duration lost_members_lifetime = 3s;

/// Reads one request and writes one response. gRPC owns it until `OnDone`.
class UnaryReactor : public grpc::ServerGenericBidiReactor {
 public:
  using Handler = std::function<MemberStatus(const MemberQuery&)>;

  explicit UnaryReactor(Handler handler) : handler_(std::move(handler)) { StartRead(&buffer_); }

  void OnReadDone(bool is_ok) override {
    MemberQuery query;
    if (!is_ok || !query.ParseFromString(to_bytes(buffer_))) {
      return Finish({grpc::StatusCode::INVALID_ARGUMENT, "expected a MemberQuery"});
    }
    buffer_ = to_byte_buffer(handler_(query).SerializeAsString());
    StartWriteAndFinish(&buffer_, {}, grpc::Status::OK);
  }

  void OnDone() override { delete this; }

 private:
  Handler handler_;
  grpc::ByteBuffer buffer_;
};

std::shared_ptr<grpc::ServerCredentials> make_credentials(const TlsFiles& tls) {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = read_file(tls.authority);
  options.pem_key_cert_pairs.push_back({read_file(tls.private_key), read_file(tls.certificate)});
  return grpc::SslServerCredentials(options);
}

}  // namespace

class StatusServer::Implementation : public grpc::CallbackGenericService {
 public:
  explicit Implementation(const NodeConfig& config) {
    common_fields_.set_boot_id(draw_random_id());
    grpc::ServerBuilder builder;
    builder.AddListeningPort(fmt::format("unix:{}", supervisor_socket),
                             make_credentials(get_required_tls(config)));
    builder.RegisterCallbackGenericService(this);
    server_ = builder.BuildAndStart();
    if (!server_) {
      throw InputError("cannot serve on {}", std::filesystem::absolute(supervisor_socket).string());
    }
  }

  void stop_server() { server_->Shutdown(gpr_inf_past(GPR_CLOCK_MONOTONIC)); }

  grpc::ServerGenericBidiReactor* CreateReactor(
      grpc::GenericCallbackServerContext* context) override {
    if (context->method() != member_status_method.path) {
      return CallbackGenericService::CreateReactor(context);
    }
    return new UnaryReactor([this](const MemberQuery& query) { return answer_query(query); });
  }

  void set_status(const MemberStatus& status) {
    const std::lock_guard lock(mutex_);
    status_ = status;
  }

  void set_starting(std::uint64_t min_term) {
    const std::lock_guard lock(mutex_);
    const std::uint64_t term = std::max(status_.term(), min_term);
    status_.Clear();
    status_.set_term(term);
  }

  void set_disk_state(const DiskState& state) {
    const std::lock_guard lock(mutex_);
    common_fields_.set_restore_id(state.restore_id);
    common_fields_.clear_history();
    if (state.history) {
      *common_fields_.mutable_history() = encode_history(*state.history);
    }
  }

  MemberQuery get_declaration() {
    const std::lock_guard lock(mutex_);
    return std::chrono::steady_clock::now() > lost_members_expiry_ ? MemberQuery() : declaration_;
  }

  bool take_verification_request() { return has_verification_request_.exchange(false); }

 private:
  MemberStatus answer_query(const MemberQuery& query) {
    if (query.requests_verification()) {
      has_verification_request_ = true;
    }
    const std::lock_guard lock(mutex_);
    if (!query.lost_members().empty()) {
      declaration_ = query;
      lost_members_expiry_ = std::chrono::steady_clock::now() + lost_members_lifetime;
    }
    MemberStatus status = status_;
    status.MergeFrom(common_fields_);
    return status;
  }

  std::atomic<bool> has_verification_request_ = false;
  std::mutex mutex_;
  MemberStatus status_;
  MemberStatus common_fields_;
  MemberQuery declaration_;
  MonotonicTime lost_members_expiry_;
  std::unique_ptr<grpc::Server> server_;
};

StatusServer::StatusServer(const NodeConfig& config)
    : implementation_(std::make_unique<Implementation>(config)) {}

StatusServer::~StatusServer() { implementation_->stop_server(); }

void StatusServer::set_status(const MemberStatus& status) { implementation_->set_status(status); }

void StatusServer::set_starting(std::uint64_t min_term) { implementation_->set_starting(min_term); }

bool StatusServer::take_verification_request() {
  return implementation_->take_verification_request();
}

void StatusServer::set_disk_state(const DiskState& state) {
  implementation_->set_disk_state(state);
}

MemberQuery StatusServer::get_declaration() const { return implementation_->get_declaration(); }

}  // namespace zomara
