#pragma once

#include <absl/functional/function_ref.h>

#include "io/net/transport.h"

namespace stripecast {

// Returns this thread's memory for the ciphertext of one system call. It stays in the L2 cache between the cipher and
// the kernel's copy, and a connection keeps only what a call leaves over.
MutableByteSpan GetTlsBatchBuffer();

// Implements Connection::Write for TLS: cuts the plaintext into records and writes them in batches. Plaintext counts as
// written only when the socket has all of its ciphertext, so closing the connection never discards bytes that the
// caller believes are sent. Not thread-safe.
class TlsRecordWriter {
 public:
  // Encrypts `content` into `output`, which has kMaxExpansion bytes more room, and returns the length.
  using SealFunction = absl::FunctionRef<Result<size_t>(ByteSpan content, MutableByteSpan output)>;
  static constexpr size_t kMaxExpansion = 1024;

  Result<size_t> Write(Connection& connection, std::span<const ByteSpan> sources, SealFunction seal);
  // Returns whether the connection has accepted every sealed record, so that an alert may follow.
  [[nodiscard]] bool IsFlushed() const { return sealed_length_ == 0; }

 private:
  // Returns the records for the bytes of `sources` from `offset` on.
  Result<ByteSpan> SealBatch(std::span<const ByteSpan> sources, size_t offset, SealFunction seal);

  Buffer unwritten_ciphertext_;
  size_t sealed_length_ = 0;  // The plaintext length of the current batch.
};

}  // namespace stripecast
