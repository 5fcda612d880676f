#pragma once

#include <optional>
#include <vector>

#include "headend/placement/title_placement.h"

// Brings a title to its prepared_copy_count of complete copies. An added track is written to one copy, and a new
// version to one group, so both leave the other copies incomplete or missing.
//
// Invariant: while fewer than TitlePlacement::CountRequiredCopies other groups have a complete copy, an incomplete one
// is completed, moved or kept. It is never retired.
namespace stripecast {

// Has a source, a target or both; see CopyMove.
struct CopyChange {
  // One of TitlePlacement::copies, which retires.
  const TitleCopy* source = nullptr;
  // The group that gets the parts which it lacks.
  std::optional<GroupIndex> target;
};

// Returns the changes that can start now. Each target has room, and a readable source for each part.
std::vector<CopyChange> ListCopyChanges(const TitlePlacement& placement);

// Returns whether the title has fewer complete copies than its prepared_copy_count, and a further one is being written
// or can start now.
bool AwaitsPreparedCopies(const TitlePlacement& placement);

}  // namespace stripecast
