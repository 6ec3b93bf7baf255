#pragma once

#include <optional>
#include <string>

#include "common/protocol/model_transfer.hpp"
#include "common/protocol/routing.hpp"
#include "relay/node/host_model_cache.hpp"

namespace zomara {

/// Obtains the response model that the newest table names: from the host's cache, or from either
/// concentrator if no other relay of the host is fetching it.
class ModelFetcher {
 public:
  /// A request is repeated once no chunk has arrived for this long. On a slow link, chunks wait for
  /// tables and summaries.
  static constexpr Duration request_timeout = 400ms;

  /// Relays read the cache at different phases of this period. If all verified a model at once,
  /// their samples would wait.
  static constexpr Duration cache_poll_period = 25 * sample_period;

  /// A claim lasts this long after its relay last received a chunk.
  static constexpr Duration claim_timeout = 800ms;

  /// A relay then ignores claims, so a cache that stores no model cannot keep it unarmed. A
  /// transfer at 256 kbit/s takes half as long, and on a slower link the wait is longer in
  /// proportion.
  static constexpr Duration max_claim_wait = 14s;

  /// Without a `cache`, the relay fetches every model itself.
  ModelFetcher(FeederId feeder, std::shared_ptr<HostModelCache> cache, double link_kbit_s = 0);

  /// Starts a transfer, unless `hash` is empty or was the argument of the previous call.
  void set_hash(MonotonicTime now, const std::string& hash);

  /// Returns the model once, if it appears in the cache. Otherwise it may request chunks.
  std::shared_ptr<const ResponseModel> poll_model(Now now, const ConcentratorPair& concentrators,
                                                  Outbox& outbox);

  /// Returns the model's verified content when `chunk` completes it.
  std::optional<std::string> add_chunk(Now now, const wire::ModelChunk& chunk);

 private:
  /// Returns false while another relay holds the claim.
  bool claim_transfer(Now now);
  void renew_claim(Now now);
  void request_chunks(const ConcentratorPair& concentrators, Outbox& outbox);

  std::optional<ModelAssembler> assembler_;
  std::shared_ptr<HostModelCache> cache_;
  Duration claim_wait_;
  Duration poll_phase_;
  MonotonicTime start_time_;
  MonotonicTime next_poll_time_;
  GridTime claim_expiry_;
  bool has_claimed_ = false;
  std::size_t source_index_ = 0;
  bool is_request_unanswered_ = false;
  std::string hash_;
};

}  // namespace zomara
