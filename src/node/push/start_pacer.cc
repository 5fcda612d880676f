#include "node/push/start_pacer.h"

#include <algorithm>
#include <cmath>

#include "erasure/reconstruction_plan.h"
#include "protocol/capacity.h"

namespace stripecast {
namespace {

// A smaller crowd is covered by admission's margin for uneven placement, even in one phase.
constexpr size_t kMinCrowdSize = 4;
constexpr double kMinCrowdBacklogSeconds = 0.3;
// Of a crowd that is the group's whole load: for its evenly spaced streams, and for those that start without a delay.
constexpr double kMaxBacklogSeconds = 1;
constexpr double kBurstSeconds = 0.75;
// Admission leaves about this much of a link unreserved.
constexpr double kMinUnreservedShare = 0.1;
constexpr Duration kSpreadLifetime = 1s;
constexpr double kSpreadTolerance = 1.1;
// A start competes with those that were due up to this much earlier, and whose delay passes this close to its phase.
constexpr Duration kCompetitionRange = 2s;

}  // namespace

StartPacer::Member::Member(StartPacer& pacer, const proto::Ticket& ticket, const ReplicaLayout& replica,
                           SlotIndex own_slot, Sender send)
    : pacer_(pacer),
      replica_(replica),
      own_slot_(own_slot),
      send_(std::move(send)),
      share_(pacer.GetPlayedShare(replica) *
             GetDegradedCost(replica.map.scheme,
                             std::min(ticket.mirror_level(), replica.map.scheme.GetMaxMirrorLevel()),
                             ticket.has_prefix_xor() ? ViewerXor::kPrefixAndQ : ViewerXor::kNone,
                             pacer.GetLayout(replica).reserved_fault_count())
                 .transfer_count) {
  pacer_.total_share_ += share_;
  if (ticket.delivery() != proto::Ticket::PUSH && ticket.delivery() != proto::Ticket::DIRECT) return;
  crowd_ = &pacer_.crowds_[replica.id];
  entry_ = crowd_->members.insert(crowd_->members.end(), this);
  pacer_.UpdatePacing(*crowd_, replica);
}

StartPacer::Member::~Member() {
  pacer_.total_share_ -= share_;
  if (crowd_ == nullptr) return;
  crowd_->members.erase(entry_);
  pacer_.UpdatePacing(*crowd_, replica_);
  if (crowd_->members.empty()) pacer_.crowds_.erase(replica_.id);
}

void StartPacer::Member::ApplySchedule(const proto::Schedule& schedule, TimePoint now) {
  if (crowd_ == nullptr) return;
  AnnouncePacing();
  const Duration playhead(schedule.playhead_us());
  if (std::exchange(clock_epoch_, schedule.clock_epoch()) != schedule.clock_epoch()) phase_.reset();
  if (schedule.state() == proto::Schedule::PLAYING) {
    RecordPhase(now - playhead, now);
  } else if (schedule.start_delay_us() > 0) {
    RecordDelay(std::min(Duration(schedule.start_delay_us()), kMaxStartDelay), playhead, now);
  } else if (HasSlot(schedule.start_request_slots(), own_slot_) &&
             std::exchange(answered_clock_epoch_, clock_epoch_) != clock_epoch_) {
    const Duration delay = pacer_.ComputeDelay(*this, playhead, now);
    RecordDelay(delay, playhead, now);
    proto::NodeMessage message;
    message.mutable_start_delay()->set_clock_epoch(clock_epoch_);
    message.mutable_start_delay()->set_delay_us(delay.count());
    send_(message);
  }
}

Duration StartPacer::Member::RequestDelay(Duration playhead, TimePoint now) {
  phase_.reset();
  const Duration delay = pacer_.ComputeDelay(*this, playhead, now);
  RecordDelay(delay, playhead, now);
  return delay;
}

void StartPacer::Member::RecordPhase(TimePoint phase, TimePoint now) {
  phase_ = phase;
  start_time_ = std::min(start_time_, now);
}

void StartPacer::Member::AnnouncePacing() {
  if (!crowd_->is_paced || std::exchange(is_pacing_announced_, true)) return;
  proto::NodeMessage message;
  message.set_needs_start_request(true);
  send_(message);
}

void StartPacer::Member::RecordDelay(Duration delay, Duration playhead, TimePoint now) {
  if (!phase_) requested_phase_ = now - playhead;
  start_time_ = now + delay;
  phase_ = start_time_ - playhead;
}

void StartPacer::UpdatePacing(Crowd& crowd, const ReplicaLayout& replica) const {
  const size_t size = crowd.members.size();
  if (size >= kMinCrowdSize && crowd.max_unit_seconds == 0) {
    crowd.max_unit_seconds = std::ranges::max(replica.manifest.unit_lengths) / node_bytes_per_second_;
  }
  const bool is_paced =
      size >= kMinCrowdSize && static_cast<double>(size) * crowd.max_unit_seconds > kMinCrowdBacklogSeconds;
  if (std::exchange(crowd.is_paced, is_paced) || !is_paced) return;
  // A member that has no schedule yet is told with its first one.
  for (Member* member : crowd.members) {
    if (member->clock_epoch_ > 0) member->AnnouncePacing();
  }
}

Duration StartPacer::ComputeDelay(const Member& member, Duration playhead, TimePoint now) const {
  Crowd& crowd = *member.crowd_;
  if (!crowd.is_paced) return {};
  const TimePoint phase = now - playhead;
  std::vector<Duration> phase_offsets;
  double start_count = 0;
  double other_share = total_share_ - member.share_;
  for (const Member* other : crowd.members) {
    if (other == &member) continue;
    other_share -= other->share_;
    if (!other->phase_) continue;
    phase_offsets.push_back(*other->phase_ - phase);
    if (other->start_time_ > now - kCompetitionRange && other->requested_phase_ < phase + kCompetitionRange &&
        *other->phase_ > phase - kCompetitionRange) {
      ++start_count;
    }
  }
  if (start_count == 0) return {};

  // The other replicas may have crowds too. Their peaks are independent, so each gets this part of the margins.
  const auto size = static_cast<double>(crowd.members.size());
  const double crowd_share = size * GetPlayedShare(member.replica_);
  const double margin_share = std::sqrt(crowd_share / (crowd_share + std::max(other_share, 0.0)));
  const double unreserved_share = std::max(1 - crowd_share - other_share, kMinUnreservedShare);
  CrowdLoad load{.stream_count = crowd.members.size(),
                 .first_unit = member.replica_.manifest.timeline.FindUnit(playhead),
                 .node_bytes_per_second = node_bytes_per_second_,
                 .available_share = crowd_share + (margin_share * unreserved_share),
                 .max_backlog = FromSeconds(std::max(margin_share * kMaxBacklogSeconds, kMinCrowdBacklogSeconds)),
                 .fault_count = GetLayout(member.replica_).reserved_fault_count()};
  const bool is_expired = now >= crowd.spread_expiry_time;
  if (is_expired || load.first_unit < crowd.load.first_unit ||
      size > kSpreadTolerance * static_cast<double>(crowd.load.stream_count)) {
    // Starts at ever earlier units cause only one more computation.
    if (!is_expired) load.first_unit = load.first_unit < crowd.load.first_unit ? 0 : crowd.load.first_unit;
    // Admission's start rate is sparse enough for any title.
    const Duration max_spread = FromSeconds(std::min(crowd_share, 1.0) * ToSeconds(kCrowdFillTime));
    crowd.spread = ComputeCrowdSpread(member.replica_, load, max_spread);
    crowd.load = load;
    crowd.spread_expiry_time = now + kSpreadLifetime;
  }
  const double streams_per_second = size / ToSeconds(crowd.spread);
  const double burst_count = std::max(1.0, margin_share * kBurstSeconds / crowd.max_unit_seconds);
  // Admission may have packed a range more densely. A few starts add little to that, so they do not wait for its end.
  const Duration max_delay = std::min(FromSeconds(2 * start_count / streams_per_second), kMaxStartDelay);
  return FindConformingDelay(phase_offsets, streams_per_second, burst_count, max_delay);
}

double StartPacer::GetPlayedShare(const ReplicaLayout& replica) const {
  return replica.bytes_per_second / node_bytes_per_second_ / GetLayout(replica).GetSurvivorCount();
}

GroupLayout StartPacer::GetLayout(const ReplicaLayout& replica) const {
  return GroupLayout(replica.map.scheme, membership_.GetGroupConfig().reserved_faults());
}

}  // namespace stripecast
