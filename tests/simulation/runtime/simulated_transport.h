#pragma once

#include "io/net/transport.h"
#include "tests/simulation/runtime/simulated_loop.h"

namespace stripecast {

// The Transport of a simulated process. Listen ignores the host part of its address.
class SimulatedTransport final : public Transport {
 public:
  explicit SimulatedTransport(SimulatedLoop& loop) : loop_(loop) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept) override;
  std::unique_ptr<Connection> Connect(const std::string& address) override;

 private:
  SimulatedLoop& loop_;
};

}  // namespace stripecast
