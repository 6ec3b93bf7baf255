#include "common/protocol/bundle.hpp"

#include <gmock/gmock.h>

#include "common/core/random.hpp"
#include "common/protocol/envelope.hpp"
#include "common/protocol/outbox.hpp"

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
    EXPECT_TRUE(writer.add_envelope({destination, envelope}));
  }
  return std::string(writer.get_bytes());
}

std::optional<Entries> unpack_entries(std::string_view bundle) {
  Entries entries;
  const bool is_valid = unpack_bundle(bundle, [&](const RoutedEnvelope& envelope) {
    entries.emplace_back(envelope.destination, envelope.bytes);
  });
  return is_valid ? std::optional(entries) : std::nullopt;
}

/// The marker, and a record for relay 7 with an envelope of 50 bytes.
const std::string first_record = "\x82\x07\0\0\0\0\0\x32\0"s + make_envelope('a', "xy");

TEST(Bundle, MatchesTheDocumentedLayout) {
  // Two bytes of the record's header, 4 equal words, one byte of the payload, and 2 equal words.
  const std::string expected = first_record + "\x11\x02\x01\0\x03\x02z\0\x01"s;
  EXPECT_EQ(pack_entries({{{Role::relay, 7}, make_envelope('a', "xy")},
                          {{Role::concentrator, 2}, make_envelope('a', "xz")}}),
            expected);
}

TEST(Bundle, RestoresRandomEnvelopesUntilTheDatagramIsFull) {
  Random random(1);
  const auto draw_size = [&](double limit) {
    return static_cast<std::size_t>(random.draw_uniform(0, limit));
  };
  for (int trial = 0; trial < 300; ++trial) {
    const double change_probability = std::pow(random.draw_uniform(), 4);
    const double size_limit = random.draw_uniform(1, max_message_size + 1);
    BundleWriter writer;
    Entries expected;
    while (true) {
      std::string envelope(envelope_overhead + draw_size(size_limit), '\0');
      for (char& byte : envelope) {
        byte = static_cast<char>(random.draw_bernoulli(change_probability) ? draw_size(256) : 0);
      }
      const NodeId destination{Role::relay, static_cast<std::uint32_t>(draw_size(2))};
      if (!writer.add_envelope({destination, envelope})) {
        break;
      }
      expected.emplace_back(destination, envelope);
    }
    ASSERT_EQ(unpack_entries(writer.get_bytes()), expected) << "trial " << trial;
  }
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

TEST(Bundle, RejectsEveryTruncatedRecord) {
  const std::string bundle =
      pack_entries({{{}, make_envelope('a', "xy")}, {{}, make_envelope('b', "payload")}});
  for (std::size_t size = 0; size < bundle.size(); ++size) {
    EXPECT_EQ(unpack_entries(bundle.substr(0, size)).has_value(), size == first_record.size())
        << "size " << size;
  }
}

TEST(Bundle, RejectsSizesAndCountsPastItsLimits) {
  const std::string destination = "\x82\0\0\0\0\0\0"s;
  EXPECT_TRUE(unpack_entries(destination + "\x6c\x05" + std::string(1388, 'p')));
  EXPECT_FALSE(unpack_entries(destination + "\x6d\x05" + std::string(1389, 'p')));
  EXPECT_FALSE(unpack_entries(first_record + "\x80\xff\0\xff"s));
  EXPECT_FALSE(unpack_entries(make_envelope('\x01', "")));
  const std::string full =
      pack_entries(Entries(BundleWriter::max_record_count, {{}, make_envelope('a', "")}));
  EXPECT_TRUE(unpack_entries(full));
  EXPECT_FALSE(unpack_entries(full + "\0\x06"s));
}

}  // namespace
}  // namespace zomara
