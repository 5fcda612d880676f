#pragma once

#include "base/ids.h"
#include "base/task.h"
#include "node/node_context.h"

namespace stripecast {

// Detects a file system that is read-only, shut down, hung or unmounted, with or without other traffic. Every 2 s it
// checks that the disk still has the identity `node_id`, and writes and syncs a small file. A full disk and a lack of
// descriptors are not failures.
class DiskMonitor {
 public:
  // `on_change` runs after has_failed() has changed.
  DiskMonitor(NodeContext context, NodeId node_id, Callback<> on_change);

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  // Returns whether the last probe could read the disk.
  [[nodiscard]] bool is_readable() const { return is_readable_; }

 private:
  Task<> ProbePeriodically();
  Task<> ProbeDisk();
  void PublishResult(const Result<>& result);

  NodeContext context_;
  NodeId node_id_;
  Callback<> on_change_;
  bool has_failed_ = false;
  bool is_readable_ = true;
  std::unique_ptr<Timer> timeout_timer_;
  TaskGroup tasks_;
};

}  // namespace stripecast
