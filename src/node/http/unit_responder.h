#pragma once

#include "io/http/http_session.h"
#include "node/push/delivery_context.h"

namespace stripecast {

// Writes the responses of one connection of the unit listener, and charges the link for all but their media.
// Not thread-safe.
class UnitResponder {
 public:
  // The referents must outlive the responder.
  UnitResponder(const DeliveryContext& context, HttpSession& session);

  // The scheduler does not pace a response without media, so one connection gets at most one in kMinReplyInterval.
  void SendReply(HttpResponse response);
  // `status` replaces that of the error's code, unless it is 0.
  void SendError(const Error& error, unsigned status = 0, const StringMap& headers = {});
  // Follow it with HttpSession::SendBodyPart.
  void StartUnit(unsigned status, StringMap headers, size_t content_length);

  [[nodiscard]] HttpSession& session() const { return session_; }

 private:
  static constexpr Duration kMinReplyInterval = 10ms;

  void AddCommonHeaders(StringMap& headers) const;

  const DeliveryContext& context_;
  HttpSession& session_;
  TimePoint reply_time_;
  HttpResponse pending_reply_;
  std::unique_ptr<Timer> reply_timer_;
};

}  // namespace stripecast
