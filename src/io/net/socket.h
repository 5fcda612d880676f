#pragma once

#include <optional>

#include "io/system_loop.h"

namespace stripecast {

// Owns a non-blocking socket and reports its readiness, with the contract of Connection's waits. A wait that its own
// callback renews needs no system call. Not thread-safe.
class Socket {
 public:
  // Above the intervals at which servers write to each other, and below those of a viewer's reports and requests.
  static constexpr Duration kMinDeferredInputGap = 700ms;

  // `loop` must outlive the socket.
  Socket(SystemLoop& loop, int descriptor);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  void WaitReadable(Callback<> on_ready);
  void WaitWritable(Callback<> on_ready) { write_wait_.Start(std::move(on_ready)); }

  // From now on, SystemLoop may defer the socket while its peer's messages are far apart. For a server's sockets only:
  // a client's responses are awaited, and may be long.
  void AllowDeferral() { last_input_time_ = loop_.Now(); }

  // `on_end` runs once, in EndAnonymity or on destruction. See AnonymousSockets.
  void SetAnonymous(Callback<> on_end) { on_anonymity_end_ = std::move(on_end); }
  void EndAnonymity() {
    if (on_anonymity_end_) std::exchange(on_anonymity_end_, nullptr)();
  }

  // Set if the peer needs a response, as in a TLS handshake, before it can show a credential.
  void set_has_handshake(bool has_handshake) { has_handshake_ = has_handshake; }
  [[nodiscard]] bool has_handshake() const { return has_handshake_; }
  [[nodiscard]] bool is_deferred() const { return is_deferred_; }
  [[nodiscard]] int descriptor() const { return read_wait_.watcher.fd; }

 private:
  struct Wait {
    Wait(ev::loop_ref loop, int descriptor, int events);
    void Start(Callback<> callback);
    void OnReady();

    ev::io watcher;
    Callback<> on_ready;
  };

  void SetDeferred(bool is_deferred);

  SystemLoop& loop_;
  Wait read_wait_;
  Wait write_wait_;
  Callback<> on_anonymity_end_;
  std::optional<TimePoint> last_input_time_;  // Set if deferral is allowed.
  bool is_deferred_ = false;
  bool has_handshake_ = false;
};

// Returns a kUnavailable error with the description of `error_number`.
std::unexpected<Error> MakeSocketError(int error_number = errno);

}  // namespace stripecast
