#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/callback.h"
#include "base/result.h"
#include "base/time.h"

namespace stripecast {

// The progress of the bytes that were written to a connection. With TLS, the counts include its framing.
struct SendStatistics {
  uint64_t delivered_bytes = 0;      // Acknowledged by the peer's kernel, since the connection began.
  uint64_t retransmitted_bytes = 0;  // Since the connection began.
  uint64_t duplicate_bytes = 0;      // Of those, about how many the peer has reported as received twice.
  uint64_t in_flight_bytes = 0;      // Sent, but not delivered.
  uint64_t unsent_bytes = 0;
  Duration min_round_trip{};
  bool is_receiver_full = false;  // The peer's process, not the network, holds up the unsent bytes.
};

constexpr size_t kMaxWriteBufferCount = 16;

// A non-blocking byte stream: TCP, with or without TLS. It is usable at once; until it is established, Read and Write
// return 0. Destruction closes it and drops its pending callbacks, also from inside one of them.
class Connection {
 public:
  virtual ~Connection() = default;

  // Fills `destinations` in order and returns the byte count. After a count below their total size, the caller must
  // wait for the connection: nothing more is available now, or the call has done its share of work. The end of the
  // stream is a kUnavailable error.
  virtual Result<size_t> Read(std::span<const MutableByteSpan> destinations) = 0;
  // Copies a prefix of `sources` and returns its length. A short count means that the connection is blocked. Little
  // unsent data is accepted (TCP_NOTSENT_LOWAT), so queues stay with the caller. The next call must pass all the
  // remaining bytes again, since TLS may have encrypted them already.
  virtual Result<size_t> Write(std::span<const ByteSpan> sources) = 0;
  // Like Write, for at most kMaxWriteBufferCount buffers that no longer change. Another thread may encrypt and send
  // them, while the connection counts as blocked.
  virtual Result<size_t> WriteBuffers(std::span<const Buffer> sources);

  // Each runs `on_ready` once, never inside this call, when the operation can make progress or would fail; that
  // includes a condition that already holds. One wait for each direction at a time. Spurious wakeups are possible.
  virtual void WaitReadable(Callback<> on_ready) = 0;
  virtual void WaitWritable(Callback<> on_ready) = 0;

  // Costs a system call, and may be a few milliseconds old.
  [[nodiscard]] virtual SendStatistics GetSendStatistics() const = 0;
  // Makes destruction reset the connection, so that bytes that are still unacknowledged cannot arrive seconds later.
  virtual void EnableResetOnClose() = 0;
  // Limits the rate at which the connection sends, retransmissions included; 0 removes the limit. Costs a system call.
  virtual void SetMaxSendRate(double bytes_per_second) = 0;
  // Call when an accepted connection's peer has shown a valid credential. Until then, the transport may end the
  // connection in favor of newer ones.
  virtual void MarkAuthenticated() {}
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  // Returns "host:port" with the port that was bound.
  [[nodiscard]] virtual std::string GetAddress() const = 0;
};

// The network, as seen from one event loop. Addresses are "host:port"; port 0 selects a free port.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   Callback<std::unique_ptr<Connection>> on_accept) = 0;
  // A failure to connect is reported by the connection's Read and Write.
  virtual std::unique_ptr<Connection> Connect(const std::string& address) = 0;
  // Like Connect, but also encrypts where the transport's settings would not.
  virtual std::unique_ptr<Connection> ConnectWithTls(const std::string& address) { return Connect(address); }
  [[nodiscard]] virtual bool HasExpiredCertificate() const { return false; }
};

}  // namespace stripecast
