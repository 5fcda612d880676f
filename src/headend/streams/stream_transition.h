#pragma once

#include <vector>

#include "headend/accounts/revocation_set.h"
#include "headend/admission/reservation_table.h"
#include "protocol/stream_operation.pb.h"

// The state machine of one stream: pure functions, whose results StreamCoordinator executes.
//
// A stream is unknown, active (its latest ticket has a reservation), stopped or revoked, which is final. An admission,
// a resume or a renewal gives an active stream its ticket again, or one with a later epoch, and gives a stopped stream
// a new reservation. A move gives an active stream's viewer a reservation in another group. Only an admission or a
// resume starts a new viewer, which ends the previous one for good.
namespace stripecast {

enum class StreamAction : uint8_t {
  kRelease,          // Ends the stream's reservation in this group.
  kExtend,           // Restarts that reservation's expiry.
  kCountResume,      // Charges the nodes' handshakes to the group's queue of starts.
  kDelayConnection,  // As kCountResume, and the ticket makes the viewer wait for its turn.
  kStore,            // Writes the record as it is.
  kRevoke,           // Writes it as revoked, in its shard too, and ends the reservation.
  kReissue,          // Writes it with a new epoch, to which the reservation passes.
  kAdmit,            // Writes and registers it with a new epoch and a reservation on any replica of its title version.
  kReadmit,          // As kAdmit, for a stream that has stopped.
  kReplace,          // As kAdmit. Only then does it release a reservation that the new ticket does not use.
  kMove,             // As kReplace, in another group and with the same tracks. The old nodes redirect the viewer.
  kRegister,         // Copies it to its account shard. Runs kRevoke and kReject if that has a revocation for it.
  kReject,           // Fails the operation, because the stream's URL or account is revoked.
};

struct Transition {
  std::vector<StreamAction> actions;  // In order. The first failure ends the operation.
  proto::StreamRecord record;         // Their input, and the operation's result once they have updated it.
  // For kReadmit and kReplace: no viewer depends on the ticket's renditions, so the stream gets the title's current
  // version, in the highest rendition that fits.
  bool may_change_renditions = false;
};

// What the owner of `group` knows about a stream apart from its record.
struct OwnerState {
  GroupIndex group = 0;
  const RevocationSet& revocations;
  const Reservation* reservation = nullptr;  // The stream's in `group`, if any. It may be later than the record.
  bool is_rendition_listed = true;           // The catalog has the rendition of the record's ticket.
  bool is_version_replaced = false;          // The title has a later version than that ticket.
  WallTime now{};
};

// `record` is the group's copy, as a quorum has it; its resume epoch is 0 if the stream is unknown. `operation` is
// neither `reserve` nor `fence`, which read no record. An error changes nothing.
Result<Transition> DecideTransition(proto::StreamRecord record, const proto::StreamOperation& operation,
                                    const OwnerState& owner);

// Returns the record of a new stream, without an id, an epoch or a replica.
proto::StreamRecord MakeInitialRecord(const proto::StreamOperation::Admit& admit);

std::unexpected<Error> MakeUnknownStreamError(StreamId id);
std::unexpected<Error> MakeRevokedUrlError();

}  // namespace stripecast
