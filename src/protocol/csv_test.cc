#include "protocol/csv.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(CsvTest, TextStaysText) {
  const std::array<std::string_view, 2> columns{"title", "count"};
  EXPECT_EQ(FormatCsvHeader(columns), "\xEF\xBB\xBFtitle,count\r\n");
  const std::map<std::string, std::string> expected_cells = {
      {"", ""},          {"Dune, \"II\"\n", "Dune, \"\"II\"\"\n"},
      {"=1+1", "'=1+1"}, {" @SUM(A1)", "' @SUM(A1)"},
      {"-x", "'-x"},     {"\t+x", "'\t+x"},
      {"007", "'007"},   {"12e3", "'12e3"},
      {"'71", "''71"},   {"12 Monkeys", "12 Monkeys"}};
  for (const auto& [text, cell] : expected_cells)
    EXPECT_EQ(FormatCsvRows(columns, Json::array({{{"title", text}, {"count", 1.5}}})), '"' + cell + "\",1.5\r\n");
}

}  // namespace
}  // namespace stripecast
