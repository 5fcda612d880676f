#pragma once

#include "io/http/http_session.h"
#include "node/http/unit_responder.h"
#include "node/push/delivery_context.h"

namespace stripecast {

// Writes the responses of one connection of the unit listener, and charges the link for all but their media.
// Not thread-safe.
class HttpUnitResponder final : public UnitResponder {
 public:
  struct Metrics {
    explicit Metrics(prometheus::Registry& registry);

    prometheus::Counter& unit_count;
    prometheus::Counter& byte_count;
    prometheus::Counter& client_error_count;
    prometheus::Counter& server_error_count;
  };

  // The referents must outlive the responder.
  HttpUnitResponder(const DeliveryContext& context, Metrics& metrics, HttpSession& session);

  // The scheduler does not pace a response without media, so one connection gets at most one in kMinReplyInterval.
  void SendReply(HttpResponse response);
  // `status` replaces that of the error's code.
  void SendErrorAs(unsigned status, const Error& error, const StringMap& headers);

  void SendError(const Error& error) override;
  void RejectRange(const Error& error, size_t unit_length) override;
  void StartUnit(const UnitHead& head) override;
  void SendSlice(Buffer slice) override;
  void Abort(const Error& error) override;

 private:
  static constexpr Duration kMinReplyInterval = 10ms;

  void AddCommonHeaders(StringMap& headers) const;

  const DeliveryContext& context_;
  Metrics& metrics_;
  HttpSession& session_;
  TimePoint reply_time_;
  HttpResponse pending_reply_;
  std::unique_ptr<Timer> reply_timer_;
};

}  // namespace stripecast
