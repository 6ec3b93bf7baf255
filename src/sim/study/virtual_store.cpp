#include "sim/study/virtual_store.hpp"

#include <algorithm>

#include "sim/study/latency.hpp"

namespace zomara {
namespace {

// A request that timed out may sit in a socket buffer or a follower's log and apply much later.
constexpr double late_apply_probability = 0.3;
constexpr LatencyRange late_apply_latency{0s, 6s};

}  // namespace

void VirtualStore::submit_request(const NodeCondition& client, StoreRequest request,
                                  ResponseHandler respond) {
  scheduler_.schedule_after(
      store_latency.draw_latency(random_),
      [this, &client, request = std::move(request), respond = std::move(respond),
       deadline = scheduler_.get_time() + store_timeout] {
        execute_request(client, request, deadline, respond);
      });
}

void VirtualStore::execute_request(const NodeCondition& client, const StoreRequest& request,
                                   GridTime deadline, const ResponseHandler& respond) {
  const auto schedule_timeout = [this, deadline, respond, id = request.id] {
    scheduler_.schedule_at(deadline, [respond, id] { respond({id, StoreStatus::unavailable}); });
  };
  if (leader_ && client.is_connected()) {
    scheduler_.schedule_after(
        store_latency.draw_latency(random_),
        [=, this, &client, response = data_.apply_request(request)]() mutable {
          if (leader_ && client.is_connected()) {
            respond(std::move(response));
          } else {
            schedule_timeout();
          }
        });
    return;
  }
  schedule_timeout();
  if (random_.draw_bernoulli(late_apply_probability)) {
    scheduler_.schedule_after(late_apply_latency.draw_latency(random_), [this, &client, request] {
      if (leader_ && !client.is_outbound_lost) {
        data_.apply_request(request);
      }
    });
  }
}

void VirtualStore::apply_action(const ControlNode& action) {
  Member& member = members_.at(action.node.index);
  member.condition.apply_action(action);
  if (action.operation == NodeOperation::kill) {
    member.is_voter = false;
  } else if (action.operation == NodeOperation::start) {
    member.disk = std::max(member.disk, action.disk);
    member.rejoin_time = scheduler_.get_time() + store_rejoin_latency.draw_latency(random_);
    scheduler_.schedule_at(member.rejoin_time, [this] { update_cluster(); });
  }
  update_cluster();
}

void VirtualStore::update_cluster() {
  update_leader();
  rejoin_members();
  update_leader();
}

void VirtualStore::rejoin_members() {
  const auto is_ready = [this](const Member& member) {
    return member.is_reachable() && member.rejoin_time <= scheduler_.get_time();
  };
  if (!leader_) {
    // A cold start waits for every member and continues from the best disk. With no disk at all it
    // needs an operator's bootstrap command.
    const RestartDisk best_disk = std::ranges::min(members_, {}, &Member::disk).disk;
    if (!std::ranges::all_of(members_, is_ready) || best_disk == RestartDisk::empty) {
      return;
    }
    if (best_disk == RestartDisk::old) {
      data_ = snapshot_;
    }
  }
  for (Member& member : members_) {
    if (is_ready(member)) {
      member.is_voter = true;
      member.disk = RestartDisk::keep;
    }
  }
}

void VirtualStore::update_leader() {
  std::vector<std::uint32_t> voters;
  for (std::uint32_t index = 0; index < members_.size(); ++index) {
    if (members_[index].is_voter && members_[index].is_reachable()) {
      voters.push_back(index);
    } else if (leader_ == index) {
      leader_.reset();
    }
  }
  if (2 * voters.size() <= members_.size()) {
    leader_.reset();
    election_end_.reset();
  } else if (!leader_ && !election_end_) {
    election_end_ = scheduler_.get_time() + store_election_latency.draw_latency(random_);
    scheduler_.schedule_at(*election_end_, [this] { update_cluster(); });
  } else if (!leader_ && *election_end_ <= scheduler_.get_time()) {
    leader_ = voters[random_.draw_index(voters.size())];
    election_end_.reset();
  }
}

}  // namespace zomara
