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

// Returns the earlier of `end_unix_s` and the end of the window of `title`, if there is any.
std::optional<int64_t> FindHardEnd(const proto::TitleRecord& title, int64_t end_unix_s);

// Returns whether a revocation of all streams of `title`, which may be null, covers a viewer with `start_epoch`.
inline bool IsRevokedWithTitle(const proto::TitleRecord* title, uint64_t start_epoch) {
  return title != nullptr && title->rights().revocation_epoch() != 0 &&
         start_epoch <= title->rights().revocation_epoch();
}

// What a change of a title's rights needs from the handling of streams.
class TitleStreams {
 public:
  virtual ~TitleStreams() = default;

  // Returns a value for TitleRights.revocation_epoch that covers every viewer that has started.
  virtual uint64_t ReadStartClock() = 0;
  // Succeeds once the owner of each group with a replica of the title has read its latest rights, and has ended the
  // streams that those do not permit.
  virtual Task<> EnforceRights(proto::TitleRecord title) = 0;
};

}  // namespace stripecast
