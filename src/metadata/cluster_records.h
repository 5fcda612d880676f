#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "metadata/key_value_store.h"
#include "protocol/membership.pb.h"

namespace stripecast {

template <typename Message>
struct Record {
  Message value;
  Revision revision = 0;
  uint64_t read_index = 0;  // ClusterRecords::read_count when this revision was first seen.
};

// A copy of the keys under "cluster/"; see docs/formats/membership.md. They are never deleted, only marked.
struct ClusterRecords {
  // Returns nullptr for an unknown group. A removed group has no slots.
  [[nodiscard]] const proto::GroupConfig* FindGroup(GroupIndex group) const;
  // Returns nullptr for an unknown or retired node.
  [[nodiscard]] const proto::NodeProperties* FindNode(NodeId id) const;

  std::map<std::string, Record<proto::HeadendRecord>> headends;
  std::map<std::string, Record<proto::NodeRecord>> nodes;
  std::map<GroupIndex, Record<proto::GroupConfig>> groups;
  // The entry of `nodes` under which each id was last registered.
  absl::flat_hash_map<NodeId, const proto::NodeRecord*> nodes_by_id;
  uint64_t read_count = 0;
};

// New values for some records.
struct ClusterUpdate {
  std::vector<proto::HeadendRecord> headends;
  std::vector<proto::NodeRecord> nodes;
  std::vector<proto::GroupConfig> groups;
};

// Keeps `records` current by polling, because etcd 3.4 can lose watch events.
class ClusterStore {
 public:
  ClusterStore(KeyValueStore& store, std::string headend_name, ClusterRecords& records)
      : store_(store), headend_name_(std::move(headend_name)), records_(records) {}

  // Reads the records that have changed. If this head-end's own record is not the one that it wrote, the store may have
  // been wiped or restored, and all records are replaced. They are also replaced periodically, because a snapshot may
  // be later than that write. One call at a time.
  void ReadChanges(Completion<> done);

  // Writes `update` and its groups' fences atomically, if none of its records differs from the one in `records`.
  void CommitUpdate(const ClusterUpdate& update, Completion<> done);

 private:
  void ReadAllRecords(Completion<> done);
  void ApplyRange(const RangeResult& range);
  void ApplyEntry(const KeyValue& entry);

  KeyValueStore& store_;
  std::string headend_name_;
  ClusterRecords& records_;
  Revision read_revision_ = 0;
  uint64_t next_full_read_count_ = 0;
  std::optional<std::vector<KeyValue>> concurrent_writes_;  // Set during ReadAllRecords, whose result may lack them.
  Lifetime lifetime_;
};

}  // namespace stripecast
