// What TitleRights and a viewer's own limits permit; see docs/rights-and-reports.md.
#pragma once

#include <optional>

#include "base/task.h"
#include "headend/catalog/title_record.h"

namespace stripecast {

// Fails with kPermissionDenied if `now` is outside the availability window of `title`.
Result<> CheckWindow(const proto::TitleRecord& title, WallTime now);

// Fails with kPermissionDenied if `end_unix_s`, which is that of a viewer or 0, has passed.
Result<> CheckHardEnd(int64_t end_unix_s, WallTime now);

// Returns the earlier of the end of a window and that of a viewer. Each is 0 if there is none.
std::optional<int64_t> FindHardEnd(int64_t until_unix_s, int64_t end_unix_s);

// Returns TitleRights.revocation_epoch for the revocation with the number `command`. It exceeds those of all earlier
// commands, and the clock readings that 0.4.0 has stored for its revocations and streams, whatever its clocks said.
inline uint64_t MakeRevocationEpoch(uint64_t command) { return (uint64_t{1} << 62) + command; }

// Returns whether a revocation of all streams of `title`, which may be null, covers a stream with
// `min_revocation_epoch`; see StreamViewer.
inline bool IsRevokedWithTitle(const proto::TitleRecord* title, uint64_t min_revocation_epoch) {
  return title != nullptr && title->rights().revocation_epoch() != 0 &&
         min_revocation_epoch <= title->rights().revocation_epoch();
}

// What a change of a title's rights needs from the handling of streams.
class TitleStreams {
 public:
  virtual ~TitleStreams() = default;

  // Succeeds once the owner of each group with a replica of the title has read its latest rights, and has ended the
  // streams that those do not permit.
  virtual Task<> EnforceRights(proto::TitleRecord title) = 0;
};

}  // namespace stripecast
