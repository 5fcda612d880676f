#pragma once

#include "base/token_bucket.h"
#include "io/tls/tls_record_cipher.h"

namespace stripecast {

// Both record layers bound the work that a peer causes with records that carry little or no application data.

// Returns the length of ciphertext after which a Read for `destinations` returns, even if it has delivered nothing.
inline size_t GetMaxCiphertextPerRead(std::span<const MutableByteSpan> destinations) {
  size_t length = kMaxTlsContentLength;
  for (const MutableByteSpan destination : destinations) length += destination.size();
  return 2 * length;
}

// Limits the rate of key updates, session tickets, renegotiation attempts and empty records on one connection. Not
// thread-safe.
class PostHandshakeBudget {
 public:
  static constexpr std::string_view kErrorMessage = "the peer sends too many handshake messages or empty records";

  explicit PostHandshakeBudget(TimePoint now) : messages_(kMaxMessagesPerSecond, kMaxBurst, now) {}

  // Returns false if the connection must end.
  bool TryCharge(size_t message_count, TimePoint now) {
    messages_.Consume(static_cast<double>(message_count), now);
    return messages_.GetBalance(now) >= 0;
  }

 private:
  static constexpr double kMaxMessagesPerSecond = 20;
  static constexpr double kMaxBurst = 200;

  TokenBucket messages_;
};

}  // namespace stripecast
