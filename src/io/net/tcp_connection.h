#pragma once

#include "io/net/socket.h"
#include "io/net/transport.h"

namespace stripecast {

// What a socket accepts beyond the data in flight, unless its link is slow. More saves no CPU time.
constexpr int kMaxUnsentBytes = 512 << 10;

// Sets the options that every connection has; call before it is established. Accepted sockets inherit them from the
// listening socket.
void SetTcpOptions(int descriptor, int max_unsent_bytes);

// Opens a socket with those options.
Result<std::unique_ptr<Socket>> OpenTcpSocket(SystemLoop& loop, int address_family, int max_unsent_bytes);

// Returns the time since a connected socket has last sent data, or else since it was established.
Duration GetTimeSinceLastSend(const Socket& socket);

// Wraps a connected socket. One Write may run on another thread during any other call.
std::unique_ptr<Connection> CreateTcpConnection(std::unique_ptr<Socket> socket);

}  // namespace stripecast
