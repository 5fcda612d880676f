#pragma once

#include "tools/load/http/http_exchange.h"
#include "tools/load/library.h"

namespace stripecast {

// The media that a file belongs to. Playlists and init segments count as unit 0.
struct FileLocation {
  GeneratedTrack track = 0;
  UnitIndex unit = 0;
};

// One player's choice among the servers that have a file.
class ServerSelector {
 public:
  virtual ~ServerSelector() = default;
  // Returns at least one, the best first.
  virtual std::vector<ServerHandle> ListServers(FileLocation location) = 0;
  // Makes later selections prefer another server.
  virtual void AvoidServer(const ServerHandle& server) = 0;
};

// Uses one gateway until it fails, and then the next in a pseudo-random cyclic order.
class GatewayOrder final : public ServerSelector {
 public:
  GatewayOrder(const std::vector<ServerHandle>& gateways, uint64_t seed);

  std::vector<ServerHandle> ListServers(FileLocation /*location*/) override { return gateways_; }
  void AvoidServer(const ServerHandle& server) override;

 private:
  std::vector<ServerHandle> gateways_;
};

}  // namespace stripecast
