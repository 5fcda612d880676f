#include "headend/catalog/pending_windows.h"

#include <algorithm>

#include "base/quote.h"
#include "headend/catalog/rights_copier.h"
#include "headend/catalog/title_edits.h"
#include "protocol/catalog_stamp.h"
#include "protocol/title_name.h"

namespace stripecast {
namespace {

constexpr auto kKind = proto::StampEntry::PENDING_WINDOW;

// Gives `entry` a version above that of every state that precedes the transaction which is editing `state`.
void SetNextVersion(const proto::CatalogState& state, proto::StampEntry& entry) {
  entry.set_epoch(state.stamp().epoch());
  entry.set_sequence(state.sequence() + 1);
}

bool IsObsolete(const proto::StampEntry& entry, const proto::TitleRecord* title) {
  const bool is_unbounded = entry.start_unix_s() == 0 && entry.end_unix_s() == 0;
  if (title == nullptr) return is_unbounded;
  if (title->rights().command() < entry.command()) return false;
  if (title->last_version() == 0) return is_unbounded;
  // The tombstones of a deleted title may have an earlier window, which even an unbounded one must override.
  return title->current_version() == 0 ? HasRightsCopy(*title) : IsCurrentVersionDurable(*title);
}

}  // namespace

Result<> AddPendingWindow(const proto::TitleRecord& title, proto::CatalogState& state) {
  const std::string name = NormalizeTitleName(title.name());
  if (!HasStampEntry(state.stamp(), {kKind, name}) &&
      std::ranges::count_if(state.stamp().entries(), IsPendingWindow) >= kMaxPendingWindowCount) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "cannot set the window of {}: {} names without a saved title have one, which is the limit; ingest "
                     "some of them, or remove both bounds of one that was never saved",
                     QuoteText(title.name()), kMaxPendingWindowCount);
  }
  proto::StampEntry entry = MakeStampEntry({kKind, name}, title.rights().command());
  entry.set_start_unix_s(title.rights().available_from_unix_s());
  entry.set_end_unix_s(title.rights().available_until_unix_s());
  SetNextVersion(state, entry);
  MergeStampEntry(*state.mutable_stamp(), entry);
  return {};
}

bool ApplyPendingWindow(const proto::CatalogStamp& stamp, proto::TitleRecord& title) {
  const std::string name = NormalizeTitleName(title.name());
  const proto::StampEntry& entry = GetStampEntry(stamp, {kKind, name});
  if (entry.command() <= title.rights().command()) return false;
  proto::TitleRights& rights = *title.mutable_rights();
  rights.set_available_from_unix_s(entry.start_unix_s());
  rights.set_available_until_unix_s(entry.end_unix_s());
  rights.set_command(entry.command());
  // The entry must remain until a write quorum has markers with these rights.
  for (proto::ReplicaRecord& replica : *title.mutable_replicas()) {
    if (IsServing(replica)) replica.set_needs_marker_quorum(true);
  }
  return true;
}

bool RemoveObsoleteWindows(const std::function<const proto::TitleRecord*(std::string_view)>& find_title,
                           const std::function<bool(const proto::TitleRecord&)>& needs_copy,
                           uint64_t confirmed_sequence, proto::CatalogState& state) {
  if (confirmed_sequence == 0) return false;
  proto::CatalogStamp update;
  proto::StampEntry watermark = MakeStampEntry({kKind});
  watermark.set_epoch(state.stamp().epoch());
  watermark.set_sequence(confirmed_sequence);
  MergeStampEntry(update, watermark);
  bool has_obsolete_entry = false;
  for (const proto::StampEntry& entry : state.stamp().entries()) {
    if (!IsPendingWindow(entry) || !IsBelowWindowWatermark(update, entry)) continue;
    const proto::TitleRecord* title = find_title(entry.name());
    if (IsObsolete(entry, title) && (title == nullptr || !needs_copy(*title))) {
      has_obsolete_entry = true;
    } else {
      SetNextVersion(state, *update.add_entries() = entry);
    }
  }
  if (has_obsolete_entry) MergeStampContents(*state.mutable_stamp(), update);
  return has_obsolete_entry;
}

}  // namespace stripecast
