#pragma once

#include <memory>

#include "client/viewer/stream_grant.h"
#include "io/event_loop.h"

namespace stripecast {

// Holds a stream's signed ticket and renews it on request, one call at a time. Calls are spaced apart,
// so that one node which rejects every ticket does not overload the head-ends. Not thread-safe.
class GrantRenewal {
 public:
  // `on_result` receives each new grant, or the error that ends the stream.
  GrantRenewal(EventLoop& loop, std::string ticket, GrantRenewer renew_grant, Callback<Result<StreamGrant>> on_result)
      : loop_(loop),
        ticket_(std::move(ticket)),
        renew_grant_(std::move(renew_grant)),
        on_result_(std::move(on_result)) {}

  // Starts a renewal unless one is running or was tried recently. `is_urgent` means that playback depends on it.
  void RequestRenewal(bool is_urgent);

  [[nodiscard]] const std::string& ticket() const { return ticket_; }
  [[nodiscard]] bool is_running() const { return is_running_; }

 private:
  EventLoop& loop_;
  std::string ticket_;
  GrantRenewer renew_grant_;
  Callback<Result<StreamGrant>> on_result_;
  bool is_running_ = false;
  TimePoint completion_time_ = TimePoint::min();
  Lifetime lifetime_;
};

}  // namespace stripecast
