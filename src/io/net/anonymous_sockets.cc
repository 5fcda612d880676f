#include "io/net/anonymous_sockets.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "io/net/tcp_connection.h"

namespace stripecast {
namespace {

constexpr int kMaxProcessCount = 2048;
constexpr int kDescriptorsPerSocket = 4;
// Every listener may hold this many, so that a flood on one port does not close the others.
constexpr size_t kMinListenerCount = 128;
constexpr Duration kHandshakeDuration = 1s;

std::atomic<int>& GetProcessCount() {
  static std::atomic<int> count = 0;
  return count;
}

bool HasUnreadBytes(const Socket& socket) {
  int size = 0;
  return ioctl(socket.descriptor(), FIONREAD, &size) == 0 && size > 0;
}

}  // namespace

void AnonymousSockets::Add(Socket& socket) {
  ++GetProcessCount();
  const auto entry =
      entries_->insert(entries_->end(), {&socket, loop_.Now() - GetTimeSinceLastSend(socket), loop_.Now()});
  socket.SetAnonymous([entries = entries_, entry] {
    entries->erase(entry);
    --GetProcessCount();
  });
}

bool AnonymousSockets::EvictIfFull() {
  if (entries_->size() < kMinListenerCount) return true;
  if (GetProcessCount() < std::min(kMaxProcessCount, getdtablesize() / kDescriptorsPerSocket)) return true;
  const auto [socket, connect_time, accept_time] = entries_->front();
  // A peer can send its first message while it waits in the backlog, so that time counts once all its bytes are read,
  // and a backlog of peers without a credential drains at once. A response in a handshake gives the peer new time.
  const Duration peer_duration = socket->has_handshake() ? GetTimeSinceLastSend(*socket) : loop_.Now() - connect_time;
  if (loop_.Now() - accept_time < kHandshakeDuration && (peer_duration < kHandshakeDuration || HasUnreadBytes(*socket)))
    return false;
  shutdown(socket->descriptor(), SHUT_RDWR);
  socket->EndAnonymity();
  return true;
}

}  // namespace stripecast
