#pragma once

#include "common/protocol/keys.hpp"
#include "common/protocol/message.pb.h"
#include "common/protocol/report.hpp"

namespace zomara {

/// A table that gives rank 1 to the relay of `report`, and echoes that report.
inline wire::TableSlice make_table_slice(std::uint64_t version, GridTime planned_time,
                                         const Report& report) {
  wire::TableSlice slice;
  wire::TableHeader& header = *slice.mutable_header();
  header.set_version(version);
  header.set_planned_ns(to_nanoseconds(planned_time));
  header.set_load_mw(780);
  header.set_kinetic_energy_mw_s(3000);
  header.set_inertia_factor(1);
  header.add_orders()->set_version(version);
  wire::TableRow& row = *slice.add_rows();
  row.set_feeder(to_index(report.feeder));
  row.set_state(wire::FEEDER_ARMED);
  row.set_load_mw(2);
  row.add_positions()->set_rank(1);
  row.set_echo_boot_id(to_index(report.boot_id));
  row.set_echo_monotonic_ns(to_nanoseconds(report.monotonic_time));
  return slice;
}

inline wire::Message sign_table_slice(const wire::TableSlice& slice,
                                      const KeyPair& coordinator_keys) {
  wire::Message message;
  wire::SignedTableSlice& body = *message.mutable_table_slice();
  body.set_slice(slice.SerializeAsString());
  body.set_signature(sign_payload(SignatureKind::table_slice, body.slice(), coordinator_keys));
  return message;
}

}  // namespace zomara
