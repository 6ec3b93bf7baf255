#pragma once

namespace zomara {

/// Combines one handler for each alternative of a variant, for `std::visit`.
template <typename... Handlers>
struct EventHandlers : Handlers... {
  using Handlers::operator()...;
};

template <typename... Handlers>
EventHandlers(Handlers...) -> EventHandlers<Handlers...>;

}  // namespace zomara
