#include "common/protocol/fragment.hpp"

#include <gmock/gmock.h>

#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

TEST(FragmentAssembler, JoinsInterleavedReorderedAndRepeatedFragments) {
  const auto first = split_bundle("abcdefgh", 1, 3);
  const auto second = split_bundle("xy", 2, 3);
  FragmentAssembler assembler;
  for (const std::string& fragment : {first[2], second[0], first[0], first[0], second[2]}) {
    EXPECT_TRUE(is_fragment(fragment));
    EXPECT_EQ(assembler.add_fragment(fragment), "");
  }
  EXPECT_EQ(assembler.add_fragment(second[1]), "xy");
  EXPECT_EQ(assembler.add_fragment(first[1]), "abcdefgh");
  EXPECT_EQ(assembler.add_fragment(first[1]), "");
}

TEST(FragmentAssembler, DropsTheOldestIncompleteBundle) {
  FragmentAssembler assembler;
  for (std::uint32_t id = 0; id <= FragmentAssembler::max_bundle_count; ++id) {
    assembler.add_fragment(split_bundle("ab", id, 2)[0]);
  }
  EXPECT_EQ(assembler.add_fragment(split_bundle("ab", 1, 2)[1]), "ab");
  EXPECT_EQ(assembler.add_fragment(split_bundle("ab", 0, 2)[1]), "");
}

TEST(FragmentAssembler, RejectsMalformedFragments) {
  using namespace std::string_literals;
  FragmentAssembler assembler;
  for (const std::string& datagram :
       {"\x83\x00\x02"s, "\x83\x02\x02\0abcd"s, "\x83\x00\x00\0wxyz"s, "\x83\x00\x09\0wxyz"s,
        split_bundle(std::string(max_datagram_size + 1, 'b'), 1, 2)[0]}) {
    EXPECT_EQ(assembler.add_fragment(datagram), std::nullopt);
  }
}

}  // namespace
}  // namespace zomara
