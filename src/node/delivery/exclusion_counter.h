#pragma once

#include <array>
#include <deque>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "layout/stripe_map.h"

namespace stripecast {

// Counts the slots that viewers have recently begun to exclude.
//
// A faulty node makes viewers exclude the same slot. Viewers on a congested path exclude whichever slot has their next
// unit, and so request far more reconstructions than admission reserved. See journal/congested-viewers.md. Not
// thread-safe.
class ExclusionCounter {
 public:
  // Covers the units that are already released when an exclusion begins.
  static constexpr Duration kWindow = 4s;

  // A stream counts at most once in kWindow.
  void RecordExclusion(StreamId stream, SlotIndex slot, TimePoint now);
  // Returns whether `slot` is one of so many excluded slots that no fault of a node explains it. The most excluded slot
  // never is.
  bool IsScattered(SlotIndex slot, TimePoint now);

 private:
  struct Exclusion {
    TimePoint time;
    StreamId stream{};
    SlotIndex slot = 0;
  };

  void ExpireExclusions(TimePoint now);

  std::deque<Exclusion> exclusions_;
  std::set<StreamId> streams_;
  std::array<int, kMaxGroupSize> counts_{};
};

}  // namespace stripecast
