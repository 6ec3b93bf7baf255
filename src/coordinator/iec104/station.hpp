#pragma once

#include <deque>
#include <map>

#include "coordinator/iec104/control.hpp"
#include "coordinator/iec104/link.hpp"

namespace zomara::iec104 {

/// The controlled station of one coordinator, without I/O. Each master is a redundancy group: it
/// may hold several connections, of which one carries data.
class Station {
 public:
  /// For each master. A further connection replaces the oldest that carries no data.
  static constexpr std::size_t max_connection_count = 8;
  /// The limit of a view's age. Without a newer snapshot, as after a pause of the process, every
  /// connection is closed: the master fails over, and commands that waited in a socket are dropped.
  static constexpr Duration max_snapshot_age = 2s;

  /// `config` and `points` must outlive the station.
  Station(const Iec104Config& config, const PointList& points, std::string request_id_prefix);

  void apply_snapshot(MonotonicTime now, Snapshot snapshot);

  /// Returns the master at `address`, or nothing if the connection must be refused.
  std::optional<std::size_t> admit_peer(MonotonicTime now, const std::string& address);
  void open_connection(MonotonicTime now, ConnectionId id, std::size_t master_index);
  void receive_bytes(MonotonicTime now, ConnectionId id, std::string_view bytes);
  /// Does nothing if the connection is already closed.
  void close_connection(ConnectionId id);

  void handle_response(MonotonicTime now, std::size_t master_index, std::uint64_t call_id,
                       const HttpResponse& response);
  void advance_time(MonotonicTime now);

  StationOutput take_output() { return std::exchange(output_, {}); }
  Diagnostics& get_diagnostics() { return diagnostics_; }

  /// Returns the cursors to commit.
  EventCursors get_cursors() const;

 private:
  struct Group {
    Group(const StationContext& context, std::size_t master_index);

    Reporter reporter;
    Control control;
    std::optional<ConnectionId> started_id;  ///< It is also set while that link is stopping.
    bool is_initialization_reported = false;
    bool is_reporter_next = false;
  };

  struct Connection {
    std::size_t master_index = 0;
    Link link;
  };

  Now get_now(MonotonicTime now) const { return {now, image_.get_grid_time(now)}; }
  bool is_available(MonotonicTime now) const;
  void close_if_unavailable(MonotonicTime now);
  void follow_link_state(ConnectionId id, const Connection& connection);
  static void stop_group(Group& group);
  static std::optional<std::string> take_asdu(MonotonicTime now, const Link& link, Group& group);
  void send_frames(MonotonicTime now, ConnectionId id, Connection& connection);
  void drop_connection(MonotonicTime now, ConnectionId id, const ProtocolError& error);

  const Iec104Config& config_;
  ProcessImage image_;
  StationOutput output_;
  Diagnostics diagnostics_{output_};
  StationContext context_;
  std::deque<Group> groups_;  ///< By master.
  std::map<ConnectionId, Connection> connections_;
};

}  // namespace zomara::iec104
