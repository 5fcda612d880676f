#pragma once

#include "client/api/headend_client.h"
#include "tools/load/http/server_selector.h"
#include "tools/load/video_service.h"

namespace stripecast {

class StripecastService final : public VideoService {
 public:
  // `headends` must outlive the service. HTTP players need `gateway_urls`.
  explicit StripecastService(HeadendClient& headends, const std::vector<std::string>& gateway_urls = {})
      : headends_(headends), gateways_(CreateServers(gateway_urls, /*is_gateway=*/true)) {}

  std::unique_ptr<Player> CreatePlayer(const PlayerContext& context) override;
  void ListPositions(const std::string& account, Callback<ApiResult> done) override;
  void FindGroup(StreamId stream_id, Completion<GroupIndex> done) override;

 private:
  HeadendClient& headends_;
  std::vector<ServerHandle> gateways_;
};

}  // namespace stripecast
