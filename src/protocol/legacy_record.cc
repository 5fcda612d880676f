#include "protocol/legacy_record.h"

#include "protocol/legacy_record.pb.h"
#include "protocol/stream_record.h"

namespace stripecast {

void UpgradeMoveOrigin(proto::StreamRecord& record) {
  if (!record.viewer().has_move_origin() || !record.origins().empty()) return;
  const proto::MoveOrigin& origin = record.viewer().move_origin();
  proto::MoveOrigin::State state =
      std::max(origin.state(), record.sequence() > 0 ? proto::MoveOrigin::LEFT : proto::MoveOrigin::SERVING);
  // No owner visits a stopped stream to fence its origin, which would otherwise stay named for 32 days.
  if (state == proto::MoveOrigin::LEFT && record.released_epoch() >= record.ticket().resume_epoch())
    state = proto::MoveOrigin::ENDED;
  AddOrigin(origin.group(), origin.resume_epoch(), state, record);
}

void UpgradeStreamRecord(proto::StreamRecord& record) {
  if (proto::Ticket::GetReflection()->GetUnknownFields(record.ticket()).empty()) return;
  proto::Ticket& ticket = *record.mutable_ticket();
  proto::LegacyTicket legacy;
  legacy.ParseFromString(ticket.SerializeAsString());
  ticket.DiscardUnknownFields();
  if (legacy.has_replaced_link()) ticket.set_first_link_id(ticket.first_link_id());
  for (const proto::LegacyTicket::Rendition& rendition : legacy.lower_renditions()) {
    if (rendition.group() != ticket.group()) {
      ticket.set_had_secondary_groups(true);
      continue;
    }
    proto::CoveredRendition& covered = *ticket.add_lower_renditions();
    covered.set_rendition(rendition.rendition());
    covered.set_replica_id(rendition.replica_id());
    covered.set_seed(rendition.seed());
  }
  proto::StreamViewer& viewer = *record.mutable_viewer();
  viewer.set_start_epoch(legacy.start_epoch());
  viewer.set_max_streams(legacy.max_streams());
  viewer.set_admission_id(legacy.admission_id());
  viewer.set_resume_id(MakeResumeId(legacy.resume_request().client_id(), legacy.resume_request().sequence()));
  viewer.set_audio(GetAudioReservation(legacy));
  viewer.set_has_several_holders(legacy.has_several_holders());
  viewer.set_is_stopping(legacy.is_stopping());
}

}  // namespace stripecast
