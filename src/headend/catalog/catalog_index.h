#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

#include "headend/catalog/title_record.h"
#include "headend/catalog/title_search.h"

namespace stripecast {

// The catalog's replicas in one group. Byte counts are over all slots.
struct GroupContents {
  // Omits the writes in progress, and includes what the nodes have yet to erase.
  [[nodiscard]] uint64_t GetWrittenBytes() const { return stored_bytes - unwritten_bytes; }

  absl::btree_map<ReplicaId, const proto::TitleRecord*> replicas;
  // By Entry::sequence, which rises with each change.
  absl::btree_map<uint64_t, const proto::TitleRecord*> titles_by_sequence;
  std::set<ReplicaId> damaged_replicas;
  // The titles with a marker that a node of the group may lack. After a restore, that is all of them.
  absl::btree_map<TitleId, const proto::TitleRecord*> pending_marker_titles;
  // Includes the next two.
  uint64_t stored_bytes = 0;
  uint64_t unwritten_bytes = 0;
  uint64_t reclaiming_bytes = 0;
  FeedRates feed_rates;
};

// Sums over the current versions.
struct CatalogTotals {
  uint64_t title_count = 0;
  uint64_t data_bytes = 0;
  uint64_t parity_bytes = 0;
  // Of the further copies that operators have asked for, without mirror layers.
  uint64_t prepared_copy_bytes = 0;
};

// Valid until the title's record changes.
struct IndexedReplica {
  const proto::TitleRecord* title = nullptr;
  const proto::ReplicaRecord* record = nullptr;
};

// Every title record in memory, with the indexes and sums that keep lookups and periodic work independent of their
// number.
class CatalogIndex {
 public:
  struct Entry {
    proto::TitleRecord title;
    uint64_t sequence = 0;
  };
  using EntryMap = std::map<std::string, Entry, std::less<>>;

  // Replaces the record with the same name, and returns the stored one.
  const proto::TitleRecord& PutTitle(proto::TitleRecord title, uint64_t sequence);

  [[nodiscard]] const proto::TitleRecord* FindByExactName(std::string_view name) const;
  // Matches any Unicode normalization of `name`. It prefers a title that has a current version, and then an exact
  // match.
  [[nodiscard]] const proto::TitleRecord* FindByName(std::string_view name) const;
  [[nodiscard]] const proto::TitleRecord* FindById(TitleId id) const;
  [[nodiscard]] const proto::TitleRecord* FindByReplica(ReplicaId id) const;
  // Returns null pointers if there is none.
  [[nodiscard]] IndexedReplica FindReplica(ReplicaId id) const;
  [[nodiscard]] const GroupContents& GetGroupContents(GroupIndex group) const;

  EntryMap ReleaseEntries() && { return std::move(entries_); }

  [[nodiscard]] const EntryMap& entries() const { return entries_; }
  [[nodiscard]] const CatalogTotals& totals() const { return totals_; }
  // The replicas for which a group's owner has other work than sending their markers.
  [[nodiscard]] const std::map<ReplicaId, IndexedReplica>& pending_replicas() const { return pending_replicas_; }
  // The titles for which NeedsCopyChange holds.
  [[nodiscard]] const std::map<TitleId, const proto::TitleRecord*>& unsettled_titles() const {
    return unsettled_titles_;
  }
  // The titles whose current version has a part without any replica, which no group's contents show.
  [[nodiscard]] const std::set<const proto::TitleRecord*>& incomplete_titles() const { return incomplete_titles_; }
  // Of the titles with an announced audience.
  [[nodiscard]] const std::set<std::string>& prepared_names() const { return prepared_names_; }
  // Of those, and of the titles with a prepared_copy_count.
  [[nodiscard]] const std::set<std::string>& all_prepared_names() const { return all_prepared_names_; }
  // Has the titles with a current version.
  [[nodiscard]] const TitleSearch& search() const { return search_; }
  // The names of the titles for which DependsOnTombstone holds, by their `tombstone_group`. No set is empty.
  using NamesByGroup = std::map<std::optional<GroupIndex>, std::set<std::string>>;
  [[nodiscard]] const NamesByGroup& tombstone_names() const { return tombstone_names_; }

 private:
  // `sign` is 1 to add the title's bytes and -1 to subtract them.
  void CountBytes(const proto::TitleRecord& title, int sign);

  EntryMap entries_;
  // The records whose names are not normalized, by their normalized names.
  std::map<std::string, std::set<std::string>> unnormalized_names_;
  absl::flat_hash_map<TitleId, const proto::TitleRecord*> titles_by_id_;
  absl::flat_hash_map<ReplicaId, IndexedReplica> replicas_;
  std::map<GroupIndex, GroupContents> groups_;
  std::map<ReplicaId, IndexedReplica> pending_replicas_;
  std::map<TitleId, const proto::TitleRecord*> unsettled_titles_;
  std::set<const proto::TitleRecord*> incomplete_titles_;
  std::set<std::string> prepared_names_;
  std::set<std::string> all_prepared_names_;
  TitleSearch search_;
  NamesByGroup tombstone_names_;
  CatalogTotals totals_;
};

}  // namespace stripecast
