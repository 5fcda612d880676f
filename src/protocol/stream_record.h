#pragma once

#include <compare>
#include <map>

#include "base/hash.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/position.pb.h"

namespace stripecast {

// The promised 30 days, and slack for clock skew and for a stream that plays on after its last resume.
constexpr Duration kPositionRetention = std::chrono::days(32);
// A revocation of URLs outlasts the records of the stopped streams that it covers.
constexpr Duration kRevocationRetention = kPositionRetention + std::chrono::days(2);
// An incremental copy of records reaches back this much further, since their update times come from other clocks.
constexpr Duration kClockSkewMargin = 30min;
// A node accepts another head-end's claim to its group after this time without a request from the owner.
constexpr Duration kClaimTimeout = 4s;

// The low bits of a stream id; see stream_id.h.
constexpr uint32_t kHomeGroupBitCount = 14;
// Every group stores the ShardMap under this id.
constexpr StreamId kShardMapId{1};

using StreamRecordMap = std::map<StreamId, proto::StreamRecord>;

// See proto::PositionVersion.
struct PositionVersion {
  static PositionVersion FromProto(const proto::PositionVersion& message);
  void ToProto(proto::PositionVersion& message) const;
  auto operator<=>(const PositionVersion&) const = default;

  uint64_t epoch = 0;
  uint64_t generation = 0;
  uint64_t sequence = 0;
};

// Returns the version of a player's numbered report. Every gateway derives the same, and generation 0 is that of the
// position that was granted with `playback_epoch`.
inline PositionVersion GetReportVersion(uint64_t playback_epoch, uint64_t report_sequence) {
  return {playback_epoch, report_sequence + 1};
}
PositionVersion GetPositionVersion(const proto::StreamRecord& record);
// Returns whether the player of a gateway's stream has reported a position since its start or resume. A report raises
// the generation of the position's version, which neither a download nor an inferred pause does.
inline bool HasPlayerReport(const proto::StreamRecord& record) {
  const PositionVersion version = GetPositionVersion(record);
  return version.generation > 0 && version.epoch >= record.viewer_epoch();
}
// Call it after a change of the record's resume epoch, generation or sequence, from which the default version derives.
void SetPositionVersion(PositionVersion version, proto::StreamRecord& record);

// Returns StreamViewer.resume_id for the fields of a ResumeRequest, or 0 if `client_id` is 0.
inline uint64_t MakeResumeId(uint64_t client_id, uint64_t sequence) {
  return client_id == 0 ? 0 : MixHash(client_id, sequence);
}
// `request` has the two flags of an AdmitRequest.
proto::StreamViewer::Audio GetAudioReservation(const auto& request) {
  if (!request.has_separate_audio()) return proto::StreamViewer::SAME_RENDITION;
  return request.needs_any_two_renditions() ? proto::StreamViewer::ANY_RENDITION
                                            : proto::StreamViewer::LOWEST_RENDITION;
}

inline StreamId GetStreamId(const proto::StreamRecord& record) { return StreamId{record.ticket().stream_id()}; }
inline bool IsLinkRevocation(const proto::StreamRecord& record) { return record.link_revocation_unix_ms() != 0; }
// Returns whether `record` is an account shard's copy of a stream's record.
inline bool IsShardCopy(const proto::StreamRecord& record) { return record.shard_entry().stream_id() != 0; }
// Returns whether the shard's copy `entry` has the last state of a stream that has no reservation.
inline bool IsFinalCopy(const proto::StreamRecord& entry) {
  return entry.shard_entry().final_epoch() >= entry.ticket().resume_epoch();
}
uint64_t HashAccount(std::string_view account);
WallTime GetUpdateTime(const proto::StreamRecord& record);
void SetUpdateTime(WallTime time, proto::StreamRecord& record);

// Returns true if the stream's latest ticket names `group` and has not been closed, released or revoked.
bool HasReservation(const proto::StreamRecord& record, GroupIndex group);

// Returns whether `record` is that of a stream which has ended in `group`, and whose shards may lack its last state.
// Such a record stays in the nodes' memory, where any owner of the group finds it.
bool NeedsFinalCopy(const proto::StreamRecord& record, GroupIndex group);

// Merges one entry into StreamRecord.origins. Returns true if `record` has changed.
bool AddOrigin(GroupIndex group, uint64_t resume_epoch, proto::MoveOrigin::State state, proto::StreamRecord& record);

// An owner writes a ticket with the `is_paused` that it has read, and a merge takes that field from the later ticket.
// If `stored` has a player's report that has arrived since that read, this gives the report to `written`, as if it had
// arrived after the write. Call it before merging `written` into `stored`.
void CarryOverReport(const proto::StreamRecord& stored, proto::StreamRecord& written);

// Combines two copies of one stream's record; `target` may be empty. The result does not depend on the order or the
// repetition of merges. Returns true if `target` has changed.
bool MergeStreamRecord(const proto::StreamRecord& source, proto::StreamRecord& target);

// Fails with kPermissionDenied if the viewer that holds a ticket of `resume_epoch` has lost the stream for good.
Result<> CheckViewerEpoch(const proto::StreamRecord& record, uint64_t resume_epoch);
// Also fails, with kStaleTicket, if that ticket needs renewal.
Result<> CheckTicketEpoch(const proto::StreamRecord& record, uint64_t resume_epoch);

}  // namespace stripecast
