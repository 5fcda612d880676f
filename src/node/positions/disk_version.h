#pragma once

#include <optional>

#include "node/positions/position_log.h"
#include "protocol/position_hints.pb.h"

namespace stripecast {

// Shows whether the disk of a node in a group of three or four is the one with which it last ran.
//
// The log has a counter. The node reports it to the HintStore, and raises it whenever etcd has stored it, so a copy
// of the disk falls behind etcd within about two seconds. The node clears it while hints do not reach etcd, so a copy
// from such a time never counts as current. Not thread-safe.
class DiskVersion {
 public:
  // The referents must outlive this object.
  DiskVersion(EventLoop& loop, PositionLog& log);

  // Call it whenever the node begins to catch up.
  void Restart();
  void RecordCatchUp() { has_caught_up_ = true; }
  void RecordWrite();
  void HandlePage(const proto::HintPage& page);

  // For proto::ExchangeHints.
  [[nodiscard]] uint64_t synced_version() const { return synced_version_; }
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }
  // Returns true if the disk had the version that etcd has when the catch-up began.
  [[nodiscard]] bool IsCurrent() const;

 private:
  void SetVersion(uint64_t version);

  EventLoop& loop_;
  PositionLog& log_;
  uint64_t initial_version_ = 0;
  uint64_t synced_version_ = 0;
  std::optional<uint64_t> written_version_;  // Its sync is in progress or has succeeded.
  std::optional<uint64_t> stored_version_;
  bool has_caught_up_ = false;
  bool has_written_ = false;
  std::unique_ptr<Timer> outage_timer_;  // Runs while hints reach etcd.
  Lifetime sync_lifetime_;
};

}  // namespace stripecast
