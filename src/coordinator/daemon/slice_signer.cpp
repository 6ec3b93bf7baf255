#include "coordinator/daemon/slice_signer.hpp"

#include <algorithm>
#include <utility>

#include "common/transport/burst_pacer.hpp"

namespace zomara {

void SliceSigner::exchange_slices(Outbox& outbox) {
  if (Outbox slices = extract_messages(outbox, wire::Message::kTableSlice); !slices.empty()) {
    worker_.post_task([this, number = ++table_count_, slices = std::move(slices)]() mutable {
      if (number == table_count_) {
        sign_table(slices);
        signed_tables_.post_item(std::move(slices));
      }
    });
  }
  while (std::optional<Outbox> slices = signed_tables_.take_item()) {
    std::ranges::move(*slices, std::back_inserter(outbox));
  }
}

void SliceSigner::sign_table(Outbox& slices) const {
  std::shared_ptr<const wire::Message> previous_message;
  std::shared_ptr<wire::Message> signed_message;
  for (OutgoingMessage& outgoing : slices) {
    if (std::exchange(previous_message, outgoing.message) != outgoing.message) {
      signed_message = std::make_shared<wire::Message>(*outgoing.message);
      wire::SignedTableSlice& slice = *signed_message->mutable_table_slice();
      slice.set_signature(sign_slice_(slice.slice()));
    }
    outgoing.message = signed_message;
  }
}

}  // namespace zomara
