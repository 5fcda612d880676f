#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>

#include "base/ids.h"
#include "cli/session/client_session.h"
#include "headend/accounts/position_backup.pb.h"

namespace stripecast {

// One record for each stream, and the names of their titles. It keeps the records serialized, in about 250 bytes each.
// Methods throw on failure.
class PositionSet {
 public:
  using Title = proto::PositionBatch::Title;
  using RecordFilter = std::function<bool(const Title&, const proto::StreamRecord&)>;

  // Merges the records of a serialized PositionBatch that pass `filter` into those of their streams.
  void AddBatch(const std::string& serialized_batch, const RecordFilter& filter);
  // Adds the record of every stream of the cluster that passes `filter`. Throws if a group has no read quorum.
  void ReadFromCluster(ClientSession& session, const RecordFilter& filter);

  // Returns whether the set has the stream of `record`, with that position or a later one.
  [[nodiscard]] bool HasPosition(const proto::StreamRecord& record) const;
  [[nodiscard]] size_t size() const { return records_.size(); }

  // Passes serialized PositionBatch messages of up to 100,000 records to `store_batch`, in the order of the ids.
  void WriteBatches(const std::function<void(const std::string&)>& store_batch) const;
  // Stores the streams in the cluster, and returns their number, without those that have expired or have no film there.
  uint64_t RestoreToCluster(ClientSession& session) const;

 private:
  absl::btree_map<StreamId, std::string> records_;
  std::map<uint64_t, Title> titles_;  // By id.
};

}  // namespace stripecast
