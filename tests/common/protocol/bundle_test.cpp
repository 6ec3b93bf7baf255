#include "common/protocol/bundle.hpp"

#include <gmock/gmock.h>

#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

using namespace std::string_literals;
using Entries = std::vector<std::pair<NodeId, std::string>>;

/// Every byte of the header and the tag is `filler`.
std::string make_envelope(char filler, const std::string& payload) {
  return std::string(envelope_header_size, filler) + payload +
         std::string(envelope_tag_size, filler);
}

std::string pack_entries(const Entries& entries) {
  BundleWriter writer;
  for (const auto& [destination, envelope] : entries) {
    EXPECT_TRUE(writer.add_envelope(destination, envelope));
  }
  return std::string(writer.get_bytes());
}

std::optional<Entries> unpack_entries(std::string_view bundle) {
  Entries entries;
  const bool is_valid = unpack_bundle(bundle, [&](NodeId destination, std::string_view envelope) {
    entries.emplace_back(destination, envelope);
  });
  return is_valid ? std::optional(entries) : std::nullopt;
}

/// Returns how many envelopes fit one bundle.
int count_fitting_envelopes(std::size_t payload_size, bool are_payloads_equal) {
  BundleWriter writer;
  int count = 0;
  std::string payload(payload_size, 'a');
  for (; writer.add_envelope({}, make_envelope('e', payload)); ++count) {
    payload[0] = static_cast<char>(are_payloads_equal ? 'a' : count);
  }
  EXPECT_LE(writer.get_bytes().size(), max_datagram_size);
  EXPECT_THAT(unpack_entries(writer.get_bytes()), testing::Optional(testing::SizeIs(count)));
  return count;
}

TEST(Bundle, MatchesTheDocumentedLayout) {
  const std::string expected = "\x81\x07\0\0\0\0\0\x02\0"s + make_envelope('a', "xy") +
                               "\x02\0\0\0\x01\x01\0\0"s + make_envelope('b', "");
  EXPECT_EQ(pack_entries({{{Role::relay, 7}, make_envelope('a', "xy")},
                          {{Role::concentrator, 2}, make_envelope('b', "xy")}}),
            expected);
}

TEST(Bundle, RestoresRepeatedAndDistinctPayloads) {
  Entries expected;
  for (const char* payload : {"", "", "notice", "notice", "notice", "slice", "notice", ""}) {
    const auto index = static_cast<std::uint32_t>(expected.size());
    expected.emplace_back(NodeId{Role::relay, index},
                          make_envelope(static_cast<char>('a' + index), payload));
  }
  EXPECT_EQ(unpack_entries(pack_entries(expected)), expected);
}

TEST(Bundle, FillsOneDatagram) {
  EXPECT_EQ(count_fitting_envelopes(encoded_report_size, false), 11);
  EXPECT_EQ(count_fitting_envelopes(800, true), 10);
  EXPECT_EQ(count_fitting_envelopes(max_message_size, true), 1);
}

TEST(Bundle, RejectsEveryTruncatedEntry) {
  const std::string bundle = pack_entries({{{}, make_envelope('a', "payload")}});
  for (std::size_t size = 2; size < bundle.size(); ++size) {
    EXPECT_FALSE(unpack_entries(bundle.substr(0, size))) << "size " << size;
  }
}

TEST(Bundle, RejectsOversizedAndInconsistentEntries) {
  const std::string destination = "\x81\0\0\0\0\0"s;
  EXPECT_TRUE(
      unpack_entries(destination + "\0\x3c\x05"s + make_envelope('a', std::string(1340, 'p'))));
  EXPECT_FALSE(
      unpack_entries(destination + "\0\x3d\x05"s + make_envelope('a', std::string(1341, 'p'))));
  EXPECT_FALSE(unpack_entries(destination + "\x01\x01\0"s + make_envelope('a', "p")));
  EXPECT_FALSE(unpack_entries("\x81" + std::string(25 * (8 + envelope_overhead), '\0')));
  EXPECT_FALSE(unpack_entries(make_envelope('\x01', "")));
}

}  // namespace
}  // namespace zomara
