#include "gateway/cache/unit_fetch.h"

#include "client/viewer/hedge_policy.h"
#include "erasure/reconstruction_plan.h"

namespace stripecast {
namespace {

// Most units have arrived by then, and so cost no probe.
constexpr Duration kFirstRoundDelay = 150ms;
// Stands for the deadline of a start or a seek, whose second unit is due about then.
constexpr Duration kStartDeadline = 2400ms;

// Another attempt with the same ticket would fail too.
bool IsLastingError(const Error& error) {
  return error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kResourceExhausted &&
         error.code != ErrorCode::kTimeout && error.code != ErrorCode::kInvalidArgument;
}

}  // namespace

bool FetchClaim::Outranks(const FetchClaim& other, TimePoint now) const {
  if (deadline > now + kViewerBuffer) return false;
  if (other.deadline) return other.deadline > now + kViewerBuffer;
  // The nodes demote the seeks of a viewer that repeats them, and delay starts in a burst. Only that viewer should
  // wait.
  return deadline && ticket != other.ticket;
}

UnitFetch::UnitFetch(std::shared_ptr<GroupClient> group, std::shared_ptr<const SourceLayout> layout, UnitIndex unit,
                     FetchClaim claim, Completion<Buffer> done)
    : group_(std::move(group)),
      loop_(group_->loop()),
      layout_(std::move(layout)),
      unit_(unit),
      holder_(layout_->map.GetSlot(PieceId::ForUnit(unit))),
      claim_(std::move(claim)),
      done_(std::move(done)),
      start_time_(loop_.Now()),
      timer_(loop_.CreateTimer([this] { OnTimerExpired(); })) {
  StartAttempt();
}

void UnitFetch::RaiseClaim(FetchClaim claim) {
  if (!claim.Outranks(claim_, loop_.Now())) return;
  const auto is_arriving = [](const Attempt& attempt) { return attempt.transfer->received_length() > 0; };
  if (!claim_.deadline && std::ranges::any_of(attempts_, is_arriving)) return;
  claim_ = std::move(claim);
  error_.reset();
  start_time_ = loop_.Now();
  attempts_.clear();
  asked_slots_ = 0;
  StartAttempt();
}

std::optional<SlotIndex> UnitFetch::ChooseAlternate(SlotMask avoided_slots) const {
  const StripeMap& map = layout_->map;
  if (std::popcount(asked_slots_ & ~GetSlotBit(holder_)) >= static_cast<int>(map.scheme.parity_count()))
    return std::nullopt;
  const SlotMask unusable_slots = avoided_slots | asked_slots_ | group_->GetUnreachableSlots();
  const SlotIndex planned_sender = ChooseAlternateSender(map, unit_, unusable_slots);
  // A node that only this gateway cannot reach still takes part in the chain of another.
  for (uint32_t offset = 0; offset < map.scheme.group_size(); ++offset) {
    const SlotIndex slot = (planned_sender + offset) % map.scheme.group_size();
    if (!HasSlot(unusable_slots, slot)) return slot;
  }
  return std::nullopt;
}

bool UnitFetch::StartAttempt() {
  const SlotMask excluded_slots = group_->UpdateExcludedSlots();
  SlotMask avoided_slots = excluded_slots | GetSlotBit(holder_);
  if (!layout_->map.scheme.CanTolerate(avoided_slots)) avoided_slots = GetSlotBit(holder_);
  std::optional<SlotIndex> sender;
  if (HasSlot(excluded_slots | asked_slots_, holder_)) sender = ChooseAlternate(avoided_slots);
  if (!sender && HasSlot(asked_slots_, holder_)) return false;

  proto::TransferRequest request;
  request.set_ticket(claim_.ticket);
  request.set_track(layout_->track);
  request.set_unit(unit_);
  if (claim_.deadline) request.set_deadline_ms(std::max<Duration>(*claim_.deadline - loop_.Now(), 0s) / 1ms);
  if (sender) request.set_avoided_slots(avoided_slots);
  const auto attempt = attempts_.emplace(attempts_.end());
  attempt->sender = sender.value_or(holder_);
  asked_slots_ |= GetSlotBit(attempt->sender);
  attempt->transfer.emplace(group_->GetLink(attempt->sender), std::move(request),
                            std::bind_front(&UnitFetch::HandleResult, this, attempt));
  round_start_time_.reset();
  timer_->StartAfter(kFirstRoundDelay);
  return true;
}

void UnitFetch::HandleResult(std::list<Attempt>::iterator attempt, Result<Buffer> data) {
  const SlotIndex sender = attempt->sender;
  attempts_.erase(attempt);
  round_start_time_.reset();
  const Manifest& manifest = layout_->manifest;
  if (data && (data->size() != manifest.unit_lengths[unit_] ||
               ComputeChecksum(data->span()) != manifest.unit_checksums[unit_])) {
    data = MakeError(ErrorCode::kUnavailable, "unit {} from slot {} does not match its checksum", unit_, sender);
  }
  // Only the holder reports a loss, and only after it has tried to reconstruct the unit.
  if (data || data.error().code == ErrorCode::kDataLoss || data.error().code == ErrorCode::kPermissionDenied)
    return std::exchange(done_, nullptr)(std::move(data));
  if (!error_ || !IsLastingError(*error_)) error_ = data.error();
  if (!attempts_.empty() || StartAttempt()) return;
  if (IsLastingError(*error_)) return std::exchange(done_, nullptr)(std::unexpected(*error_));
  timer_->StartAfter(backoff_.delay());
  backoff_.RecordAttempt(loop_.GenerateRandom());
}

void UnitFetch::OnTimerExpired() {
  const TimePoint now = loop_.Now();
  if (now >= start_time_ + kTimeout) {
    return std::exchange(
        done_, nullptr)(MakeError(ErrorCode::kUnavailable, "unit {} has not arrived from the nodes: {}", unit_,
                                  error_ ? error_->message : "they are late"));
  }
  if (attempts_.empty()) {
    asked_slots_ = 0;
    StartAttempt();
    return;
  }
  if (round_start_time_ && NeedsHedge()) {
    if (StartAttempt()) return;
    // Every sender has been asked. Those that have failed are asked again, since the remaining one may never answer.
    if (now >= start_time_ + kViewerBuffer) {
      asked_slots_ = 0;
      for (const Attempt& attempt : attempts_) asked_slots_ |= GetSlotBit(attempt.sender);
    }
  }
  Attempt& attempt = attempts_.back();
  NodeLink& link = group_->GetLink(attempt.sender);
  attempt.round_start_length = attempt.transfer->received_length();
  round_start_time_ = now;
  link.Probe();
  timer_->StartAfter(link.GetProbeTimeout());
}

bool UnitFetch::NeedsHedge() const {
  const TimePoint now = loop_.Now();
  const Attempt& attempt = attempts_.back();
  const NodeLink& link = group_->GetLink(attempt.sender);
  TransferEvidence evidence{.time_to_deadline = claim_.deadline.value_or(start_time_ + kStartDeadline) - now,
                            .has_answered = !link.IsSilent(),
                            .is_group_late = link.is_group_late()};
  const size_t received_length = attempt.transfer->received_length();
  if (received_length > attempt.round_start_length) {
    const auto missing_length = static_cast<double>(layout_->manifest.unit_lengths[unit_] - received_length);
    evidence.sender_time = FromSeconds(ToSeconds(now - *round_start_time_) * missing_length /
                                       static_cast<double>(received_length - attempt.round_start_length));
  }
  const bool is_path_suspect =
      !layout_->map.scheme.CanTolerate(group_->GetUnreachableSlots() | GetSlotBit(attempt.sender)) &&
      attempt.sender == holder_;
  return ShouldHedge(evidence, is_path_suspect, /*was_hedged=*/attempts_.size() > 1);
}

}  // namespace stripecast
