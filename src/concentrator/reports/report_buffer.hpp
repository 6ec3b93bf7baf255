#pragma once

#include <cstdint>
#include <vector>

#include "common/core/ids.hpp"
#include "common/protocol/report_frame.hpp"

namespace zomara {

/// The newest report of each relay since the previous batch.
struct ReportBatch {
  std::vector<Report> reports;
  /// Reports of earlier samples. A busy relay, or a slow link, delivers several at once.
  std::vector<Report> earlier_reports;
  std::vector<SampledMessage> messages;
  std::uint64_t superseded_count = 0;  ///< Duplicates, and reports replaced by a newer one.
  std::uint64_t rejected_count = 0;    ///< Wrong sender or a value that is not finite.
};

/// The queue between the report socket and `Concentrator`. It holds a fixed number of reports for
/// each relay, so a storm cannot grow it. It has no lock: a daemon guards its methods with one
/// mutex.
class ReportBuffer {
 public:
  explicit ReportBuffer(std::size_t feeder_count) : slots_(feeder_count) {}

  void absorb_report(NodeId sender, const Report& report);

  /// The caller has checked that the frame's sender may speak for each of its sources.
  void absorb_frame(ReportFrame frame);

  /// Replaces `batch` in constant time, and reuses its storage.
  void take_batch(ReportBatch& batch);

 private:
  ReportBatch batch_;
  /// By feeder: an index into `batch_.reports`, valid only if that report is the feeder's.
  std::vector<std::uint32_t> slots_;
};

}  // namespace zomara
