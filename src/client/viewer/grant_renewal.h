#pragma once

#include <memory>
#include <optional>

#include "client/viewer/stream_grant.h"
#include "io/event_loop.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// Holds a stream's signed ticket and renews it, one call at a time: on request, and well before nodes would reject it,
// so that a reconnection never needs a head-end. Calls are spaced apart, so that one node which rejects every ticket
// does not overload the head-ends. Not thread-safe.
class GrantRenewal {
 public:
  // `on_result` receives each new grant, or the error that ends the stream. No renewal starts without a request while
  // `is_active` returns false.
  GrantRenewal(EventLoop& loop, std::string ticket, GrantRenewer renew_grant, Callback<Result<StreamGrant>> on_result,
               std::function<bool()> is_active, std::function<ViewerPosition()> get_position);

  // Passes the grant of a node's `redirect` to `on_result`, unless the present ticket is as late.
  void FollowRedirect(const proto::Redirect& redirect);
  // States which key the nodes have reported as the one that signs.
  void SetActiveKey(std::optional<uint32_t> key_id);
  // Starts a renewal unless one is running or was tried recently. `is_urgent` means that playback depends on it.
  void RequestRenewal(bool is_urgent);
  // Passes the result of a running renewal to `on_result` instead, also after this object's destruction, for as long as
  // the returned owner exists. Returns null if none is running.
  [[nodiscard]] std::shared_ptr<void> DetachRenewal(Callback<Result<StreamGrant>> on_result);

  [[nodiscard]] const std::string& ticket() const { return ticket_; }

 private:
  void SetTicket(std::string ticket);
  void RenewIfOutdated();
  void StartRenewal(Duration min_interval);

  EventLoop& loop_;
  std::string ticket_;
  GrantRenewer renew_grant_;
  Callback<Result<StreamGrant>> on_result_;
  std::function<bool()> is_active_;
  std::function<ViewerPosition()> get_position_;
  std::optional<uint32_t> active_key_id_;
  bool was_refused_ = false;    // The last renewal found no capacity.
  TimePoint refresh_time_;      // When half of the ticket's lifetime has passed.
  WallTime refresh_wall_time_;  // The same by the wall clock.
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<Completion<StreamGrant>> completion_;  // Of the running renewal.
  TimePoint completion_time_ = TimePoint::min();
};

}  // namespace stripecast
