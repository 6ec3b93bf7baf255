#pragma once

#include <cstdint>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/report.hpp"

namespace zomara {

/// The newest report of each relay since the previous batch.
struct ReportBatch {
  std::vector<Report> reports;
  /// Superseded reports of other samples, for the phasor output. A busy relay sends them in bursts.
  std::vector<Report> earlier_reports;
  std::uint64_t superseded_count = 0;  ///< Duplicates, and reports replaced by a newer one.
  std::uint64_t rejected_count = 0;    ///< Wrong sender or a value that is not finite.
};

/// The queue between the report socket and `Concentrator`. It holds a fixed number of reports for
/// each relay, so a storm cannot grow it. It has no lock: a daemon guards both methods with one
/// mutex.
class ReportBuffer {
 public:
  explicit ReportBuffer(std::size_t feeder_count) : slots_(feeder_count) {}

  void absorb_report(NodeId sender, const Report& report);

  /// Replaces `batch` in constant time, and reuses its storage.
  void take_batch(ReportBatch& batch);

 private:
  ReportBatch batch_;
  /// By feeder: an index into `batch_.reports`, valid only if that report is the feeder's.
  std::vector<std::uint32_t> slots_;
};

}  // namespace zomara
