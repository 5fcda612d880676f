#pragma once

#include <array>
#include <string>

#include "base/time.h"

namespace stripecast {

// The [catalog] table of a head-end's configuration. See docs/design/catalog.md.
struct CatalogOptions {
  // The budget for extra replicas and mirror layers: all stored bytes over title bytes.
  double max_storage_overhead = 1.38;
  // "graded" gives each title the number of layers that saves the most traffic per byte. "full" gives the hottest
  // titles every layer and others none; it builds a fifth as many mirrors but admits about 3% fewer viewers, so it is
  // only a baseline. "off" saves the storage where links are never the limit. See journal/demand-policy.md.
  std::string mirrors = "graded";
  // How long additions are kept at least, and the time constant with which past demand is forgotten.
  Duration reclaim_delay = 300s;
  // How long an ingest may go without a renewal before its data is removed.
  Duration ingest_timeout = 60s;

  void VisitFields(auto&& visit) {
    visit("max_storage_overhead", max_storage_overhead, 1.0, 100.0);
    visit("mirrors", mirrors, std::array{"graded", "full", "off"});
    visit("reclaim_delay_s", reclaim_delay);
    visit("ingest_timeout_s", ingest_timeout);
  }
};

}  // namespace stripecast
