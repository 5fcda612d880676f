#pragma once

#include <cstdint>

#include "layout/reconstruction_plan.h"

namespace stripecast {

// What a group offers. The rates are those of its weakest node, which survives the worst single failure.
struct GroupResources {
  uint32_t group_size = 8;
  double link_mbit = 0;
  double disk_mib_s = 0;
  bool reserves_rebuild = false;  // A spare exists or a rebuild runs.
  double utilization = 0;         // See AdmissionOptions.
};

struct StreamProfile {
  double bits_per_second = 0;
  double stripe_bits_per_second_deviation = 0;
  uint32_t mirror_level = 0;
  ViewerXor viewer_xor = ViewerXor::kNone;
};

// The work that a set of streams gives a whole group while one slot is excluded, in bits per second. Loads add up.
struct StreamLoad {
  void Add(const StreamLoad& other, double weight);

  double link_rate = 0;
  double disk_rate = 0;
  // Variances, before the degraded cost: of the bitrate from stripe to stripe, and from unit to unit about zero.
  double stripe_variance = 0;
  double unit_second_moment = 0;
  double played_rate = 0;
};

StreamLoad PriceStream(uint32_t group_size, const StreamProfile& profile);

// Returns the share of the group's tightest limit that `load` takes, margins included. It is admissible up to 1.
double ComputeLoadShare(const GroupResources& resources, const StreamLoad& load);

// Returns how many streams that each have `stream_load` are admissible, at most one million.
uint32_t ComputeMaxStreamCount(const GroupResources& resources, const StreamLoad& stream_load);

// Returns the admissible sum of link rates or disk rates, whichever is lower, before margins.
double ComputeBudget(const GroupResources& resources);

// Returns the admissible LayoutSkew::GetMaxLinkRate. The busiest node may use most of the headroom of the mean, and
// the share of a rebuild, which yields to urgent units.
double ComputeBusiestLinkLimit(const GroupResources& resources);

// Returns true if one node can send a unit of `unit_length` bytes in the time that a unit plays.
bool CanSendUnit(const GroupResources& resources, uint32_t unit_length);

// Streams of one replica whose playheads lie within `window_s` need the same unit, and so the same node, within that
// time. Returns the highest sum of their link rates that leaves that node a harmless backlog.
double ComputeInPhaseLimit(const GroupResources& resources, const StreamLoad& group_load, double window_s);

// Like ComputeInPhaseLimit, for the worst case in a title with `stream_load`: two long units in a row on one node, at
// the boundary of two stripes.
double ComputeCrowdLimit(const GroupResources& resources, const StreamLoad& group_load, const StreamLoad& stream_load,
                         double window_s);

}  // namespace stripecast
