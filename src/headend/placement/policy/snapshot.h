#pragma once

#include <vector>

#include "base/ids.h"

namespace stripecast {

// The input of the demand policy. Bitrates are in bits per second and are not weighted by any cost.

struct GroupSnapshot {
  // The limit on the sum of bitrate times degraded cost; 0 if the group admits nobody.
  double capacity = 0;
  // The degraded cost at each mirror level that the policy may build, starting with level 0.
  std::vector<double> level_costs{1};
  // Every slot is up and complete.
  bool is_healthy = false;
  // 0 if the group accepts no copies or layers.
  uint64_t writable_bytes = 0;
  // A replica can be copied only between groups of one size.
  uint32_t group_size = 0;
  uint32_t active_copy_count = 0;
  uint32_t active_mirror_count = 0;
  // Admission's forecast refuses viewers, so the group is full at its present load, whatever its `capacity`.
  bool is_limited_by_backlog = false;
  // Of the disks; 0 if unknown.
  uint64_t total_bytes = 0;
  // What is free once the pending writes and reclamations are complete.
  uint64_t unused_bytes = 0;
};

struct ReplicaSnapshot {
  GroupIndex group = 0;
  // Includes the layers that are being built.
  uint32_t mirror_level = 0;
  // A copy or a mirror layer is being written.
  bool is_busy = false;
  double admitted_bitrate = 0;
  // The group also has a higher rendition of the title, whose viewers use this replica.
  bool has_dependent = false;
  // The replica is a copy that does not serve yet.
  bool is_copying = false;
};

struct RenditionSnapshot {
  TitleId title_id{};
  uint32_t rendition = 0;
  uint64_t data_bytes = 0;
  uint64_t parity_bytes = 0;
  std::vector<uint64_t> mirror_layer_bytes;  // See SumMirrorBytes.
  // Not empty; excludes the replicas that are retiring.
  std::vector<ReplicaSnapshot> replicas;
  // Of admitted and refused viewers.
  double demand = 0;

  // The next two are set by DemandHistory.
  double recent_peak_demand = 0;
  bool is_reclaimable = false;

  // It loses nothing, even if its title has no Preparation in the snapshot because another rendition is damaged.
  bool is_prepared = false;
};

// An audience that an operator has announced for one title.
struct Preparation {
  TitleId title_id{};
  uint32_t viewer_count = 0;
  // What each viewer needs while the audience passes through the title's largest units.
  double bitrate = 0;
  // Of all its renditions, in DemandSnapshot::renditions.
  std::vector<size_t> rendition_indexes;
  // The groups and mirror levels that a disk was too full for. Level 0 stands for a copy.
  std::vector<std::pair<GroupIndex, uint32_t>> refused_levels;
};

struct DemandSnapshot {
  // Indexed by group.
  std::vector<GroupSnapshot> groups;
  // Every rendition with demand, and any others that may be reclaimed from.
  std::vector<RenditionSnapshot> renditions;
  std::vector<Preparation> preparations;
  uint64_t title_bytes = 0;
  // Of one replica of each title, without mirror layers.
  uint64_t base_bytes = 0;
  // Includes writes in progress and `reclaiming_bytes`.
  uint64_t stored_bytes = 0;
  // What will be freed when the reservations that pin it have ended.
  uint64_t reclaiming_bytes = 0;
  // The expected demand over the current demand; set by DemandHistory.
  double growth_factor = 1;
};

struct PolicyAction {
  enum class Kind : uint8_t { kCopy, kAddLayers, kDropLayers, kRetire };

  [[nodiscard]] bool IsAddition() const { return kind == Kind::kCopy || kind == Kind::kAddLayers; }

  Kind kind = Kind::kCopy;
  TitleId title_id{};
  uint32_t rendition = 0;
  // The group of the replica to create or change.
  GroupIndex group = 0;
  uint32_t mirror_level = 0;
};

}  // namespace stripecast
