#include "tools/load/stripecast_service.h"

#include "client/api/stream_api.h"
#include "tools/load/http/gateway_player.h"
#include "tools/load/library_player.h"

namespace stripecast {

std::unique_ptr<Player> StripecastService::CreatePlayer(const PlayerContext& context) {
  if (context.session.kind == PlayerKind::kLibrary) return CreateLibraryPlayer(context, headends_);
  return CreateGatewayPlayer(context, headends_, gateways_);
}

void StripecastService::ListPositions(const std::string& account, Callback<ApiResult> done) {
  headends_.Call({.target = fmt::format("/v1/accounts/{}/positions", EncodeUrlComponent(account))}, std::move(done));
}

void StripecastService::FindGroup(StreamId stream_id, Completion<GroupIndex> done) {
  StreamApi(headends_).LookUpStream(stream_id, [done = std::move(done)](const Result<proto::StreamInfo>& info) mutable {
    info ? done(GroupIndex{info->group()}) : done(ForwardError(info));
  });
}

}  // namespace stripecast
