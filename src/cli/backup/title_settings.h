// What operators set for a title through the API, apart from its tracks.
#pragma once

#include "base/task.h"
#include "cli/backup/snapshot.pb.h"
#include "client/api/headend_client.h"

namespace stripecast {

// What a cluster knows about a name that it does not list.
enum class TitleAbsence : uint8_t {
  kDeleted,
  kLost,        // Its groups were abandoned.
  kNeverSaved,  // As in a rebuilt cluster before the end of its restore.
};

Task<TitleAbsence> FetchTitleAbsence(HeadendClient& headends, std::string name);

// Stores the settings of the title that differ from their defaults in `title`, which must outlive the task.
Task<> ReadTitleSettings(HeadendClient& headends, bool is_prepared, proto::LibrarySnapshot::Title& title);
// Restores those settings of `title` that must be set before it is published, or else the others. Unless
// `is_replacing`, a setting that the cluster has keeps its value, which may be later. So does the window of a title
// that the cluster has, even if it has no bounds.
Task<> RestoreTitleSettings(HeadendClient& headends, const proto::LibrarySnapshot::Title& title, bool precedes_title,
                            bool is_replacing);

}  // namespace stripecast
