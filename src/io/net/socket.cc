#include "io/net/socket.h"

#include <unistd.h>

#include <system_error>

namespace stripecast {

Socket::Socket(SystemLoop& loop, int descriptor)
    : loop_(loop), read_wait_(loop.events_, descriptor, ev::READ), write_wait_(loop.events_, descriptor, ev::WRITE) {
  ++loop_.socket_count_;
}

Socket::~Socket() {
  EndAnonymity();
  read_wait_.watcher.stop();
  write_wait_.watcher.stop();
  SetDeferred(false);
  close(descriptor());
  --loop_.socket_count_;
}

void Socket::WaitReadable(Callback<> on_ready) {
  // A caller waits again when it has read the input, so two calls are as far apart as the peer's messages.
  if (last_input_time_ && !read_wait_.watcher.is_active()) {
    const TimePoint now = loop_.Now();
    SetDeferred(now - *std::exchange(last_input_time_, now) >= kMinDeferredInputGap &&
                loop_.socket_count_ >= SystemLoop::kMinDeferringSocketCount);
  }
  read_wait_.Start(std::move(on_ready));
}

void Socket::SetDeferred(bool is_deferred) {
  if (std::exchange(is_deferred_, is_deferred) == is_deferred) return;
  is_deferred ? ++loop_.deferred_socket_count_ : --loop_.deferred_socket_count_;
  read_wait_.watcher.set(is_deferred ? loop_.deferred_events_ : loop_.events_);
  read_wait_.watcher.set(descriptor(), ev::READ);  // That loop may remember an earlier socket with this descriptor.
}

Socket::Wait::Wait(ev::loop_ref loop, int descriptor, int events) : watcher(loop) {
  watcher.set(descriptor, events);
  watcher.set<Wait, &Wait::OnReady>(this);
}

void Socket::Wait::Start(Callback<> callback) {
  on_ready = std::move(callback);
  watcher.start();
}

void Socket::Wait::OnReady() {
  watcher.stop();
  std::exchange(on_ready, nullptr)();
}

std::unexpected<Error> MakeSocketError(int error_number) {
  return MakeError(ErrorCode::kUnavailable, "{}", std::generic_category().message(error_number));
}

}  // namespace stripecast
