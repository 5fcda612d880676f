#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"
#include "base/result.h"

struct gcm_key_data;  // NOLINT(readability-identifier-naming): intel-ipsec-mb defines this type.

namespace stripecast {

constexpr size_t kTlsHeaderLength = 5;
constexpr size_t kTlsTagLength = 16;
constexpr size_t kTlsRecordOverhead = kTlsHeaderLength + 1 + kTlsTagLength;
constexpr size_t kMaxTlsContentLength = size_t{16} << 10;

enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

struct TlsContent {
  TlsContentType type;
  ByteSpan bytes;
};

// One direction of a connection at the end of its handshake.
struct TlsTrafficState {
  std::array<uint8_t, 32> secret{};
  uint64_t sequence_number = 0;
};

// Protects the records of one direction with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2 to 5.4, 7.2 and 7.3).
// AES-GCM comes from intel-ipsec-mb, which selects the code for the processor: with VAES, it is four times as fast as
// OpenSSL 3.0. Not thread-safe.
class TlsRecordCipher {
 public:
  explicit TlsRecordCipher(const TlsTrafficState& state);
  ~TlsRecordCipher();

  // Returns whether the processor has the AES instructions that intel-ipsec-mb requires.
  static bool IsSupported();

  // Writes the record for at most kMaxTlsContentLength bytes to `output`, and returns its length.
  size_t SealRecord(const TlsContent& content, MutableByteSpan output);
  // Decrypts a whole record into `output`, which has room for its length less kTlsRecordOverhead. After an error,
  // `output` holds unverified bytes.
  Result<TlsContent> OpenRecord(ByteSpan record, MutableByteSpan output);
  // Moves to the next traffic secret.
  void UpdateKey();

  [[nodiscard]] uint64_t sequence_number() const { return state_.sequence_number; }

 private:
  using Nonce = std::array<uint8_t, 12>;

  void DeriveKey();
  Nonce TakeNonce();

  TlsTrafficState state_;
  Nonce initial_nonce_{};
  std::unique_ptr<gcm_key_data> key_;
};

}  // namespace stripecast
