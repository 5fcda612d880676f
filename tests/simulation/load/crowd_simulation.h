#pragma once

#include <cstdint>

#include "protocol/api_error.h"

namespace stripecast {

// A crowd for one film that is in one group, with a dead node in every group. Rates are those before the division by
// `scale`.
struct CrowdOptions {
  uint64_t seed = 1;
  uint32_t group_count = 125;
  uint32_t headend_count = 8;
  double link_mbit = 10'000;
  double disk_mib_s = 3000;
  double film_duration_s = 7200;
  double film_mbit = 4;
  double scale = 100;
  uint32_t viewer_count = 300'000;
  double arrival_duration_s = 300;
  // These viewers play until the end of the run.
  double sampled_share = 0.01;
  // These, and all who are admitted onto a partial copy, play for 30 s.
  double early_duration_s = 10;
  bool is_verbose = false;
};

// Runs production head-ends and nodes, and an admission for every viewer. Only the viewers that `options` names play;
// the others hold their reservations and cause no traffic. Returns the report.
Json RunCrowdSimulation(const CrowdOptions& options);

}  // namespace stripecast
