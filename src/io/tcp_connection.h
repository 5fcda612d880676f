#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "io/transport.h"

namespace stripecast {

using TcpSocket = boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// Sets the options that every connection has; call before it is established. Accepted sockets inherit them from the
// listening socket.
void SetTcpOptions(int descriptor);

// Wraps a connected socket.
std::unique_ptr<Connection> CreateTcpConnection(TcpSocket socket);

// Counts the connections of the calling thread.
size_t CountOpenTcpConnections();

}  // namespace stripecast
