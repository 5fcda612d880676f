// What operators set for a title through the API, apart from its tracks.
#pragma once

#include <filesystem>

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

// `identity` is that of the saved version. The deletion of an earlier version, or of another title with the same name,
// says nothing about it.
Task<TitleAbsence> FetchTitleAbsence(HeadendClient& headends, std::string name, proto::TitleIdentity identity);

// Stores the settings of the title that differ from their defaults in `title`, which must outlive the task.
Task<> ReadTitleSettings(HeadendClient& headends, bool is_prepared, proto::LibrarySnapshot::Title& title);

// What the cluster had of a title before its restore.
struct PresentTitle {
  bool is_intact = false;  // It was listed, and not damaged.
  bool is_prepared = false;
  bool has_other_content = false;
};

// Restores those settings of `title` that must be set before it is published, or else the others. With `is_replacing`,
// it also removes those that `title` lacks. Otherwise, a setting that the cluster has keeps its value, which may be
// later, and a title that the cluster has gets no setting, which an operator may have removed.
Task<> RestoreTitleSettings(HeadendClient& headends, const proto::LibrarySnapshot::Title& title,
                            PresentTitle present_title, bool precedes_title, bool is_replacing);

// For the file of `export --backup`. The result is empty if the title has no window.
Task<std::optional<proto::TitleRights>> FetchWindow(HeadendClient& headends, std::string name);
// Gives the title `name` the window of the backup file at `path`, if it has one, as RestoreTitleSettings does. Call it
// before the title is published. With `is_replacing`, a saved title gets the times at which both windows are open.
Task<> RestoreWindow(HeadendClient& headends, std::string name, std::filesystem::path path, bool is_replacing);

}  // namespace stripecast
