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

// What a viewer knows of its own position. It lets the stream move from a group that is unavailable.
struct ViewerPosition {
  Duration media_time{};  // The start of the unit that is playing.
  // See proto::PositionVersion.
  uint64_t epoch = 0;
  uint64_t generation = 0;
  uint64_t sequence = 0;
};

// It converts from and to its ticket, so a renewer may take only that. Its streams then wait for an unavailable group.
struct GrantRequest {
  // NOLINTBEGIN(google-explicit-constructor)
  GrantRequest(std::string signed_ticket, std::optional<ViewerPosition> viewer_position = std::nullopt)
      : ticket(std::move(signed_ticket)), position(viewer_position) {}
  operator const std::string&() const { return ticket; }
  // NOLINTEND(google-explicit-constructor)

  std::string ticket;
  std::optional<ViewerPosition> position;
};

// Asks a head-end for a new grant for the same viewer, after nodes have rejected the ticket as expired or stale, or
// while too few of them answer. kPermissionDenied and kNotFound end the stream; other errors are retried.
using GrantRenewer = std::function<void(const GrantRequest& request, Completion<StreamGrant> done)>;

}  // namespace stripecast
