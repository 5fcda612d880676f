#include "io/net/endpoint_resolver.h"

#include <absl/strings/numbers.h>

#include <boost/asio/io_context.hpp>

namespace stripecast {

using boost::asio::ip::tcp;

Result<HostAndPort> ParseAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || !absl::SimpleAtoi(address.substr(colon + 1), &port) ||
      port > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid address \"{}\": expected host:port", address);
  }
  const bool has_brackets = address.front() == '[' && address[colon - 1] == ']';
  return HostAndPort{has_brackets ? address.substr(1, colon - 2) : address.substr(0, colon),
                     static_cast<uint16_t>(port)};
}

bool IsLoopback(const boost::asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return make_address_v4(boost::asio::ip::v4_mapped, address.to_v6()).is_loopback();
  }
  return address.is_loopback();
}

Result<std::vector<Endpoint>> ResolveAddress(const HostAndPort& address) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results =
      tcp::resolver(context).resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service, error);
  if (error) return MakeError(ErrorCode::kUnavailable, "cannot resolve \"{}\": {}", address.host, error.message());
  return std::vector<Endpoint>(results.begin(), results.end());
}

void EndpointResolver::Resolve(const HostAndPort& server, Callback<Result<std::vector<Endpoint>>> done) {
  boost::system::error_code parse_error;
  const auto ip_address = boost::asio::ip::make_address(server.host, parse_error);
  if (!parse_error) return done(std::vector{Endpoint(ip_address, server.port)});

  auto report_endpoints = [port = server.port, done = std::move(done)](const Host& host) mutable {
    if (!host.endpoints) return done(host.endpoints);
    std::vector<Endpoint> endpoints = *host.endpoints;
    for (Endpoint& endpoint : endpoints) endpoint.port(port);
    std::ranges::stable_partition(
        endpoints, [&](const Endpoint& endpoint) { return endpoint.address() == host.last_connected_address; });
    // The other address family comes second, in case the first one is unreachable as a whole.
    std::stable_partition(endpoints.begin() + 1, endpoints.end(), [&](const Endpoint& endpoint) {
      return endpoint.protocol() != endpoints.front().protocol();
    });
    done(std::move(endpoints));
  };
  Host& host = hosts_[server.host];
  if (loop_.Now() >= host.refresh_time) StartLookup(server.host, host);
  if (host.endpoints) return report_endpoints(host);
  host.waiters.emplace_back(std::move(report_endpoints));
}

void EndpointResolver::RecordSuccess(const std::string& host, const boost::asio::ip::address& address) {
  if (const auto entry = hosts_.find(host); entry != hosts_.end()) entry->second.last_connected_address = address;
}

void EndpointResolver::StartLookup(const std::string& name, Host& host) {
  host.refresh_time = TimePoint::max();
  const auto endpoints = std::make_shared<Result<std::vector<Endpoint>>>();
  loop_.RunOnWorker([endpoints, name, look_up = look_up_] { *endpoints = look_up({name}); },
                    lifetime_.Bind([this, endpoints, &host] {
                      if (*endpoints || !host.endpoints) host.endpoints = std::move(*endpoints);
                      host.refresh_time = loop_.Now() + (host.endpoints ? kRefreshInterval : 0s);
                      for (auto& waiter : std::exchange(host.waiters, {})) waiter(host);
                    }));
}

}  // namespace stripecast
