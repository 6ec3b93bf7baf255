#include "store/etcd/majority_wait.hpp"

#include <utility>

namespace zomara {
namespace {

constexpr Duration first_retry_delay = 1ms;
constexpr Duration max_retry_delay = 32ms;

/// The polls share it. It reports failure when the last of them ends, or is dropped.
struct MajorityWait {
  ~MajorityWait() {
    if (callback) {
      callback(false);
    }
  }

  RpcClient* members = nullptr;
  etcd::ResponseHeader header;
  MonotonicTime deadline;
  std::function<void(bool)> callback;
  std::size_t applied_count = 0;
};

/// A member in another term may hold another history with the same revisions.
bool has_applied(const etcd::StatusResponse& status, const etcd::ResponseHeader& header) {
  return status.header().cluster_id() == header.cluster_id() && status.term() == header.term() &&
         status.header().revision() >= header.revision();
}

void poll_member(const std::shared_ptr<MajorityWait>& wait, std::size_t index,
                 Duration retry_delay) {
  if (!wait->callback) {
    return;
  }
  const auto handle_status = [wait, index,
                              retry_delay](const RpcResult<etcd::StatusResponse>& result) {
    const auto retry_time = std::chrono::steady_clock::now() + retry_delay;
    if (result.response && has_applied(*result.response, wait->header)) {
      if (++wait->applied_count == get_majority(wait->members->get_target_count())) {
        std::exchange(wait->callback, nullptr)(true);
      }
    } else if (result.response && retry_time < wait->deadline) {
      wait->members->start_timer(retry_time, [wait, index, retry_delay] {
        poll_member(wait, index, std::min(2 * retry_delay, max_retry_delay));
      });
    }
  };
  wait->members->start_call(index, etcd::status_method, {}, wait->deadline, handle_status);
}

}  // namespace

void wait_for_majority(RpcClient& members, const etcd::ResponseHeader& header,
                       MonotonicTime deadline, std::function<void(bool)> callback) {
  const auto wait = std::make_shared<MajorityWait>();
  wait->members = &members;
  wait->header = header;
  wait->deadline = deadline;
  wait->callback = std::move(callback);
  for (std::size_t index = 0; index < members.get_target_count(); ++index) {
    poll_member(wait, index, first_retry_delay);
  }
}

}  // namespace zomara
