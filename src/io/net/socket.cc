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
  close(descriptor());
  --loop_.socket_count_;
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
