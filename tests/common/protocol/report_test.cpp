#include "common/protocol/report.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

std::string encode_to_string(const Report& report) {
  const EncodedReport bytes = encode_report(report);
  return {bytes.begin(), bytes.end()};
}

TEST(ReportTest, RoundTripsEveryField) {
  Report report{GridTime(1s),
                BootId{2},
                MonotonicTime(3s),
                TableVersion{4},
                FeederId{5},
                6,
                49.7F,
                0.8F,
                9,
                10,
                BreakerState{11, true},
                13,
                12,
                true,
                5,
                980,
                {14, Readiness::opening, true, 1ULL << 63, 15, true}};
  EXPECT_EQ(decode_report(encode_to_string(report)), report);
  report.breaker.reset();
  report.movement_count.reset();
  EXPECT_EQ(decode_report(encode_to_string(report)), report);
}

TEST(ReportTest, BasicFormatHasTheSizeVersionAndFlagsOfRelease020) {
  Report report{.feeder = FeederId{5}, .protection = {14, Readiness::connected, true, 3, 4, true}};
  const BasicEncodedReport bytes = encode_basic_report(report);
  const std::string text(bytes.begin(), bytes.end());
  EXPECT_EQ(text.size(), 78);
  EXPECT_EQ(text.substr(0, 2), "\x02\x10");
  report.protection.operable_breakers = report.protection.commanded_breakers = 0;
  EXPECT_EQ(decode_report(text), report);
}

TEST(ReportTest, RejectsWrongSizeVersionAndFlags) {
  const std::string bytes = encode_to_string({});
  EXPECT_FALSE(decode_report(bytes.substr(0, bytes.size() - 1)));
  EXPECT_FALSE(decode_report(bytes + '\0'));
  EXPECT_FALSE(decode_report("\x02" + bytes.substr(1)));
  EXPECT_FALSE(decode_report("\x03\x80" + bytes.substr(2)));
}

}  // namespace
}  // namespace zomara
