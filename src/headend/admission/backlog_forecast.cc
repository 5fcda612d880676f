#include "headend/admission/backlog_forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace stripecast {

BacklogForecast::BacklogForecast(GroupLayout layout, int64_t start_s)
    : group_size_(layout.scheme().group_size()),
      has_pairs_(layout.reserved_fault_count() > 1),
      row_size_((group_size_ + kLaneCount - 1) / kLaneCount),
      bin_size_((group_size_ + 1) * row_size_),
      start_s_(start_s) {}

void BacklogForecast::AddStreams(const TransferSchedule& schedule, const Streams& streams) {
  const int64_t offset_s = streams.phase_s - start_s_;
  const auto first = std::ranges::lower_bound(schedule, -offset_s, {}, &UnitTransfers::release_s);
  // Only a step of the wall clock puts a start so far ahead, and its bins would take unbounded memory.
  constexpr int64_t kMaxOffsetSeconds = 3600;
  if (first == schedule.end() || offset_s > kMaxOffsetSeconds) return;
  bins_.resize(std::max(bins_.size(), (offset_s + schedule.back().release_s + 1) * bin_size_));
  for (const UnitTransfers& unit : std::span(first, schedule.end())) {
    Lanes* const bin = &bins_[(offset_s + unit.release_s) * bin_size_];
    const auto add_work = [&](size_t row, size_t slot, float share) {
      bin[(row * row_size_) + (slot / kLaneCount)][slot % kLaneCount] += share * unit.length_s;
    };
    // A second parity costs a read but no transfer, so it counts only as far as the disk is the limit.
    const float extra_read_share =
        std::max(0.0F, (static_cast<float>(unit.parity_read_count) * std::abs(streams.chain_disk_share)) -
                           std::abs(streams.chain_share));
    add_work(group_size_, unit.slot, streams.share);
    add_work(unit.slot, unit.parity_slot, streams.share + std::copysign(extra_read_share, streams.share));
    if (streams.chain_share == 0) continue;
    for (SlotMask slots = unit.hop_slots; slots != 0; slots &= slots - 1) {
      add_work(unit.slot, std::countr_zero(slots), streams.chain_share);
    }
  }
}

BacklogForecast::Peaks BacklogForecast::ComputePeaks(double other_share, int64_t begin_s, int64_t end_s) const {
  const auto service_s = static_cast<float>(1 - other_share);
  const size_t begin = std::max<int64_t>(0, begin_s - start_s_) * bin_size_;
  const size_t end = std::min(bins_.size(), std::max<int64_t>(0, end_s - start_s_) * bin_size_);
  return has_pairs_ ? ComputePeaksOfFaults<true>(service_s, begin, end)
                    : ComputePeaksOfFaults<false>(service_s, begin, end);
}

template <bool kHasPairs>
BacklogForecast::Peaks BacklogForecast::ComputePeaksOfFaults(float service_s, size_t begin, size_t end) const {
  std::vector<Lanes> backlogs((kHasPairs ? group_size_ * (group_size_ - 1) / 2 : group_size_) * row_size_);
  const auto get_maximum = [](Lanes first, Lanes second) { return first > second ? first : second; };
  Peaks peaks;
  for (size_t offset = 0; offset < end; offset += bin_size_) {
    Lanes bin_peaks{};
    Lanes* backlog = backlogs.data();
    const auto advance_backlog = [&](Lanes growth) {
      *backlog = get_maximum(*backlog + growth, Lanes{});
      bin_peaks = get_maximum(bin_peaks, *backlog++);
    };
    for (size_t column = 0; column < row_size_; ++column) {
      const Lanes growth = bins_[offset + (group_size_ * row_size_) + column] - service_s;
      for (size_t index = column; index < group_size_ * row_size_; index += row_size_) {
        const Lanes failure_growth = bins_[offset + index] + growth;
        if constexpr (!kHasPairs) advance_backlog(failure_growth);
        for (size_t other = column; kHasPairs && other < index; other += row_size_)
          advance_backlog(failure_growth + bins_[offset + other]);
      }
    }
    if (offset < begin) continue;
    const float backlog_s = std::max({bin_peaks[0], bin_peaks[1], bin_peaks[2], bin_peaks[3]});
    peaks.max_backlog_s = std::max<double>(peaks.max_backlog_s, backlog_s);
    if (backlog_s <= kMaxBacklogSeconds) continue;
    for (const Lanes lanes : backlogs) {
      const Lanes excess = get_maximum(lanes - kMaxBacklogSeconds, Lanes{});
      peaks.excess_s += excess[0] + excess[1] + excess[2] + excess[3];
    }
  }
  return peaks;
}

}  // namespace stripecast
