#pragma once

#include "erasure/erasure_scheme.h"

namespace stripecast {

// Disks that fail independently, and are each rebuilt onto a spare at once.
struct DiskReliability {
  double stored_bytes = 0;
  double rebuild_bytes_per_second = 0;
  double annual_failure_rate = 0.02;
  double unreadable_bit_rate = 1e-15;
};

// The probabilities for a whole cluster within one year. Mirror layers and copies in other groups are ignored.
struct LossProbability {
  double of_group = 0;   // More disks of a group fail than it has parities, which loses most of its titles.
  double of_stripe = 0;  // A rebuild meets unreadable sectors that the remaining parity cannot replace.
};

LossProbability ComputeLossProbability(ErasureScheme scheme, double node_count, const DiskReliability& disk);

}  // namespace stripecast
