#include "protocol/stream_record.h"

#include <algorithm>
#include <tuple>

#include "base/checksum.h"
#include "protocol/viewing_meter.h"

namespace stripecast {
namespace {

auto GetVersion(const proto::StreamRecord& record) {
  // The others only break ties, which a repeated write of one resume epoch can cause. Revocations of URLs have no
  // epoch, and the last two let such a record win over a copy that has only its id.
  return std::tuple(record.ticket().resume_epoch(), record.generation(), record.sequence(),
                    record.ticket().replica_id(), record.ticket().mirror_level(), record.ticket().link_id(),
                    !record.ticket().account().empty());
}

PositionVersion GetDefaultPositionVersion(const proto::StreamRecord& record) {
  return {record.ticket().resume_epoch(), record.generation(), record.sequence()};
}

auto GetVersionedPosition(const proto::StreamRecord& record) {
  return std::pair(GetPositionVersion(record), record.position_us());
}

auto GetViewerVersion(const proto::StreamRecord& record) {
  const proto::StreamViewer& viewer = record.viewer();
  // The others only break ties, which a repeated write of one resume epoch can cause.
  return std::tuple(viewer.has_ticket_epoch() ? viewer.ticket_epoch() : record.ticket().resume_epoch(),
                    viewer.start_epoch(), viewer.has_several_holders(), !viewer.is_stopping());
}

auto GetMonotonicFields(const proto::StreamRecord& record) {
  return std::tuple(record.viewer_epoch(), record.released_epoch(), record.is_revoked(), record.update_unix_ms(),
                    record.link_revocation_unix_ms(), record.forwarded_epoch(), record.used_epoch(),
                    record.has_used_start_epoch(), record.used_start_epoch(), record.limit_ballot(),
                    record.has_shard_entry(), record.shard_entry().final_epoch(), record.shard_map().version(),
                    record.prefetch_depth(), record.final_copy_epoch(), record.has_revoked_copy());
}

}  // namespace

PositionVersion PositionVersion::FromProto(const proto::PositionVersion& message) {
  return {message.epoch(), message.generation(), message.sequence()};
}

void PositionVersion::ToProto(proto::PositionVersion& message) const {
  message.set_epoch(epoch);
  message.set_generation(generation);
  message.set_sequence(sequence);
}

PositionVersion GetPositionVersion(const proto::StreamRecord& record) {
  return record.has_position_version() ? PositionVersion::FromProto(record.position_version())
                                       : GetDefaultPositionVersion(record);
}

void SetPositionVersion(PositionVersion version, proto::StreamRecord& record) {
  if (version == GetDefaultPositionVersion(record)) return record.clear_position_version();
  version.ToProto(*record.mutable_position_version());
}

uint64_t HashAccount(std::string_view account) { return ComputeChecksum(AsBytes(account)); }

WallTime GetUpdateTime(const proto::StreamRecord& record) {
  return WallTime(std::chrono::milliseconds(record.update_unix_ms()));
}

void SetUpdateTime(WallTime time, proto::StreamRecord& record) {
  record.set_update_unix_ms(time.time_since_epoch() / 1ms);
}

bool HasReservation(const proto::StreamRecord& record, GroupIndex group) {
  return record.ticket().group() == group && record.ticket().resume_epoch() > record.released_epoch() &&
         !record.is_revoked() && !record.has_shard_entry();
}

bool NeedsFinalCopy(const proto::StreamRecord& record, GroupIndex group) {
  const uint64_t epoch = record.ticket().resume_epoch();
  return epoch != 0 && record.ticket().group() == group && !record.has_shard_entry() &&
         !HasReservation(record, group) &&
         (record.final_copy_epoch() < epoch || (record.is_revoked() && !record.has_revoked_copy()));
}

bool AddOrigin(GroupIndex group, uint64_t resume_epoch, proto::MoveOrigin::State state, proto::StreamRecord& record) {
  auto& origins = *record.mutable_origins();
  const auto index = std::ranges::lower_bound(origins, group, {}, &proto::MoveOrigin::group) - origins.begin();
  if (index == origins.size() || origins[static_cast<int>(index)].group() != group) {
    origins.Add()->set_group(group);
    std::rotate(origins.pointer_begin() + index, origins.pointer_end() - 1, origins.pointer_end());
  }
  proto::MoveOrigin& origin = origins[static_cast<int>(index)];
  if (std::pair(resume_epoch, state) <= std::pair(origin.resume_epoch(), origin.state())) return false;
  origin.set_resume_epoch(resume_epoch);
  origin.set_state(state);
  return true;
}

void CarryOverReport(const proto::StreamRecord& stored, proto::StreamRecord& written) {
  const PositionVersion version = GetPositionVersion(written);
  // Only the reports of a gateway's player keep their generations from one ticket to the next.
  if (written.ticket().link_id() == 0 || written.viewer_epoch() != stored.viewer_epoch() ||
      written.ticket().resume_epoch() <= stored.ticket().resume_epoch() || GetPositionVersion(stored) <= version ||
      stored.generation() <= written.generation()) {
    return;
  }
  written.set_generation(stored.generation());
  written.set_sequence(stored.sequence());
  written.set_is_paused(stored.is_paused());
  SetPositionVersion(version, written);
}

bool MergeStreamRecord(const proto::StreamRecord& source, proto::StreamRecord& target) {
  const auto previous_position = GetVersionedPosition(target);
  const auto position = std::max(previous_position, GetVersionedPosition(source));
  const bool was_pointer = target.is_pointer();
  const auto epoch_order = source.ticket().resume_epoch() <=> target.ticket().resume_epoch();
  if (std::is_gteq(epoch_order)) target.set_is_pointer(source.is_pointer() && (std::is_gt(epoch_order) || was_pointer));
  const auto viewer_version = std::max(GetViewerVersion(source), GetViewerVersion(target));
  const bool has_newer_viewer = viewer_version != GetViewerVersion(target);
  if (has_newer_viewer) target.clear_viewer();
  if (has_newer_viewer && source.has_viewer()) *target.mutable_viewer() = source.viewer();
  const bool is_newer = !target.has_ticket() || GetVersion(source) > GetVersion(target);
  if (is_newer) {
    *target.mutable_ticket() = source.ticket();
    target.set_generation(source.generation());
    target.set_sequence(source.sequence());
    target.set_is_paused(source.is_paused());
    target.set_download_state(source.download_state());
  }
  SetPositionVersion(position.first, target);
  if (const uint64_t epoch = std::get<0>(viewer_version); epoch != target.ticket().resume_epoch()) {
    target.mutable_viewer()->set_ticket_epoch(epoch);
  } else if (target.has_viewer()) {
    target.mutable_viewer()->clear_ticket_epoch();
  }
  target.set_position_us(position.second);
  const auto previous_fields = GetMonotonicFields(target);
  const auto [viewer_epoch, prefetch_depth] = std::max({std::pair(target.viewer_epoch(), target.prefetch_depth()),
                                                        std::pair(source.viewer_epoch(), source.prefetch_depth())});
  target.set_viewer_epoch(viewer_epoch);
  target.set_prefetch_depth(prefetch_depth);
  target.set_released_epoch(std::max(target.released_epoch(), source.released_epoch()));
  target.set_is_revoked(target.is_revoked() || source.is_revoked());
  target.set_update_unix_ms(std::max(target.update_unix_ms(), source.update_unix_ms()));
  target.set_link_revocation_unix_ms(std::max(target.link_revocation_unix_ms(), source.link_revocation_unix_ms()));
  target.set_forwarded_epoch(std::max(target.forwarded_epoch(), source.forwarded_epoch()));
  target.set_used_epoch(std::max(target.used_epoch(), source.used_epoch()));
  if (source.has_used_start_epoch())
    target.set_used_start_epoch(std::max(target.used_start_epoch(), source.used_start_epoch()));
  target.set_limit_ballot(std::max(target.limit_ballot(), source.limit_ballot()));
  target.set_final_copy_epoch(std::max(target.final_copy_epoch(), source.final_copy_epoch()));
  target.set_has_revoked_copy(target.has_revoked_copy() || source.has_revoked_copy());
  bool has_new_origin = false;
  for (const proto::MoveOrigin& origin : source.origins())
    has_new_origin |= AddOrigin(origin.group(), origin.resume_epoch(), origin.state(), target);
  if (source.has_shard_entry() &&
      (!target.has_shard_entry() || source.shard_entry().final_epoch() > target.shard_entry().final_epoch())) {
    *target.mutable_shard_entry() = source.shard_entry();
  }
  if (source.shard_map().version() > target.shard_map().version()) *target.mutable_shard_map() = source.shard_map();
  const bool has_later_viewing = HasLaterViewing(source, target);
  if (has_later_viewing) *target.mutable_viewing() = source.viewing();
  return is_newer || has_newer_viewer || has_later_viewing || has_new_origin || position != previous_position ||
         target.is_pointer() != was_pointer || GetMonotonicFields(target) != previous_fields;
}

Result<> CheckViewerEpoch(const proto::StreamRecord& record, uint64_t resume_epoch) {
  if (!record.is_revoked() && resume_epoch >= record.viewer_epoch()) return {};
  return MakeError(ErrorCode::kPermissionDenied, "stream {} was {}", FormatId(GetStreamId(record)),
                   record.is_revoked() ? "revoked" : "resumed by another viewer");
}

Result<> CheckTicketEpoch(const proto::StreamRecord& record, uint64_t resume_epoch) {
  if (auto checked = CheckViewerEpoch(record, resume_epoch); !checked) return checked;
  if (resume_epoch >= record.ticket().resume_epoch() && resume_epoch > record.released_epoch()) return {};
  return MakeError(ErrorCode::kStaleTicket, "the ticket of stream {} with epoch {} has no reservation; renew it",
                   FormatId(GetStreamId(record)), resume_epoch);
}

}  // namespace stripecast
