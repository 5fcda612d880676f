// The fields of the rows of GET /v1/viewings and GET /v1/viewing-totals, in the order of a CSV file's columns.
#pragma once

#include <array>
#include <string_view>

namespace stripecast {

constexpr auto kViewingColumns =
    std::to_array<std::string_view>({"stream_id", "account", "title", "title_id", "title_version", "start_unix_s",
                                     "end_unix_s", "watched_s", "estimated_s", "source", "is_active", "is_stale"});
constexpr auto kViewingTotalColumns = std::to_array<std::string_view>(
    {"from", "to", "title", "title_id", "stream_count", "watched_s", "reported_s", "estimated_s", "is_stale"});

}  // namespace stripecast
