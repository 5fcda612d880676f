#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <string>
#include <vector>

#include "io/event_loop.h"

namespace stripecast {

using Endpoint = boost::asio::ip::tcp::endpoint;

struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const HostAndPort&) const = default;
};

Result<HostAndPort> ParseAddress(const std::string& address);
bool IsLoopback(const boost::asio::ip::address& address);
// Returns at least one endpoint. Blocks unless the host is an IP address.
Result<std::vector<Endpoint>> ResolveAddress(const HostAndPort& address);

// Resolves host names on worker threads and keeps the answers. Only the first connection to a host waits for DNS; later
// ones use the last answer while it is refreshed, for as long as the refresh fails. Not thread-safe.
class EndpointResolver {
 public:
  using Lookup = std::function<Result<std::vector<Endpoint>>(const HostAndPort&)>;
  static constexpr Duration kRefreshInterval = 5s;

  explicit EndpointResolver(EventLoop& loop, Lookup look_up = ResolveAddress)
      : loop_(loop), look_up_(std::move(look_up)) {}

  // `done` runs inside this call if the host is known or is an IP address.
  void Resolve(const HostAndPort& server, Callback<Result<std::vector<Endpoint>>> done);
  // Puts `address` first in later results for `host`.
  void RecordSuccess(const std::string& host, const boost::asio::ip::address& address);

 private:
  struct Host {
    Result<std::vector<Endpoint>> endpoints = MakeError(ErrorCode::kUnavailable, "the host is not resolved");
    boost::asio::ip::address last_connected_address;
    TimePoint refresh_time;
    std::vector<Callback<const Host&>> waiters;
  };

  void StartLookup(const std::string& name, Host& host);

  EventLoop& loop_;
  Lookup look_up_;
  std::map<std::string, Host> hosts_;
  Lifetime lifetime_;
};

}  // namespace stripecast
