#include "concentrator/decision/unit_command_sender.hpp"

#include <cmath>

#include "common/core/unit_command.hpp"

namespace zomara {
namespace {

/// Every third sample, so each concentrator alone renews a command three times in its lifetime.
constexpr Duration repeat_period = unit_command_lifetime / 4;

/// A smaller change of an offset waits for the next repeat.
constexpr double min_change_share = 0.02;

}  // namespace

void UnitCommandSender::send_command(GridTime now, wire::UnitCommand command, Outbox& outbox) {
  wire::UnitCommand& sent = sent_commands_[command.unit()];
  command.set_expiry_ns(to_nanoseconds(now + unit_command_lifetime));
  if (Duration(command.expiry_ns() - sent.expiry_ns()) < repeat_period &&
      command.is_trip() == sent.is_trip() &&
      std::abs(command.offset_mw() - sent.offset_mw()) <=
          min_change_share * std::abs(sent.offset_mw())) {
    return;
  }
  auto message = std::make_shared<wire::Message>();
  *message->mutable_unit_command() = sent = command;
  outbox.push_back({to_node(UnitId{command.unit()}), std::move(message)});
}

}  // namespace zomara
