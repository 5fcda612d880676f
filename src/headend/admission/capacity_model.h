#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "base/refusal.h"
#include "erasure/group_layout.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {

constexpr double kTypicalUnitsPerSecond = 0.5;

struct StreamLoad;

// What a group offers. The rates are those of its weakest node, which survives the worst reserved failure.
struct GroupResources {
  [[nodiscard]] GroupLayout GetLayout() const { return GroupLayout(scheme, reserved_faults); }
  // Returns a copy with the mean_read_bits of `load`, if that has any reads.
  [[nodiscard]] GroupResources WithReadsOf(const StreamLoad& load) const;

  ErasureScheme scheme{8};
  double link_mbit = 0;
  double disk_mib_s = 0;
  bool reserves_rebuild = false;  // A spare exists or a rebuild runs.
  double utilization = 0;         // See AdmissionOptions.
  double cache_bytes = 0;         // For kept reconstructions.
  double cpu_mbit = 0;            // What a node sends with all of its CPU time; 0 if that is not known.
  double cpu_stream_mbit = 0;     // The traffic that takes as much CPU time as one stream's control messages.
  double excess_rate = 0;   // The bits per second by which its streams will exceed their mean bitrates at their peak.
  double discard_rate = 0;  // The bits per second that the group sends for units that seeks and closes discard.
  uint32_t reserved_faults = 0;  // See GroupLayout.
  uint32_t gateway_count = 0;
  double feed_rate = 0;  // The sum of bitrates that partial copies in other groups may read through from this one.
  // Each read takes 1 / disk_iops seconds besides its transfer, so a disk's rate depends on the length of its reads.
  double disk_iops = std::numeric_limits<double>::infinity();
  double mean_read_bits = 8e6;
};

// The part of a stream's bitrate that comes from a separate audio track. It gains nothing from a prefix.
struct AudioProfile {
  double bits_per_second = 0;
  bool is_relayed = false;           // The video's sender fetches it from another node.
  std::optional<DegradedCost> cost;  // If absent, that without mirror layers.
  double units_per_second = 0;
  std::optional<double> reads_per_second;  // Likewise.
};

struct StreamProfile {
  double bits_per_second = 0;
  double stripe_bits_per_second_deviation = 0;
  uint32_t mirror_level = 0;
  ViewerXor viewer_xor = ViewerXor::kNone;
  double partial_saving = 0;  // See proto::RenditionInfo.
  AudioProfile audio;
  DegradedCost lower_video_cost;  // The highest of the lower renditions', for each bit of the reserved one.
  double units_per_second = kTypicalUnitsPerSecond;
  double lower_video_reads_per_second = 0;  // The highest of the lower renditions'.
};

// The work that a set of streams gives a whole group under its reserved faults, in bits per second. Loads add up.
struct StreamLoad {
  void Add(const StreamLoad& other, double weight);

  double link_rate = 0;
  double disk_rate = 0;
  // Variances, before the degraded cost: of the bitrate from stripe to stripe, and from unit to unit about zero.
  double stripe_variance = 0;
  double unit_second_moment = 0;
  double played_rate = 0;
  double stream_count = 0;
  double reads_per_second = 0;  // The number of disk reads that make up `disk_rate`.
};

StreamLoad ComputeStreamLoad(GroupLayout layout, const StreamProfile& profile);

// Returns the part of ComputeStreamLoad that a stream saves if the nodes have kept its reconstructions.
StreamLoad ComputeChainLoad(GroupLayout layout, const StreamProfile& profile);

// Returns the bits that one node's link, disk or CPU can deliver to reserved streams in a second. That of the disk, and
// all rates that derive from it, are for reads of resources.mean_read_bits.
double GetNodeRate(const GroupResources& resources, Resource resource);
Resource GetSlowestResource(const GroupResources& resources);
// Returns the sum of the survivors' rates of the slowest resource.
double GetGroupRate(const GroupResources& resources);

struct LoadShare {
  double value = 0;  // Admissible up to 1.
  Resource resource = Resource::kLink;
};

// Returns the share of the group's tightest limit that `load` takes, margins included.
LoadShare ComputeLoadShare(const GroupResources& resources, const StreamLoad& load);

// Returns the share of its mean rate by which `load` will exceed the margin for bitrates, which assumes that streams
// are at independent positions.
double ComputeExcessShare(const GroupResources& resources, const StreamLoad& load);

// Returns the share of a survivor's time that `load` may take for minutes.
double ComputeNodeShare(const GroupResources& resources, const StreamLoad& load);

// Returns how many streams that each have `stream_load` are admissible, at most one million.
uint32_t ComputeMaxStreamCount(const GroupResources& resources, const StreamLoad& stream_load);

// Returns the admissible sum of rates on the tightest resource, before margins.
double ComputeBudget(const GroupResources& resources);

// Returns the further feed_rate that fits beside `load`.
double ComputeSpareFeedRate(const GroupResources& resources, const StreamLoad& load);

// Returns true if a unit of `unit_length` bytes survives a failover. Its chain and its transfer to the viewer each take
// one node's time for that length. `has_long_units` means that units may last over 2 s, and so be released later.
bool CanSendUnit(const GroupResources& resources, uint32_t unit_length, bool has_long_units);

}  // namespace stripecast
