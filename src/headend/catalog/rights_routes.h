#pragma once

#include "headend/catalog/marker_sender.h"
#include "headend/catalog/title_rights.h"
#include "headend/cluster/command_order.h"

namespace stripecast {

// The HTTP routes that set a title's availability window and revoke its streams. The arguments must outlive it.
class RightsRoutes {
 public:
  RightsRoutes(const CatalogContext& context, MarkerSender& marker_sender, CommandOrder& commands,
               TitleStreams& streams);

 private:
  using RightsEdit = std::function<Result<>(proto::TitleRecord&)>;

  Task<> ReplyWithWindow(ApiCall call, Task<> preparation);
  Task<> SetWindow(ApiCall call, uint64_t command);
  Task<> RevokeStreams(std::string name, uint64_t command);
  // Succeeds once the change is in effect and, if the title is saved, would survive a loss of etcd.
  Task<> ChangeRights(std::string name, uint64_t command, RightsEdit edit);

  const CatalogContext& context_;
  MarkerSender& marker_sender_;
  TitleStreams& streams_;
  TaskGroup calls_;
};

}  // namespace stripecast
