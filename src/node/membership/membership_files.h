#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "io/disk/disk.h"
#include "io/event_loop.h"
#include "protocol/group.pb.h"

// The files of docs/formats/membership.md.
namespace stripecast {

inline const std::string kIdentityPath = "identity.json";

// Returns the disk's node id, from a second copy if its file is damaged. A disk without that file is given `new_id`,
// durably. Fails for a disk of another cluster.
void LoadIdentity(Disk& disk, const std::string& cluster_id, NodeId new_id, Completion<NodeId> done);

// Fails unless the disk still has the identity that LoadIdentity returned.
void CheckIdentity(Disk& disk, const std::string& cluster_id, NodeId expected_id, Completion<> done);

// Returns an empty configuration if the file is missing or damaged, because a head-end sends it again.
void LoadGroupConfig(Disk& disk, Callback<proto::GroupConfig> done);

// Writes the latest configuration in the background, and retries after an error.
class GroupConfigWriter {
 public:
  GroupConfigWriter(EventLoop& loop, Disk& disk);
  void SaveConfig(const proto::GroupConfig& config);

 private:
  void WritePendingContent();

  Disk& disk_;
  std::optional<Buffer> pending_content_;
  bool is_writing_ = false;
  std::unique_ptr<Timer> retry_timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
