// Writes RFC 4180 files whose text cells a spreadsheet takes for neither formulas nor numbers.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "protocol/api_error.h"

namespace stripecast {

// Returns the first line, with a byte order mark, without which spreadsheets do not assume UTF-8.
std::string FormatCsvHeader(std::span<const std::string_view> columns);

// Returns a line for each object of the array `rows`, which all have the keys `columns`. A string gets a leading
// apostrophe if it starts like a formula, looks like a number, or starts with an apostrophe itself. The columns "from"
// and "to" are dates, and get none.
std::string FormatCsvRows(std::span<const std::string_view> columns, const Json& rows);

}  // namespace stripecast
