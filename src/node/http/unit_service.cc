#include "node/http/unit_service.h"

#include "auth/credentials.h"
#include "io/http/http_session_table.h"
#include "node/http/unit_exchange.h"
#include "node/push/viewer_service.h"

namespace stripecast {
namespace {

// Each viewer of a group connects to every node, once for its video and once for its audio. Eight nodes of 10 Gbit/s
// carry fewer than 80,000 viewers of 1 Mbit/s. A browser opens up to six connections to a host.
constexpr HttpSessionTable::Limits kConnectionLimits{.max_connection_count = 2 * ViewerService::kMaxConnectionCount,
                                                     .max_client_connection_count = 32};

Result<UnitRequest> ParseRequest(const HttpRequest& request) {
  const auto range = request.headers.find("range");
  return UnitRequest::Parse(request.target, range == request.headers.end() ? std::string_view() : range->second);
}

// One connection. Its flow lasts across requests, so the send window keeps the measured rate.
class UnitHandler final : public HttpSession::Handler {
 public:
  UnitHandler(const DeliveryContext& context, RequestingStreams& streams, HttpSession& session)
      : responder_(context, session),
        flow_(context.data_path.egress(), session, /*is_peer=*/false),
        peer_{context, streams, responder_, flow_} {
    flow_.SetDelayHandler([this] {
      if (exchange_) exchange_->Update();
    });
  }

  std::optional<ClientKey> Authenticate(const HttpRequest& request) override {
    const NodeContext& node = peer_.context.node;
    const auto parsed = ParseRequest(request);
    if (!parsed) return std::nullopt;
    const auto ticket = VerifyTicket(node.keys, parsed->ticket, node.runtime.loop.GetWallTime());
    return ticket ? std::optional(ticket->stream_id()) : std::nullopt;
  }

  void HandleRequest(HttpRequest request) override {
    exchange_.reset();
    if (request.method == "OPTIONS") {
      return responder_.SendReply({.status = 204,
                                   .headers = {{"access-control-allow-methods", "GET, HEAD"},
                                               {"access-control-allow-headers", "*"},
                                               {"access-control-max-age", "86400"}}});
    }
    if (request.method != "GET" && request.method != "HEAD") {
      return responder_.SendError({ErrorCode::kInvalidArgument, "this port allows only GET, HEAD and OPTIONS"}, 405,
                                  {{"allow", "GET, HEAD, OPTIONS"}});
    }
    auto parsed = ParseRequest(request);
    if (!parsed) return responder_.SendError(parsed.error());
    exchange_.emplace(peer_, std::move(*parsed), request.method == "HEAD").Start();
  }

  void OnInputEnded() override { responder_.session().Abort(); }

  void OnResponseSent() override {
    if (exchange_) exchange_->Complete();
  }

 private:
  UnitResponder responder_;
  EgressScheduler::Flow flow_;
  UnitExchange::Peer peer_;
  std::optional<UnitExchange> exchange_;
};

class UnitServiceImpl final : public UnitService {
 public:
  explicit UnitServiceImpl(const DeliveryContext& context)
      : streams_(context.node.runtime.loop, context.positions),
        sessions_(context.node.runtime.loop, kConnectionLimits, [this, &context](HttpSession& session) {
          return std::make_unique<UnitHandler>(context, streams_, session);
        }) {}

  void AddConnection(std::unique_ptr<Connection> connection) override {
    sessions_.AddConnection(std::move(connection));
  }

 private:
  RequestingStreams streams_;
  HttpSessionTable sessions_;
};

}  // namespace

std::unique_ptr<UnitService> UnitService::Create(const DeliveryContext& context) {
  return std::make_unique<UnitServiceImpl>(context);
}

}  // namespace stripecast
