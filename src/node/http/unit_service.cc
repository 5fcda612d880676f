#include "node/http/unit_service.h"

#include "auth/credentials.h"
#include "io/http/http_session_table.h"
#include "node/http/http_unit_responder.h"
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
  auto parsed = UnitRequest::Parse(request.target, range == request.headers.end() ? std::string_view() : range->second);
  if (const auto condition = request.headers.find("if-range"); parsed && condition != request.headers.end())
    parsed->range_condition = condition->second;
  return parsed;
}

// One connection. Its flow lasts across requests, so the send window keeps the measured rate.
class UnitHandler final : public HttpSession::Handler {
 public:
  UnitHandler(RequestContext& context, HttpUnitResponder::Metrics& metrics, HttpSession& session)
      : session_(session),
        responder_(context.delivery, metrics, session),
        flow_(context.delivery.data_path.egress(), session, /*is_peer=*/false),
        peer_{context, UnitExchange::Requester::kPlayer, responder_, flow_} {
    flow_.SetDelayHandler([this] {
      if (exchange_) exchange_->Update();
    });
  }

  std::optional<ClientKey> Authenticate(const HttpRequest& request) override {
    const NodeContext& node = peer_.context.delivery.node;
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
      return responder_.SendErrorAs(405, {ErrorCode::kInvalidArgument, "this port allows only GET, HEAD and OPTIONS"},
                                    {{"allow", "GET, HEAD, OPTIONS"}});
    }
    auto parsed = ParseRequest(request);
    if (!parsed) return responder_.SendError(parsed.error());
    exchange_.emplace(peer_, std::move(*parsed), request.method == "HEAD").Start();
  }

  void OnInputEnded() override { session_.Abort(); }

  void OnResponseSent() override {
    if (exchange_) exchange_->Complete();
  }

 private:
  HttpSession& session_;
  HttpUnitResponder responder_;
  EgressScheduler::Flow flow_;
  UnitExchange::Peer peer_;
  std::optional<UnitExchange> exchange_;
};

// Several head-ends may ask for a status at nearly the same time.
constexpr Duration kMinOriginSampleInterval = 400ms;

class UnitServiceImpl final : public UnitService {
 public:
  UnitServiceImpl(const DeliveryContext& context, const MarkerLog& markers)
      : context_(context, markers),
        metrics_(context.node.runtime.metrics),
        stream_count_(GetGauge(context.node.runtime.metrics, "requesting_streams",
                               "Streams that have just requested units from this node.")),
        sessions_(context.node.runtime.loop, kConnectionLimits,
                  [this](HttpSession& session) { return std::make_unique<UnitHandler>(context_, metrics_, session); }) {
  }

  void AddToStatus(proto::DeliveryStatus& status) override {
    status.set_requesting_stream_count(context_.streams.stream_count());
    stream_count_.Set(status.requesting_stream_count());
    // The two peaks may be in different periods, so their sum is an upper bound.
    status.set_excess_mbit(status.excess_mbit() + (8e-6 * context_.tracker.ForecastExcessRate()));
    const TimePoint now = context_.delivery.node.runtime.loop.Now();
    if (now < origin_sample_time_ + kMinOriginSampleInterval) return status.set_origin_mbit(origin_mbit_);
    origin_mbit_ = 8e-6 * static_cast<double>(std::exchange(context_.origin_byte_count, 0)) /
                   ToSeconds(now - std::exchange(origin_sample_time_, now));
    status.set_origin_mbit(origin_mbit_);
  }

  RequestContext& GetRequestContext() override { return context_; }

  void AddConnection(std::unique_ptr<Connection> connection) override {
    sessions_.AddConnection(std::move(connection));
  }

 private:
  RequestContext context_;
  HttpUnitResponder::Metrics metrics_;
  prometheus::Gauge& stream_count_;
  TimePoint origin_sample_time_;
  double origin_mbit_ = 0;
  HttpSessionTable sessions_;
};

}  // namespace

std::unique_ptr<UnitService> UnitService::Create(const DeliveryContext& context, const MarkerLog& markers) {
  return std::make_unique<UnitServiceImpl>(context, markers);
}

}  // namespace stripecast
