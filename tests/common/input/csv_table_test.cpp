#include "common/input/csv_table.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

std::vector<double> read_values_mw(std::string_view text) {
  std::vector<double> values;
  for (const CsvRow& row : parse_csv(text, "loads.csv", {"feeder", "peak_mw"})) {
    values.push_back(row.get_number("peak_mw"));
  }
  return values;
}

TEST(CsvTable, SpreadsheetFormsGiveTheSameValues) {
  for (const std::string_view text : {
           "feeder,peak_mw\nF1,1.5\nF2,1234.125\n",
           "\xEF\xBB\xBF\"Feeder\",\"Peak MW\"\r\nF1,1.5\r\n\r\n,,\r\nF2,\"1,234.125\"",
           "Loads, 2027\n\nfeeder;peak_mw;\nF1; 1,5 ;\nF2;1.234,125;\n",
           "PEAK_MW\tnote\tFEEDER\r1.5\t\"two\nlines\"\tF1\r1.234125E+3\t\tF2\r",
       }) {
    EXPECT_EQ(read_values_mw(text), (std::vector{1.5, 1234.125})) << text;
  }
}

TEST(CsvTable, OtherCellsResolveAnAmbiguousSeparator) {
  EXPECT_EQ(read_values_mw("feeder;peak_mw\nF1;1,234\nF2;0,5\n")[0], 1.234);
  EXPECT_EQ(read_values_mw("feeder;peak_mw\nF1;1.234\nF2;0,5\n")[0], 1234);
  EXPECT_EQ(read_values_mw("feeder,peak_mw\nF1,1.234\n")[0], 1.234);
}

TEST(CsvTable, ErrorsNameFileLineAndCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"feeder;peak_mw\nF1;1,234\n", "line 2: peak_mw \"1,234\" is ambiguous"},
      {"feeder,peak_mw\n\nF1,n/a\n", "line 3: peak_mw must be a number, got \"n/a\""},
      {"feeder,peak_mw\nF1,nan\n", "line 2: peak_mw must be a number"},
      {"feeder,peak_mw\nF1,1,5\n", "line 2: the row has 3 cells"},
      {"feeder,peak_mw\nF1\n", "line 2: peak_mw is empty"},
      {"feeder,mw\nF1,1\n", "line 1: the header lacks peak_mw"},
      {"feeder,peak_mw,Peak_MW\n", "line 1: column peak_mw appears twice"},
      {"feeder,peak_mw\nF\xE9,1\n", "line 2: the text is not UTF-8"},
      {"feeder,peak_mw,note\nF1,1,\"a\nF2,2,b\n", "line 2: a quotation is not closed"},
  };
  for (const auto& entry : cases) {
    EXPECT_INPUT_ERROR(read_values_mw(entry.first), "loads.csv " + entry.second);
  }
}

TEST(CsvTable, StrayQuoteDoesNotJoinRows) {
  EXPECT_INPUT_ERROR(
      read_values_mw("feeder,peak_mw,note\n\nF1,1,\"Old\" mill\nF2,2\nF3,3,\"school\"\n"),
      "line 3: a quotation");
  EXPECT_EQ(
      read_values_mw("feeder,peak_mw,note\n\nF1,1,6\" main\nF2,2,\"a \"\"b\"\"\nc\"\n").size(), 2);
}

}  // namespace
}  // namespace zomara
