#pragma once

#include "io/socket.h"
#include "io/transport.h"

namespace stripecast {

// Sets the options that every connection has; call before it is established. Accepted sockets inherit them from the
// listening socket.
void SetTcpOptions(int descriptor);

// Opens a socket with those options.
Result<std::unique_ptr<Socket>> OpenTcpSocket(SystemLoop& loop, int address_family);

// Wraps a connected socket.
std::unique_ptr<Connection> CreateTcpConnection(std::unique_ptr<Socket> socket);

}  // namespace stripecast
