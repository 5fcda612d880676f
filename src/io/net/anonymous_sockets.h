#pragma once

#include <list>

#include "io/net/socket.h"

namespace stripecast {

// The accepted sockets of one listener whose peers have shown no credential yet. Those of all listeners together get
// only a share of the process's descriptors, which also bounds their memory. Not thread-safe.
class AnonymousSockets {
 public:
  explicit AnonymousSockets(EventLoop& loop) : loop_(loop) {}

  // Counts `socket` until it is marked as authenticated or destroyed.
  void Add(Socket& socket);
  // Returns whether another socket may be added. At the limit, it shuts down the oldest socket, unless that one's peer
  // has not had the time to show a credential.
  bool EvictIfFull();

 private:
  struct Entry {
    Socket* socket;
    TimePoint connect_time;
    TimePoint accept_time;
  };

  EventLoop& loop_;
  std::shared_ptr<std::list<Entry>> entries_ = std::make_shared<std::list<Entry>>();  // Sockets outlive a listener.
};

}  // namespace stripecast
