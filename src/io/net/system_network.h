#pragma once

#include "io/net/endpoint_resolver.h"
#include "io/net/system_transport.h"

namespace stripecast {

// What the connections and listeners of one system transport share. It outlives them.
struct SystemNetwork {
  SystemLoop& loop;
  TlsContext& tls;
  const SocketOptions& options;
  EndpointResolver resolver{loop};
};

// See Transport.
std::unique_ptr<Connection> OpenOutgoingConnection(SystemNetwork& network, const std::string& address,
                                                   bool requires_tls);
Result<std::unique_ptr<Listener>> OpenTcpListener(SystemNetwork& network, const std::string& address,
                                                  Callback<std::unique_ptr<Connection>> on_accept);

}  // namespace stripecast
