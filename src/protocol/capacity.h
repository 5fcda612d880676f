#pragma once

namespace stripecast {

// What admission and the nodes' schedulers agree on.

// The payload that a node sends for each raw bit of its link: 1448 of 1514 bytes, less framing and acknowledgements.
constexpr double kLinkGoodputShare = 0.95;

// The share of each survivor's link and disk that a rebuild gets ahead of viewers' traffic that is not yet urgent.
// Admission reserves it where a spare exists or a rebuild runs.
constexpr double kRebuildShare = 0.09;

}  // namespace stripecast
