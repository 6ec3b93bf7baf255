#include "devices/scl/scd_import.hpp"

#include <regex>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "devices/goose/publisher.hpp"
#include "devices/scl/icd_export.hpp"
#include "devices/scl/scd_file.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

using Replacements = std::vector<std::array<std::string, 3>>;

struct ScdImportTest : testing::Test {
  HostGoosePoints parse_points(const std::string& host_name = "harbour") const {
    return {host_name, {parse_point_map(point_map, "points.csv", {.feeders = {{.name = "F1"}}})}};
  }

  GooseConfiguration import_points() const {
    return ScdImporter(scd, "harbour.scd").resolve_points(parse_points());
  }

  static void replace_text(std::string& text, const std::string& original,
                           const std::string& replacement) {
    text.replace(text.find(original), original.size(), replacement);
  }

  void expect_errors(std::string& text, const Replacements& replacements) const {
    const std::string valid_text = text;
    for (const auto& [original, replacement, expected] : replacements) {
      replace_text(text = valid_text, original, replacement);
      EXPECT_THAT([&] { import_points(); },
                  testing::ThrowsMessage<InputError>(testing::HasSubstr(expected)));
    }
  }

  std::string scd = read_file(ZOMARA_SOURCE_DIRECTORY "/examples/small-island/harbour.scd");
  std::string point_map =
      "feeder,stream,voltage_channel,nominal_kv,load_channel,breaker_device,closed_point,"
      "counter_point,remote_point,lockout_point,trip_coil,close_coil\n"
      "F1,tcp://192.0.2.1:4712/1,V,33,I,GOOSE,BAY1CTRL/XCBR1.Pos,BAY1CTRL/XCBR1.OpCnt,"
      "Not BAY1CTRL/XCBR1.Loc,BAY1CTRL/XCBR1.BlkCls.stVal,SHEDUFLS/PTRC1.Tr,SHEDUFLS/GGIO1.Ind1\n";
};

TEST_F(ScdImportTest, ResolvesObjectsAndAttributesThroughTheWrittenFile) {
  const GooseConfiguration result =
      parse_goose_configuration(format_goose_configuration(import_points()), "goose.json");
  ASSERT_EQ(result.breaker_subscriptions.size(), 1);
  const ControlBlock& block = result.breaker_subscriptions[0];
  EXPECT_EQ(std::tie(block.reference, block.data_set, block.go_id, block.configuration_revision,
                     block.entry_count),
            std::tuple("BAY1CTRL/LLN0$GO$Status", "BAY1CTRL/LLN0$Positions", "Bay1Status", 3, 7));
  EXPECT_EQ(block.address, (GooseAddress{{1, 12, 0xcd, 1, 0, 1}, 0x1001, 10, 4}));
  EXPECT_EQ(block.attributes[0].child_count, 4);
  EXPECT_EQ(block.attributes[2].reference, "BAY1CTRL/XCBR1.Pos.origin.orIdent");
  const auto& signals = result.breakers.at(0).signals;
  std::vector<std::tuple<std::size_t, std::optional<std::size_t>, bool>> inputs;
  for (const GooseInput& input : signals.list_inputs()) {
    inputs.emplace_back(input.value.attribute, input.quality_index, input.is_inverted);
  }
  EXPECT_EQ(inputs,
            (decltype(inputs){{3, 4, false}, {6, {}, false}, {7, 8, true}, {10, 11, false}}));
  EXPECT_TRUE(signals.is_close_supervised);
  EXPECT_EQ(signals.close_coil, (GooseOutput{{0, 2}}));
  EXPECT_EQ(result.publications.at(0).min_time_ms, 2);
}

TEST_F(ScdImportTest, AcceptsOtherEncodingsAndLayouts) {
  const std::string expected = format_goose_configuration(import_points());
  replace_text(scd, ">1001<", ">\r\n 1001\r\n<");
  replace_text(scd, ">1000<", ">1000.0<");
  replace_text(scd, "<IED ", "<Private type='x'><IED name='BAY1'/></Private><IED ");
  scd.insert(0, "\xef\xbb\xbf");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
  std::string utf16_text = "\xff\xfe";
  for (const char byte : scd.substr(3)) {
    utf16_text += {byte, 0};
  }
  scd = utf16_text;
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
}

TEST_F(ScdImportTest, AcceptsANamespacePrefix) {
  const std::string expected = format_goose_configuration(import_points());
  scd = std::regex_replace(scd, std::regex("<(/?)([A-Z])"), "<$1scl:$2");
  replace_text(scd, "xmlns=", "xmlns:scl=");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
  expect_errors(scd, {{">1001<", ">10G1<", "harbour.scd line 8: APPID must be"}});
}

TEST_F(ScdImportTest, SkipsASpareControlBlockWithNoAddress) {
  const std::string expected = format_goose_configuration(import_points());
  replace_text(scd, "<GSEControl ", "<GSEControl name='Spare' datSet='Positions'/><GSEControl ");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
  replace_text(scd, "<GSE ", "<GSE ldInst='CTRL' cbName='Spare'/><GSE ");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
}

TEST_F(ScdImportTest, TwoSubnetworksMustGiveAControlBlockOneAddress) {
  const std::string expected = format_goose_configuration(import_points());
  const std::size_t start = scd.find("<SubNetwork");
  scd.insert(start, scd.substr(start, scd.find("</Communication>") - start));
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
  expect_errors(scd, {{">00A<", ">00B<", "BAY1CTRL/LLN0$GO$Status has two different addresses"}});
}

TEST_F(ScdImportTest, SubscribesToAPointOnTheGatewaysSubnetwork) {
  const std::string expected = format_goose_configuration(import_points());
  replace_text(scd, "<GSEControl ",
               "<GSEControl name='Process' datSet='Positions' confRev='1'/><GSEControl ");
  replace_text(scd, "<SubNetwork ",
               "<SubNetwork name='ProcessBus'><ConnectedAP iedName='BAY1' apName='P1'>"
               "<GSE ldInst='CTRL' cbName='Process'><Address><P type='APPID'>2001</P>"
               "<P type='MAC-Address'>01-0C-CD-01-01-01</P></Address></GSE>"
               "</ConnectedAP></SubNetwork><SubNetwork ");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
}

TEST_F(ScdImportTest, AcceptsAnyDecimalForATime) {
  const std::string expected = format_goose_configuration(import_points());
  replace_text(scd, ">2<", ">+2.0<");
  EXPECT_EQ(format_goose_configuration(import_points()), expected);
  // A subscriber uses neither time.
  replace_text(scd, "</GSE>", "<MinTime>.5</MinTime><MaxTime>65535</MaxTime></GSE>");
  EXPECT_NO_THROW(import_points());
  expect_errors(scd, {{">1000<", ">65535<", "MaxTime of SHEDUFLS/LLN0$GO$Shed1 must be at most"},
                      {">+2.0<", ">fast<", "MinTime must be"}});
}

TEST_F(ScdImportTest, ExpandsArraysAndUsesADevicesOwnName) {
  replace_text(scd, R"(name="orIdent")", R"(name="orIdent" count="2")");
  replace_text(scd, R"(LDevice inst="CTRL")", R"(LDevice inst="CTRL" ldName="Q1")");
  ScdFile file(scd, "harbour.scd");
  const ControlBlock& block = *file.list_control_blocks("Q1/XCBR1.Pos").at(0);
  EXPECT_EQ(block.reference, "Q1/LLN0$GO$Status");
  EXPECT_EQ(block.attributes[2].child_count, 2);
  EXPECT_EQ(block.attributes[4].reference, "Q1/XCBR1.Pos.origin.orIdent(1)");
}

TEST_F(ScdImportTest, NamesTheRowAndCauseOfAWrongPoint) {
  expect_errors(
      point_map,
      {{"BAY1CTRL/XCBR1.Pos", "discrete:0",
        "points.csv line 2: closed_point must be an IEC 61850 reference"},
       {"BAY1CTRL/XCBR1.Pos", "BAY2CTRL/XCBR1.Pos",
        "points.csv line 2: closed_point: harbour.scd has no logical device BAY2CTRL"},
       {"XCBR1.Pos", "XCBR2.Pos", "no GOOSE data set of harbour.scd has BAY1CTRL/XCBR2.Pos"},
       {"XCBR1.Pos", "XCBR1.Pos.t", "has the type Timestamp, expected BOOLEAN or Dbpos"},
       {"XCBR1.OpCnt", "XCBR1.Loc", "counter_point: BAY1CTRL/XCBR1.Loc.stVal has the type BOOLEAN"},
       {"BAY1CTRL/XCBR1.Pos", "SHEDUFLS/PTRC1.Tr", "is an output of Zomara"},
       {"SHEDUFLS/PTRC1.Tr", "BAY1CTRL/XCBR1.Loc", "is not in an IED from zomara export-icd"},
       {"SHEDUFLS/PTRC1.Tr", "not SHEDUFLS/PTRC1.Tr", "BOOLEAN without \"not\""},
       {"GGIO1.Ind1", "PTRC1.Tr.general", "already used at points.csv line 2: trip_coil"}});
}

TEST_F(ScdImportTest, NamesTheLineAndCauseOfAWrongFile) {
  expect_errors(
      scd, {{"</Address>", "</Adress>", "harbour.scd line 14: Start-end tags mismatch"},
            {">1001<", ">10G1<",
             "harbour.scd line 8: APPID must be a hexadecimal integer of at most FFFF"},
            {"01-0C-CD-01-00-01", "01-0C-CD", "line 8: MAC-Address must be"},
            {">00A<", ">FFF<", "VLAN-ID must be"},
            {R"(cbName="Status")", R"(cbName="Other")",
             "line 46: BAY1CTRL/LLN0$GO$Status has no GSE element"},
            {R"(confRev="3")", "", "line 46: confRev must be"},
            {R"(doName="BlkCls")", R"(doName="BlkOpn")",
             "line 42: the IED has no BAY1CTRL/XCBR1.BlkOpn"},
            {R"(id="Position")", R"(id="Other")", "DOType Position is not in DataTypeTemplates"},
            {R"(bType="Octet64")", R"(bType="Struct" type="Originator")", "over 8 levels"},
            {R"(bType="Octet64")", R"(bType="Octet64" count="4000000000")", "over 759 attributes"},
            {R"(inst="UFLS")", R"(inst="UFLS" ldName="BAY1CTRL")",
             "logical device BAY1CTRL appears twice"},
            {">2<", ">200<", "trip_coil: MinTime of SHEDUFLS/LLN0$GO$Shed1 must be"}});
  EXPECT_INPUT_ERROR(ScdFile("<html/>", "a.scd"), "a.scd line 1: the root element must be SCL");
}

TEST_F(ScdImportTest, OneHostPublishesAControlBlock) {
  ScdImporter importer(scd, "harbour.scd");
  std::array points = {parse_points("north"), parse_points("south")};
  points[0].rows.feeders[0].goose_breaker->close_coil.reset();
  auto& breaker = points[1].rows.feeders[0].goose_breaker;
  breaker = {.closed = {"BAY1CTRL/GenXCBR1.Pos"}, .close_coil = breaker->close_coil};
  importer.resolve_points(points[0]);
  EXPECT_INPUT_ERROR(importer.resolve_points(points[1]),
                     "hosts north and south would both publish");
}

TEST(IcdExport, LargestSubstationFitsOneFrameAndNamesStayText) {
  Grid grid{.substations = {{.name = "Empty"}, {.name = "A<&\"", .bus = BusId{1}}}};
  for (std::size_t index = 0; index < max_feeders_per_substation; ++index) {
    grid.feeders.push_back({.name = "F<&\""});
    grid.substations[1].feeders.push_back(to_id<FeederId>(index));
  }
  std::string text = format_icd(grid, {"a<&\""});
  EXPECT_THAT(text, testing::HasSubstr(R"(desc="Close F&lt;&amp;&quot;")"));
  text.insert(text.find("<IED"),
              "<Communication><SubNetwork><ConnectedAP iedName='TEMPLATE'><GSE ldInst='UFLS' "
              "cbName='Shed2'>"
              "<Address><P type='APPID'>1</P><P type='MAC-Address'>01-0C-CD-01-00-01</P></Address>"
              "</GSE></ConnectedAP></SubNetwork></Communication>");
  ScdFile file(text, "a.icd");
  const ControlBlock& block = *file.list_control_blocks("TEMPLATEUFLS/PTRC64.Tr").at(0);
  EXPECT_EQ(block.entry_count, 256);
  EXPECT_NO_THROW(check_publication(block));
  EXPECT_INPUT_ERROR(format_icd(grid, {"Empty"}), "has no sheddable feeder");
  EXPECT_INPUT_ERROR(format_icd(grid, {"B"}), "is unknown");
}

}  // namespace
}  // namespace zomara
