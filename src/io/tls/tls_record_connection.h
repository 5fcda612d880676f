#pragma once

#include "io/event_loop.h"
#include "io/net/transport.h"
#include "io/tls/tls_record_cipher.h"

namespace stripecast {

struct TlsRecordOptions {
  TlsTrafficState read_state;
  TlsTrafficState write_state;
  std::string initial_input;  // Ciphertext that was read together with the end of the handshake.
  // A client's handler for the encrypted records with session tickets that precede all application data.
  Callback<ByteSpan> on_ticket_record;
  uint64_t max_records_per_key = uint64_t{1} << 24;  // RFC 8446, section 5.5.
};

// Returns the plaintext side of a TLS 1.3 connection whose handshake is complete. It encrypts from the caller's memory
// into a buffer that stays in the cache, and decrypts into the caller's memory, so TLS adds no copy. One Write may run
// on another thread during any other call. Destruction sends close_notify, or the alert for a read error, unless a
// write is incomplete.
std::unique_ptr<Connection> CreateTlsRecordConnection(EventLoop& loop, std::unique_ptr<Connection> connection,
                                                      TlsRecordOptions options);

}  // namespace stripecast
