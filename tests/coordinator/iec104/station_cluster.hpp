#pragma once

#include "coordinator/api/api_cluster.hpp"
#include "coordinator/iec104/frames.hpp"
#include "coordinator/iec104/snapshot_source.hpp"
#include "coordinator/iec104/station.hpp"

namespace zomara::iec104 {

struct ReceivedObject {
  int type = 0;
  int cause = 0;  ///< With the negative bit, 0x40.
  std::uint32_t address = 0;
  float value = 0;
  int quality = 0;
  std::string time_tag;
};

/// The master's end of one connection.
struct TestConnection {
  std::uint32_t coordinator = 0;
  ConnectionId id = 0;
  bool is_open = true;
  bool acknowledges = true;
  std::uint64_t sent_count = 0;
  std::uint64_t received_count = 0;
  std::uint64_t acknowledged_count = 0;  ///< The station's newest N(R).
  std::vector<ReceivedObject> objects;
  std::map<std::uint32_t, ReceivedObject> values;  ///< The newest of each monitored point.
  std::string received_bytes;

  std::vector<ReceivedObject> list_objects(int type) const {
    std::vector<ReceivedObject> result;
    std::ranges::copy_if(objects, std::back_inserter(result),
                         [&](const ReceivedObject& object) { return object.type == type; });
    return result;
  }

  /// Returns the frames that answer `bytes`, which are whole frames.
  std::string receive_frames(std::string_view bytes) {
    received_bytes += bytes;
    const std::uint64_t previous_count = received_count;
    std::string answer;
    while (!bytes.empty()) {
      const std::string_view frame = bytes.substr(0, 2 + read_integer(bytes, 1, 1));
      bytes.remove_prefix(frame.size());
      if ((frame[2] & 3) != 3) {
        acknowledged_count = read_integer(frame, 4, 2) >> 1;
      }
      if ((frame[2] & 1) == 0) {
        ++received_count;
        receive_asdu(frame.substr(6));
      } else if (frame == testfr) {
        answer += testfr_confirmation;
      }
    }
    return received_count > previous_count ? answer + make_s_frame(received_count) : answer;
  }

  void receive_asdu(std::string_view asdu) {
    const std::size_t count = read_integer(asdu, 1, 1);
    const std::size_t size = (asdu.size() - 6) / count;
    for (std::size_t index = 0; index < count; ++index) {
      const std::string_view bytes = asdu.substr(6 + index * size, size);
      ReceivedObject object{asdu[0], static_cast<std::uint8_t>(asdu[2]), read_integer(bytes, 0, 3)};
      if (object.type == 13) {
        object.value = std::bit_cast<float>(read_integer(bytes, 3, 4));
        object.quality = static_cast<int>(read_integer(bytes, 7, 1));
      } else if (object.type < 45) {
        object.value = static_cast<float>(bytes[3] & 3);
        object.quality = bytes[3] & 0xF0;
        object.time_tag = bytes.substr(4);
      }
      if (object.type < 45) {
        values[object.address] = object;
      }
      objects.push_back(std::move(object));
    }
  }
};

/// An `ApiCluster` with a station on each coordinator.
class StationCluster : public ApiCluster {
 public:
  static constexpr std::size_t control_master = 0;
  static constexpr std::size_t read_only_master = 1;
  static constexpr std::size_t wrong_role_master = 2;

  explicit StationCluster(Grid initial_grid = load_grid()) : ApiCluster(std::move(initial_grid)) {
    servers_.emplace_back(*this, 0);
    servers_.emplace_back(*this, 1);
    run_for(2s);
  }

  Station& get_station(std::uint32_t coordinator) { return servers_[coordinator].station; }

  std::uint64_t get_count(const std::string& name, std::uint32_t coordinator = 0) {
    return get_station(coordinator).get_diagnostics().get_counters().at("iec104_" + name);
  }

  void restart_last_server() {
    servers_.pop_back();
    restart_last_coordinator();
    servers_.emplace_back(*this, 1);
  }

  TestConnection& open_connection(std::uint32_t coordinator, std::size_t master = control_master,
                                  bool should_start = true) {
    TestConnection& connection = connections_.emplace_back();
    connection.coordinator = coordinator;
    connection.id = connections_.size() - 1;
    get_station(coordinator).open_connection(now.monotonic, connection.id, master);
    send_bytes(connection, should_start ? startdt : "");
    return connection;
  }

  void close_connection(const TestConnection& connection) {
    get_station(connection.coordinator).close_connection(connection.id);
    perform_output(connection.coordinator);
  }

  void send_bytes(const TestConnection& connection, const std::string& bytes) {
    get_station(connection.coordinator).receive_bytes(now.monotonic, connection.id, bytes);
    perform_output(connection.coordinator);
  }

  /// Returns the causes of the replies that arrive within `duration`.
  std::vector<int> send_asdu(TestConnection& connection, const std::string& asdu,
                             Duration duration = {}) {
    const std::size_t first_index = connection.objects.size();
    send_bytes(connection, make_i_frame(connection.sent_count++, connection.received_count, asdu));
    run_for(duration);
    std::vector<int> causes;
    for (const ReceivedObject& object : std::span(connection.objects).subspan(first_index)) {
      if (object.type == asdu[0]) {
        causes.push_back(object.cause);
      }
    }
    return causes;
  }

  Snapshot take_snapshot(std::uint32_t index) {
    Server& server = servers_[index];
    server.source.commit_cursors(server.station.get_cursors(), get_output(index));
    return server.source.take_snapshot(now, get_service(index).get_summary(now));
  }

  void apply_snapshot(std::uint32_t index, Snapshot snapshot) {
    get_station(index).apply_snapshot(now.monotonic, std::move(snapshot));
    perform_output(index);
  }

  void run_for(Duration duration) {
    for (const GridTime end = now.grid + duration; now.grid < end;) {
      advance_time(Coordinator::timer_period);
      for (std::uint32_t index = 0; index < servers_.size(); ++index) {
        if (now.grid.time_since_epoch() % snapshot_period == 0s) {
          apply_snapshot(index, take_snapshot(index));
        }
        deliver_responses(index);
        get_station(index).advance_time(now.monotonic);
        perform_output(index);
      }
    }
  }

  const Iec104Config config{.masters = {{"ems", {"192.0.2.1"}, "", operator_token, scada_token},
                                        {"historian", {"192.0.2.2"}},
                                        {"wrong", {"192.0.2.3"}, "", viewer_token, viewer_token}}};
  const PointList points{grid, 3};
  std::vector<HttpRequest> calls;
  std::vector<std::string> log_lines;
  /// Replaces each response of the API.
  std::optional<HttpResponse> forced_response;

 private:
  struct Server {
    Server(StationCluster& cluster, std::uint32_t index)
        : source(cluster.get_coordinator(index), cluster.points, cluster.config),
          station(cluster.config, cluster.points, "boot" + std::to_string(++cluster.boot_count_)) {}

    SnapshotSource source;
    Station station;
    std::map<std::uint64_t, ApiCall> pending_calls;  ///< By the id of the request.
  };

  void deliver_responses(std::uint32_t index) {
    std::erase_if(servers_[index].pending_calls, [&](const auto& entry) {
      const std::optional<HttpResponse> response = take_response(entry.first);
      if (response) {
        get_station(index).handle_response(now.monotonic, entry.second.master_index,
                                           entry.second.id, forced_response.value_or(*response));
      }
      return response.has_value();
    });
  }

  void perform_output(std::uint32_t index) {
    for (bool has_answered = true; std::exchange(has_answered, false);) {
      const StationOutput output = get_station(index).take_output();
      for (const ConnectionId id : output.closed_connections) {
        connections_[id].is_open = false;
      }
      for (const auto& [id, bytes] : output.writes) {
        const std::string answer = connections_[id].receive_frames(bytes);
        if (connections_[id].acknowledges && !answer.empty()) {
          get_station(index).receive_bytes(now.monotonic, id, answer);
          has_answered = true;
        }
      }
      for (const ApiCall& call : output.calls) {
        calls.push_back(call.request);
        servers_[index].pending_calls[start_request(call.request, index)] = call;
      }
      std::ranges::copy(output.log_lines, std::back_inserter(log_lines));
    }
  }

  std::size_t boot_count_ = 0;
  std::deque<Server> servers_;
  std::deque<TestConnection> connections_;
};

}  // namespace zomara::iec104
