#include "protocol/csv.h"

#include <absl/strings/str_replace.h>

namespace stripecast {
namespace {

bool NeedsApostrophe(std::string_view text) {
  const size_t start = text.find_first_not_of(' ');
  if (start == std::string_view::npos) return false;
  return std::string_view("=+-@'\t\r\n").contains(text[start]) ||
         (text.find_first_of("0123456789") != std::string_view::npos &&
          text.find_first_not_of("0123456789 .,:/+-%$()eE") == std::string_view::npos);
}

std::string FormatCell(std::string_view column, const Json& value) {
  if (!value.is_string()) return value.dump();
  const auto& text = value.get_ref<const std::string&>();
  const bool is_date = column == "from" || column == "to";
  return fmt::format("\"{}{}\"", !is_date && NeedsApostrophe(text) ? "'" : "",
                     absl::StrReplaceAll(text, {{"\"", "\"\""}}));
}

}  // namespace

std::string FormatCsvHeader(std::span<const std::string_view> columns) {
  return fmt::format("\xEF\xBB\xBF{}\r\n", fmt::join(columns, ","));
}

std::string FormatCsvRows(std::span<const std::string_view> columns, const Json& rows) {
  std::string text;
  for (const Json& row : rows) {
    for (const std::string_view column : columns) {
      text += FormatCell(column, row.at(std::string(column)));
      text += column == columns.back() ? "\r\n" : ",";
    }
  }
  return text;
}

}  // namespace stripecast
