#pragma once

#include <map>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

/// Presents each island as a grid of its own, so that one set of interlocks serves both. While the
/// grid is not divided, each function returns `context` itself.
class IslandContexts {
 public:
  /// `context` must outlive this object. Only the orders and field checks of `state` are read.
  IslandContexts(const SwitchingContext& context, const wire::SwitchingState& state)
      : context_(context), state_(state) {}

  /// `island_index` is an index of `SwitchingContext::islands`.
  const SwitchingContext& get_context(std::size_t island_index);
  const SwitchingContext& get_context(FeederId feeder);

  /// Returns the context of each island that has any of `feeders`, in the order of the islands. It
  /// returns the first island's if there are no feeders.
  std::vector<const SwitchingContext*> list_contexts(const std::vector<FeederId>& feeders);

 private:
  const SwitchingContext& context_;
  const wire::SwitchingState& state_;
  std::map<std::size_t, SwitchingContext> contexts_;
};

}  // namespace zomara
