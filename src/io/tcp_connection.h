#pragma once

#include "io/socket.h"
#include "io/transport.h"

namespace stripecast {

// Opens a socket with the options that every connection has. Accepted sockets inherit them from the listening socket.
Result<std::unique_ptr<Socket>> OpenTcpSocket(SystemLoop& loop, int address_family);

// Wraps a connected socket.
std::unique_ptr<Connection> CreateTcpConnection(std::unique_ptr<Socket> socket);

}  // namespace stripecast
