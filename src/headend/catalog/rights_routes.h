#pragma once

#include "headend/catalog/marker_sender.h"
#include "headend/catalog/rights_copier.h"
#include "headend/catalog/title_rights.h"
#include "headend/cluster/command_order.h"

namespace stripecast {

// The HTTP routes that set a title's availability window and revoke its streams. The arguments must outlive it.
class RightsRoutes {
 public:
  RightsRoutes(const CatalogContext& context, RollbackDetector& detector, MarkerSender& marker_sender,
               CommandOrder& commands, TitleStreams& streams);

  // Starts to move the stamp's pending windows to markers, and to copy the rights that only one group has. The catalog
  // must be complete.
  void ReconcilePendingWindows();

 private:
  using RightsEdit = std::function<Result<>(proto::TitleRecord&)>;

  Task<> ReplyWithWindow(ApiCall call, Task<> preparation);
  Task<> SetWindow(ApiCall call, uint64_t command);
  Task<> RevokeStreams(std::string name, uint64_t command);
  // Succeeds once the change is in effect and, with `is_window` or for a saved title, would survive a loss of etcd.
  Task<> ChangeRights(std::string name, uint64_t command, bool is_window, RightsEdit edit);
  // Adds the window that results from `edit` to the stamp of `state`, unless the title is saved.
  Result<> RecordPendingWindow(const std::string& name, const RightsEdit& edit, proto::CatalogState& state) const;
  // Updates the record of `name` if it lacks the name's pending window, as after a loss of etcd.
  Task<> RestorePendingWindow(std::string name);
  // Returns the record of `name`, or one with only that name.
  [[nodiscard]] proto::TitleRecord CopyTitle(const std::string& name) const;

  const CatalogContext& context_;
  RollbackDetector& detector_;
  MarkerSender& marker_sender_;
  TitleStreams& streams_;
  RightsCopier copier_{context_, detector_};
  TaskGroup calls_;
  TaskGroup reconciliations_;
};

}  // namespace stripecast
