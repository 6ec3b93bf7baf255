#include "common/runtime/drop_reports.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

void report_forgeries(DropTotals& totals, std::uint32_t relay, std::uint64_t count) {
  Outbox outbox;
  append_drop_report({{"datagrams_forged", count}}, {Role::concentrator, 0}, outbox);
  totals.add_report({Role::relay, relay}, outbox.at(0).message->node_counters());
}

TEST(DropReports, HealthyNodeSendsNothing) {
  Outbox outbox;
  append_drop_report({{"datagrams_forged", 0}, {"datagrams_sent", 5}}, {}, outbox);
  EXPECT_TRUE(outbox.empty());
}

TEST(DropReports, SumIgnoresRepeatsAndSurvivesRestarts) {
  DropTotals totals;
  report_forgeries(totals, 0, 5);
  report_forgeries(totals, 0, 5);
  report_forgeries(totals, 1, 10);
  report_forgeries(totals, 0, 2);
  EXPECT_EQ(totals.get_totals().at("datagrams_forged"), 17);
}

TEST(DropReports, NodeCannotAddMetricNames) {
  DropTotals totals;
  wire::NodeCounters report;
  (*report.mutable_counters())["unknown"] = 1;
  totals.add_report({}, report);
  EXPECT_FALSE(totals.get_totals().contains("unknown"));
}

}  // namespace
}  // namespace zomara
