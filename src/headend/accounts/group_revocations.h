#pragma once

#include "headend/accounts/stream_search.h"

namespace stripecast {

// The revocations of links and accounts in one owned group. Each passes through the owner, which therefore decides on
// a stream without reading them, and orders each admission before or after each revocation.
//
// A new group copies the earlier revocations from another one. Not thread-safe.
class GroupRevocations {
 public:
  // `quorum` must outlive this object.
  GroupRevocations(StreamContext context, PositionQuorum& quorum);

  // Every other method requires it.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] const RevocationSet& set() const { return set_; }

  // `revocation` is in effect at once, and on a write quorum's disks before `done` runs.
  void StoreRevocation(const proto::StreamRecord& revocation, RecordCompletion done);
  // Returns Ticket.issue_unix_ms for a stream of `account` that is admitted now.
  [[nodiscard]] int64_t GetAdmissionIssueTime(std::string_view account) const;

 private:
  Task<> KeepLoaded();
  // Succeeds if the group has all revocations.
  Task<> LoadRevocations();
  Task<> ImportRevocations();
  Task<> CopyUntilSuccess();
  // Stores the revocations that only the next readable group has, as after a restore of all disks of this one.
  Task<> CopyFromNextGroup();
  Task<> StoreRevocations(StreamRecordMap revocations);
  // Any earlier link may have been revoked in the abandoned groups.
  Task<> RevokeAllLinksIfLost();
  [[nodiscard]] const proto::GroupConfig& GetConfig() const;

  StreamContext context_;
  PositionQuorum& quorum_;
  RevocationSet set_;
  bool is_loaded_ = false;
  bool has_all_revocations_ = false;
  TaskGroup tasks_;
};

}  // namespace stripecast
