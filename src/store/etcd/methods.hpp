#pragma once

#include <algorithm>

#include "store/etcd/rpc.pb.h"
#include "store/etcd/rpc_client.hpp"

namespace zomara::etcd {

inline constexpr RpcMethod<TxnRequest, TxnResponse> txn_method{"/etcdserverpb.KV/Txn"};
inline constexpr RpcMethod<RequestOp::Range, ResponseOp::Range> range_method{
    "/etcdserverpb.KV/Range"};
inline constexpr RpcMethod<Empty, StatusResponse> status_method{"/etcdserverpb.Maintenance/Status"};
inline constexpr RpcMethod<AlarmRequest, AlarmResponse> alarm_method{
    "/etcdserverpb.Maintenance/Alarm"};
inline constexpr RpcMethod<Empty, Empty> defragment_method{"/etcdserverpb.Maintenance/Defragment"};
inline constexpr RpcMethod<Empty, MemberListResponse> member_list_method{
    "/etcdserverpb.Cluster/MemberList"};
inline constexpr RpcMethod<MemberAddRequest, MemberAddResponse> member_add_method{
    "/etcdserverpb.Cluster/MemberAdd"};
inline constexpr RpcMethod<MemberIdRequest, Empty> member_remove_method{
    "/etcdserverpb.Cluster/MemberRemove"};
inline constexpr RpcMethod<MemberIdRequest, Empty> member_promote_method{
    "/etcdserverpb.Cluster/MemberPromote"};
inline constexpr RpcMethod<MemberUpdateRequest, Empty> member_update_method{
    "/etcdserverpb.Cluster/MemberUpdate"};

inline bool has_leader(const StatusResponse& status) { return status.leader_id() != 0; }

inline bool has_space_alarm(const StatusResponse& status) {
  return std::ranges::any_of(status.errors(), [](const std::string& error) {
    return error.find("NOSPACE") != std::string::npos;
  });
}

inline bool is_leader(const StatusResponse& status) {
  return has_leader(status) && status.leader_id() == status.header().member_id();
}

}  // namespace zomara::etcd
