#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/callback.h"
#include "base/ids.h"
#include "base/time.h"
#include "protocol/group.pb.h"

namespace stripecast {

// A head-end's answer to an admission or a resume: all that a viewer needs in order to play.
struct StreamGrant {
  StreamId stream_id{};
  std::string ticket;  // Signed; includes the replica's seed and mirror level.
  proto::GroupConfig group;
  SlotMask unavailable_slots = 0;  // A hint: suspected or still rebuilding.
  Duration start_time{};           // Playback starts with the unit that contains this media time.
  SlotMask deferrable_slots = 0;   // A hint: not needed for the first frame.
  // On this process's monotonic clock; absent for a resume or a repeated idempotency key. A stream that starts soon
  // afterwards needs no start delay.
  std::optional<TimePoint> admission_time;
};

// Asks a head-end for a new grant for the same viewer, after nodes have rejected `ticket` as expired or stale.
// kPermissionDenied and kNotFound end the stream; other errors are retried.
using GrantRenewer = std::function<void(const std::string& ticket, Completion<StreamGrant> done)>;

}  // namespace stripecast
