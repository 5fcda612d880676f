#include "io/anonymous_sockets.h"

#include <sys/socket.h>
#include <unistd.h>

#include "io/tcp_connection.h"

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

}  // namespace

void AnonymousSockets::Add(Socket& socket) {
  ++GetProcessCount();
  const auto entry = entries_->insert(entries_->end(), {&socket, loop_.Now()});
  socket.SetAnonymous([entries = entries_, entry] {
    entries->erase(entry);
    --GetProcessCount();
  });
}

bool AnonymousSockets::EvictIfFull() {
  if (entries_->size() < kMinListenerCount) return true;
  if (GetProcessCount() < std::min(kMaxProcessCount, getdtablesize() / kDescriptorsPerSocket)) return true;
  const auto [socket, accept_time] = entries_->front();
  // The idle time includes the wait in the listener's backlog, so a backlog of idle connections drains at once.
  if (std::max(loop_.Now() - accept_time, GetIdleTime(*socket)) < kHandshakeDuration) return false;
  shutdown(socket->descriptor(), SHUT_RDWR);
  socket->EndAnonymity();
  return true;
}

}  // namespace stripecast
