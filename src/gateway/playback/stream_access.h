#pragma once

#include "auth/url_claims.pb.h"
#include "client/api/stream_api.h"
#include "gateway/cache/stream_lease.h"
#include "gateway/playback/playback_context.h"
#include "gateway/playback/request_waiter.h"

namespace stripecast {

// Sets the ticket and the addresses that the token of a playback carries.
void AddGrantToClaims(const StreamGrant& grant, proto::PlaybackClaims& claims);

// A playback's current ticket, its lease and its media. It starts from the ticket in the playback's token, and needs a
// head-end only once the nodes reject that without a redirect, or too few of them answer. Not thread-safe.
class StreamAccess {
 public:
  // What a request may do if the stream has no reservation.
  enum class Restart : uint8_t {
    kNever,      // Fail, since the stream may have stopped after the request began.
    kOnce,       // Admit the stream again.
    kWithRetry,  // The same, and wait for capacity if the player does not report.
    kForStop,    // Get a ticket that serves only a final report.
  };

  struct Need {
    Restart restart = Restart::kNever;
    std::optional<uint64_t> report_sequence;  // The stream is not admitted again for an outdated report.
    bool is_for_report = false;
  };

  // The referents must outlive the object. `waiter` is notified of each change. `get_position` returns nullopt
  // if the player has sent this gateway no report. `check_restart` tells whether this gateway has the capacity to
  // admit the stream again.
  StreamAccess(const PlaybackContext& context, const proto::PlaybackClaims& claims, RequestWaiter& waiter,
               std::function<std::optional<ViewerPosition>()> get_position,
               std::function<void(Need, Completion<>)> check_restart, uint32_t max_playbacks_per_url);

  // Continues with the ticket of `grant`.
  void AdoptGrant(const StreamGrant& grant);
  // Succeeds at a moment at which the lease is valid. Pass media on without a further wait.
  Task<> Authorize(RequestScope scope, Need need);
  // Succeeds once nodes have shown that the ticket is authentic and its viewer current, with or without a reservation.
  Task<> Identify(RequestScope scope, Need need);
  // Call it after one of the two above, and again after either if it returns null.
  Task<std::shared_ptr<PlaybackMedia>> LoadMedia(RequestScope scope);
  // Makes the next Authorize ask the nodes again, because one has rejected the ticket with `error`.
  void DistrustTicket(const Error& error);
  // Makes the requests that have begun so far restart nothing.
  void RecordStop() { stop_time_ = context_.runtime.loop.Now(); }

  // See StreamLease::HoldStream. It also applies to later tickets.
  void HoldStream(TimePoint end_time);
  // Renews a ticket that will soon expire, has an old key, or names a group that cannot be read. Call it about once a
  // second while the playback is in use.
  void RefreshTicket();

  // Null until the first call of Authorize or Identify has a ticket. It changes with the ticket.
  [[nodiscard]] const std::shared_ptr<StreamLease>& lease() const { return lease_; }
  // The latest result of LoadMedia, while that fits the ticket.
  [[nodiscard]] const std::shared_ptr<PlaybackMedia>& media() const { return media_; }
  // Returns that of the player's latest report on the nodes, or 0 if they have shown none.
  [[nodiscard]] uint64_t GetStoredGeneration() const;
  // These require a lease.
  [[nodiscard]] const proto::Ticket& ticket() const { return ticket_; }
  // Returns the time from which the ticket permits nothing, even with a lease.
  [[nodiscard]] WallTime GetHardExpiry() const {
    return ticket_.has_hard_expiry() ? WallTime(ticket_.expiry_unix_s() * 1s) : WallTime::max();
  }
  [[nodiscard]] StreamGrant GetGrant() const;

 private:
  struct Renewal {
    Need need;
    std::optional<Error> error;
    bool is_done = false;
    bool is_refused_by_gateway = false;
    std::vector<AbortFlag> abort_flags;  // Of the requests that have awaited it.
  };

  // Runs until `is_sufficient` holds for the lease.
  Task<> AwaitLease(RequestScope scope, Need need, bool (*is_sufficient)(StreamLease&));
  // Returns the renewal in progress, which ends once nobody keeps the result.
  std::shared_ptr<Renewal> StartRenewal(Need need);
  // With `refusal`, the renewal restarts no stopped stream, and fails with that error instead.
  void SendRenewal(const std::shared_ptr<Renewal>& renewal, std::optional<Error> refusal);
  void OpenLease(std::string signed_ticket, const proto::GroupConfig& group);
  void HandleLeaseChange();
  void FollowRedirect();
  // Asks a head-end for another replica, at intervals.
  void RequestMove();

  const PlaybackContext& context_;
  const proto::PlaybackClaims& claims_;
  RequestWaiter& waiter_;
  std::function<std::optional<ViewerPosition>()> get_position_;
  std::function<void(Need, Completion<>)> check_restart_;
  uint32_t max_playbacks_per_url_;
  proto::Ticket ticket_;
  bool is_ticket_for_stop_ = false;  // See Restart::kForStop.
  std::shared_ptr<StreamLease> lease_;
  std::shared_ptr<PlaybackMedia> media_;
  TimePoint hold_end_time_;
  TimePoint stop_time_ = TimePoint::min();
  std::weak_ptr<Renewal> renewal_;
  std::shared_ptr<Renewal> refresh_;
  TimePoint refresh_time_;
  TimePoint move_request_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace stripecast
