#pragma once

#include <compare>
#include <map>
#include <vector>

#include "headend/catalog/catalog_context.h"
#include "headend/cluster/cluster_state.h"

namespace stripecast {

// Compares the catalog's stamp with those of the nodes, which store the newest one that they have seen.
//
// A state of the catalog is *confirmed* once a quorum of the witnesses, the nodes of the lowest groups, has stored its
// stamp. Any two quorums intersect, so a catalog that etcd has rolled back past a confirmed state is never confirmed;
// CatalogStore discards it instead. Markers reach the nodes only from confirmed states. Not thread-safe.
class RollbackDetector {
 public:
  // For each group, the slots whose holders have stored a stamp.
  using AcceptingSlots = std::map<GroupIndex, SlotMask>;

  RollbackDetector(const CatalogContext& context, const ClusterState& cluster_state);

  // Tries to confirm the present state. It succeeds also without a quorum, and after it has discarded the catalog.
  // Concurrent calls share one round of requests.
  void ConfirmState(Completion<> done);
  // Succeeds if the catalog is complete and has every change that was acknowledged before this call.
  Task<> ConfirmLatestState();
  // Runs `edit`, and succeeds once the resulting stamp is on a quorum of the witnesses, where it outlives etcd. While
  // there is no group, it goes to the spares that answer.
  Task<> UpdateDurableState(CatalogStore::StateEdit edit);

  // Returns whether the present catalog's state at `sequence` is confirmed.
  [[nodiscard]] bool IsConfirmed(uint64_t sequence) const;
  // Returns the highest such sequence number, or 0.
  [[nodiscard]] uint64_t GetConfirmedSequence() const {
    return IsConfirmed(confirmed_sequence_) ? confirmed_sequence_ : 0;
  }
  // Returns whether no round has ended that began after the store's last gap between reads.
  [[nodiscard]] bool HasUncheckedGap() const { return checked_gap_count_ != context_.store.read_gap_count(); }
  // Fails if the last round reached no quorum.
  [[nodiscard]] Result<> CheckQuorum() const;
  // Fails if it reached fewer than half of the witnesses, which is what a title's first version needs.
  [[nodiscard]] Result<> CheckHalfOfWitnesses() const;
  // Tries to compare the catalog with more than half of the witnesses. It succeeds also if fewer answer.
  Task<> CompareWithMajority();

  // Sends the present stamp to the nodes of `groups`, and with `includes_spares` to every node without a known slot.
  // Waits for all answers, or until `is_sufficient` holds. Fails if the catalog is discarded meanwhile.
  Task<AcceptingSlots> ExchangeStamp(std::set<GroupIndex> groups, bool includes_spares,
                                     std::function<bool(const AcceptingSlots&)> is_sufficient = nullptr);

 private:
  Task<> RunRound();
  void SendStamp(const std::set<GroupIndex>& groups, bool includes_spares,
                 std::function<bool(const AcceptingSlots&)> is_sufficient, Completion<AcceptingSlots> done);
  [[nodiscard]] std::set<GroupIndex> ListWitnessGroups() const;
  void RecordComparison(GroupIndex index, SlotMask accepting_slots, uint64_t gap_count);
  [[nodiscard]] bool HaveSparesAccepted() const;
  // Compares the number of witnesses that have accepted the stamp with the number of those that have not.
  [[nodiscard]] std::strong_ordering CompareVotes(const std::set<GroupIndex>& witness_groups,
                                                  const AcceptingSlots& accepting_slots) const;
  [[nodiscard]] bool IsQuorum(const std::set<GroupIndex>& witness_groups, const AcceptingSlots& accepting_slots) const;

  const CatalogContext& context_;
  const ClusterState& cluster_state_;
  std::vector<Completion<>> queued_confirmations_;
  bool is_round_running_ = false;
  bool has_quorum_ = false;
  bool has_half_of_witnesses_ = false;
  // The addresses of the nodes without a slot that have stored a stamp of this process.
  std::set<std::string> accepting_spares_;
  uint64_t confirmed_catalog_id_ = 0;
  uint64_t confirmed_sequence_ = 0;
  uint64_t checked_gap_count_ = 0;
  // From then on, a round also includes the owned groups and the spares.
  TimePoint next_full_round_time_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
  TaskGroup rounds_;
  TaskGroup comparison_;
};

}  // namespace stripecast
