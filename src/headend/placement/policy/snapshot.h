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
  uint32_t active_copy_count = 0;
  uint32_t active_mirror_count = 0;
  // Admission's forecast refuses viewers, so the group is full at its present load, whatever its `capacity`.
  bool is_limited_by_backlog = false;
  // Of the disks; 0 if unknown.
  uint64_t total_bytes = 0;
  // What is free once the pending writes and reclamations are complete.
  uint64_t unused_bytes = 0;
  // Of the titles that the snapshot omits: the admitted bitrate, the same times the degraded costs, and their demand.
  double unlisted_bitrate = 0;
  double unlisted_load = 0;
  double unlisted_demand = 0;
};

// A track, or a rendition of an interleaved title.
struct PartSnapshot {
  uint32_t index = 0;
  uint64_t data_bytes = 0;
  uint64_t parity_bytes = 0;
  std::vector<uint64_t> mirror_layer_bytes;  // See SumMirrorBytes.
  // Of admitted and refused viewers.
  double demand = 0;
  // Set by DemandHistory.
  double recent_peak_demand = 0;
};

struct ReplicaSnapshot {
  enum class State : uint8_t {
    kIdle,
    // It is being copied, or a mirror layer is being written.
    kBusy,
    // It is damaged, or its copy lacks it.
    kUnusable,
  };

  // Includes the layers that are being built.
  uint32_t mirror_level = 0;
  State state = State::kIdle;
  double admitted_bitrate = 0;
};

struct CopySnapshot {
  GroupIndex group = 0;
  // One for each of TitleSnapshot::parts.
  std::vector<ReplicaSnapshot> replicas;
  // Some replicas do not serve yet.
  bool is_copying = false;
};

struct TitleSnapshot {
  TitleId title_id{};
  // Neither is empty. Copies that retire, or whose groups are not readable, are omitted.
  std::vector<PartSnapshot> parts;
  std::vector<CopySnapshot> copies;
  // Set by DemandHistory.
  bool is_reclaimable = false;
  // It loses nothing, because it has an announced audience or the snapshot may lack some of its demand.
  bool is_protected = false;
  // It keeps at least this many copies.
  uint32_t min_copy_count = 1;
  // Its record has room for this many copies.
  size_t max_copy_count = SIZE_MAX;
};

// An audience that an operator has announced for one title.
struct Preparation {
  // In DemandSnapshot::titles.
  size_t title_index = 0;
  uint32_t viewer_count = 0;
  // What each viewer needs while the audience passes through the title's largest units.
  double bitrate = 0;
  // The groups and mirror levels that a disk was too full for. Level 0 stands for a copy.
  std::vector<std::pair<GroupIndex, uint32_t>> refused_levels;
  // In addition to `bitrate`. Admission prices a separate audio track without mirror layers.
  double audio_bitrate = 0;
};

struct DemandSnapshot {
  // Indexed by group.
  std::vector<GroupSnapshot> groups;
  // The titles that may get additions or be reclaimed from; see DemandReporter.
  std::vector<TitleSnapshot> titles;
  std::vector<Preparation> preparations;
  uint64_t title_bytes = 0;
  // Of one copy of each title, without mirror layers.
  uint64_t base_bytes = 0;
  // Includes writes in progress and `reclaiming_bytes`.
  uint64_t stored_bytes = 0;
  // What will be freed when the reservations that pin it have ended.
  uint64_t reclaiming_bytes = 0;
  // The expected demand over the current demand; set by DemandHistory.
  double growth_factor = 1;
};

// A copy is one kCopy for each part. One kRetire stands for the whole copy.
struct PolicyAction {
  enum class Kind : uint8_t { kCopy, kAddLayers, kDropLayers, kRetire };

  [[nodiscard]] bool IsAddition() const { return kind == Kind::kCopy || kind == Kind::kAddLayers; }

  Kind kind = Kind::kCopy;
  TitleId title_id{};
  uint32_t part = 0;
  // The group of the replica to create or change.
  GroupIndex group = 0;
  uint32_t mirror_level = 0;
};

}  // namespace stripecast
