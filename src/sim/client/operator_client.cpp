#include "sim/client/operator_client.hpp"

#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "sim/client/response_decoder.hpp"

namespace zomara {
namespace {

using Json = nlohmann::json;

constexpr Duration arming_poll_period = 100ms;
constexpr Duration poll_period = 250ms;
/// A view is at most 1.5 s old when it leaves, so one that arrives in time is under 2 s old.
constexpr Duration view_timeout = 450ms;
constexpr Duration table_poll_period = 60s;
constexpr Duration table_delivery_time = 1s;
/// A restore that can close nothing is refused after about 15 s.
constexpr Duration command_deadline = 30s;
constexpr Duration log_completion_timeout = 30s;
constexpr Duration export_timeout = log_completion_timeout + 10s;

}  // namespace

class OperatorClient::Implementation {
 public:
  Implementation(const Grid& grid, std::uint32_t coordinator_count, std::string token,
                 RunRecord& record)
      : grid_(grid),
        decoder_{FeederNames(grid)},
        token_(std::move(token)),
        record_(record),
        failover_(coordinator_count) {}

 private:
  friend OperatorClient;

  enum class Phase : std::uint8_t { arming, recording, awaiting_log, exporting };

  void handle_timer(GridTime now, ClientOutput& output) {
    if (!is_polling_ && now >= next_poll_time_) {
      next_poll_time_ = now + (phase_ == Phase::arming ? arming_poll_period : poll_period);
      start_poll();
    }
    if (phase_ == Phase::recording && now >= next_table_poll_time_) {
      next_table_poll_time_ = now + table_poll_period;
      read_table_versions(next_table_poll_time_);
    }
    if (phase_ == Phase::awaiting_log && now >= export_time_ + log_completion_timeout) {
      export_record();
    }
    if (phase_ == Phase::exporting && now >= export_time_ + export_timeout) {
      failover_.cancel_calls();
    }
    failover_.handle_timer(now, output);
  }

  void start_poll() {
    if (phase_ == Phase::arming) {
      poll_json("/status", [this](const Json& status) { handle_status(status); });
    } else if (phase_ == Phase::recording) {
      is_polling_ = true;
      failover_.start_call({.request = make_request("/view"),
                            .coordinator = view_coordinator_,
                            .attempt_timeout = view_timeout,
                            .handle_attempt = std::bind_front(&Implementation::record_view, this)});
    } else if (phase_ == Phase::awaiting_log) {
      poll_json("/log?limit=0", [this](const Json& log) {
        if (phase_ == Phase::awaiting_log && log.at("is_complete") &&
            ResponseDecoder::decode_time(log.at("oldest_reading_s")) >= export_time_) {
          export_record();
        }
      });
    }
  }

  HttpRequest make_request(const std::string& path) const {
    return {.target = "/api/v1" + path, .token = token_};
  }

  /// Starts at the leader, whose committed state is the newest. Status 404 ends the call.
  void read_json(const std::string& path, const std::function<void(const Json&)>& handle_body,
                 GridTime deadline = GridTime::max()) {
    const auto handle_attempt = [handle_body](const CallAttempt& attempt) {
      if (attempt.has_status(200)) {
        handle_body(Json::parse(attempt.response->body));
      }
      return attempt.is_conclusive();
    };
    failover_.start_call({.request = make_request(path),
                          .coordinator = leader_.value_or(view_coordinator_),
                          .deadline = deadline,
                          .handle_attempt = handle_attempt});
  }

  void poll_json(const std::string& path, const std::function<void(const Json&)>& handle_body) {
    is_polling_ = true;
    read_json(path, [this, handle_body](const Json& body) {
      is_polling_ = false;
      handle_body(body);
    });
  }

  void update_leader(const Json& body) {
    const Json& leader = body.at("leader");
    leader_ = leader.is_null() ? std::nullopt : std::optional(leader.get<std::uint32_t>());
  }

  void handle_status(const Json& status) {
    update_leader(status);
    armed_relay_count_ = status.at("fleet").at("armed_count");
    const std::size_t relay_count = std::ranges::count(grid_.feeders, false, &Feeder::is_retired);
    if (armed_relay_count_ < relay_count || status.at("table").is_null() || ranking_) {
      return;
    }
    const std::uint64_t version = status.at("table").at("version");
    if (std::exchange(arming_version_, version) == version) {
      return;
    }
    read_json(fmt::format("/tables/{}/ranking", version), [this](const Json& ranking) {
      ranking_.emplace();
      for (const Json& row : ranking.at("items")) {
        ranking_->push_back(decoder_.decode_feeder(row.at("feeder")));
      }
    });
  }

  bool record_view(const CallAttempt& attempt) {
    ViewRow row{.sent_s = decoder_.to_scenario_seconds(attempt.sent_time),
                .received_s = decoder_.to_scenario_seconds(attempt.end_time),
                .is_ok = attempt.has_status(200)};
    if (row.is_ok) {
      const Json view = Json::parse(attempt.response->body);
      decoder_.decode_view(view, row);
      update_leader(view);
      view_coordinator_ = attempt.coordinator;
    }
    is_polling_ = !row.is_ok && phase_ == Phase::recording;
    record_.views.push_back(std::move(row));
    return !is_polling_;
  }

  void send_command(GridTime now, const std::string& type, const std::string& path, Json body,
                    ClientOutput& output) {
    const std::size_t index = record_.commands.size();
    record_.commands.push_back(
        {type, decoder_.to_scenario_seconds(now), decoder_.to_scenario_seconds(now)});
    body["request_id"] = fmt::format("scenario-{}-{}", to_nanoseconds(decoder_.time_zero), index);
    body["issued_s"] = to_seconds(now.time_since_epoch());
    HttpRequest request = make_request(path);
    request.method = "POST";
    request.body = body.dump();
    const auto record_outcome = [this, index](const CallAttempt& attempt) {
      CommandRow& row = record_.commands[index];
      row.received_s = decoder_.to_scenario_seconds(attempt.end_time);
      if (attempt.is_conclusive()) {
        row.is_accepted = attempt.has_status(200);
        row.reason = *row.is_accepted ? "" : Json::parse(attempt.response->body).at("reason");
      }
      return attempt.is_conclusive();
    };
    failover_.start_call({.request = std::move(request),
                          .coordinator = leader_.value_or(view_coordinator_),
                          .deadline = now + command_deadline,
                          // A change that a later one overtook would be refused.
                          .is_sequential = path == "/settings",
                          .handle_attempt = record_outcome});
    failover_.handle_timer(now, output);
  }

  TableVersion get_last_version() const {
    return record_.tables.empty() ? TableVersion{} : record_.tables.back().version;
  }

  void read_table_versions(GridTime deadline) {
    const auto record_page = [this, deadline](const Json& page) {
      const TableVersion recorded_version = get_last_version();  // Two reads can overlap.
      for (const Json& row : page.at("items")) {
        if (const auto table = decoder_.decode_table(row); table.version > recorded_version) {
          record_.tables.push_back(table);
        }
      }
      if (page.at("has_more")) {
        read_table_versions(deadline);
      } else {
        request_held_rankings();
      }
    };
    read_json(fmt::format("/tables?after={}", to_index(get_last_version())), record_page, deadline);
  }

  /// An isolated relay holds a version committed in the `table_delivery_time` before, or the one
  /// before those. At time 0, every relay holds a version.
  void request_held_rankings() {
    const std::vector<TableCommitRow>& tables = record_.tables;
    for (const double isolation_s : isolation_times_s_) {
      const double delivered_s = std::max(0.0, isolation_s - to_seconds(table_delivery_time));
      auto table = std::ranges::upper_bound(tables, isolation_s, {}, &TableCommitRow::committed_s);
      while (table != tables.begin()) {
        request_ranking((--table)->version);
        if (table->committed_s <= delivered_s) {
          break;
        }
      }
    }
  }

  void request_ranking(TableVersion version) {
    if (version != TableVersion{} && requested_versions_.insert(version).second) {
      read_ranking(version);
    }
  }

  void read_ranking(TableVersion version) {
    read_json(fmt::format("/tables/{}/ranking", to_index(version)),
              [this, version](const Json& body) {
                record_.rankings[version] = decoder_.decode_ranking(body);
              });
  }

  void read_log() {
    read_json(fmt::format("/log?limit=1000&offset={}", record_.log.size()),
              [this](const Json& page) {
                for (const Json& row : page.at("items")) {
                  record_.log.push_back(decoder_.decode_log_entry(row));
                }
                if (record_.log.size() < page.at("total_count")) {
                  read_log();
                }
              });
  }

  void export_record() {
    phase_ = Phase::exporting;
    read_log();
    read_table_versions(GridTime::max());
    for (const TableVersion version : requested_versions_) {
      if (!record_.rankings.contains(version)) {  // A follower may have been behind the relay.
        read_ranking(version);
      }
    }
  }

  const Grid& grid_;
  ResponseDecoder decoder_;
  std::string token_;
  RunRecord& record_;
  FailoverClient failover_;

  Phase phase_ = Phase::arming;
  GridTime export_time_;
  GridTime next_poll_time_;
  GridTime next_table_poll_time_;
  bool is_polling_ = false;
  std::uint32_t view_coordinator_ = 0;
  std::optional<std::uint32_t> leader_;
  std::size_t armed_relay_count_ = 0;
  std::uint64_t arming_version_ = 0;  ///< The last version requested for `ranking_`.
  std::optional<std::vector<FeederId>> ranking_;
  std::set<TableVersion> requested_versions_;
  std::set<double> isolation_times_s_;
};

OperatorClient::OperatorClient(const Grid& grid, std::uint32_t coordinator_count, std::string token,
                               RunRecord& record)
    : implementation_(
          std::make_unique<Implementation>(grid, coordinator_count, std::move(token), record)) {}

OperatorClient::~OperatorClient() = default;

void OperatorClient::handle_timer(GridTime now, ClientOutput& output) {
  implementation_->handle_timer(now, output);
}

void OperatorClient::handle_response(GridTime now, std::uint64_t id,
                                     const std::optional<HttpResponse>& response,
                                     ClientOutput& output) {
  implementation_->failover_.handle_response(now, id, response, output);
}

std::size_t OperatorClient::get_armed_relay_count() const {
  return implementation_->armed_relay_count_;
}

const std::optional<std::vector<FeederId>>& OperatorClient::get_ranking() const {
  return implementation_->ranking_;
}

std::optional<std::uint32_t> OperatorClient::get_leader() const { return implementation_->leader_; }

void OperatorClient::start_recording(GridTime time_zero) {
  implementation_->phase_ = Implementation::Phase::recording;
  implementation_->decoder_.time_zero = time_zero;
  // A status request to a coordinator that fails at time 0 must not delay the first view.
  implementation_->failover_.cancel_calls();
  implementation_->is_polling_ = false;
}

void OperatorClient::request_restore(GridTime now, ClientOutput& output) {
  implementation_->send_command(now, "restore", "/restore", Json::object(), output);
}

void OperatorClient::request_dead_area_opening(GridTime now, ClientOutput& output) {
  implementation_->send_command(now, "open_dead", "/open-dead", Json::object(), output);
}

void OperatorClient::request_manual_shed(GridTime now, double mw, ClientOutput& output) {
  implementation_->send_command(now, "manual_shed", "/shed", {{"mw", mw}}, output);
}

void OperatorClient::request_price(GridTime now, const std::vector<FeederId>& feeders,
                                   double continuity_price, ClientOutput& output) {
  Json names = Json::array();
  for (const FeederId feeder : feeders) {
    names.push_back(implementation_->grid_[feeder].name);
  }
  implementation_->send_command(now, "set_price", "/settings",
                                {{"feeders", names}, {"continuity_price", continuity_price}},
                                output);
}

void OperatorClient::request_reserve_credit(GridTime now, double credit, ClientOutput& output) {
  implementation_->send_command(now, "set_reserve_credit", "/settings",
                                {{"reserve_credit", credit}}, output);
}

void OperatorClient::request_ranking(TableVersion version) {
  implementation_->request_ranking(version);
}

void OperatorClient::record_isolation(GridTime time) {
  Implementation& client = *implementation_;
  client.isolation_times_s_.insert(client.decoder_.to_scenario_seconds(time));
  client.next_table_poll_time_ = std::min(client.next_table_poll_time_, time + table_delivery_time);
}

void OperatorClient::start_export(GridTime now) {
  implementation_->phase_ = Implementation::Phase::awaiting_log;
  implementation_->export_time_ = now;
}

bool OperatorClient::is_export_complete() const {
  return implementation_->phase_ == Implementation::Phase::exporting &&
         implementation_->failover_.is_idle();
}

}  // namespace zomara
