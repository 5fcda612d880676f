#include "tools/load/http/transfer_policy.h"

#include <algorithm>

namespace stripecast {
namespace {

constexpr uint32_t kMaxDoublingCount = 3;
constexpr double kMinProgressBytes = 32768;
constexpr Duration kMinRetryDelay = 100ms;
constexpr double kSlowSenderShare = 1.0 / 3;
constexpr Duration kRaceWinnerTrial = 400ms;

void RemoveAttempt(std::vector<Attempt>& attempts, uint32_t number) {
  std::erase_if(attempts, [number](const Attempt& attempt) { return attempt.number == number; });
}

}  // namespace

bool TransferPolicy::IsOpen(uint32_t number) const { return std::ranges::count(open_, number, &Attempt::number) > 0; }

TimePoint TransferPolicy::GetNextAttemptTime() const {
  if (has_latest_failed_ && FindUnaskedSource()) return activity_time_;
  if (open_.empty()) return activity_time_ + (kMinRetryDelay * (1 << std::min(round_count_, kMaxDoublingCount)));
  const Duration timeout = std::max(goal_.silence_timeout, GetMinProgressTime());
  const TimePoint silence_time = std::max(activity_time_ + (timeout * (1 << doubling_count_)), GetLatestFailoverTime());
  return has_sender_won_race_ ? std::min(silence_time, GetReplacementTime()) : silence_time;
}

Attempt TransferPolicy::StartAttempt(TimePoint now) {
  if (has_sender_won_race_) ReplaceSlowSender(now);
  std::optional<Source> source = FindUnaskedSource();
  if (!source) {
    asked_servers_.clear();
    ++round_count_;
    if (!open_.empty()) DoubleTimeout();
    source = list_sources_().front();
  }
  std::erase_if(open_, [&, count = 0](const Attempt& other) mutable {
    return other.source.server == source->server && count++ > 0;
  });
  asked_servers_.push_back(source->server.get());
  suspects_.push_back(open_.emplace_back(attempt_count_++, std::move(*source)));
  activity_time_ = now;
  has_latest_failed_ = false;
  return open_.back();
}

void TransferPolicy::RecordFailure(const Attempt& attempt, Failure failure, TimePoint now) {
  if (attempt.number == open_.back().number) {
    has_latest_failed_ = true;
    activity_time_ = now;
  }
  RemoveAttempt(open_, attempt.number);
  const bool is_alternate = attempt.source.role == Source::Role::kAlternate;
  if (failure == Failure::kRejected || (failure == Failure::kUnavailable && is_alternate))
    RemoveAttempt(suspects_, attempt.number);
}

std::vector<Source> TransferPolicy::RecordBytes(const Attempt& attempt, size_t byte_count, TimePoint now) {
  std::vector<Source> suspected;
  for (const Attempt& other : suspects_) {
    if (other.number < attempt.number && other.source.server != attempt.source.server)
      suspected.push_back(other.source);
  }
  const bool has_won_race = attempt.number != open_.back().number;
  if (has_won_race) DoubleTimeout();
  if (std::exchange(sender_number_, attempt.number) == attempt.number && !has_won_race) {
    sender_byte_count_ += byte_count;
  } else {
    sender_start_time_ = now;
    sender_byte_count_ = 0;
    has_sender_won_race_ = has_won_race;
  }
  open_.assign(1, attempt);
  suspects_.assign(1, attempt);
  asked_servers_.assign(1, attempt.source.server.get());
  received_length_ += byte_count;
  activity_time_ = now;
  has_latest_failed_ = false;
  round_count_ = 0;
  ReplaceSlowSender(now);
  return suspected;
}

std::optional<Source> TransferPolicy::FindUnaskedSource() const {
  for (Source& source : list_sources_()) {
    if (std::ranges::count(asked_servers_, source.server.get()) == 0) return std::move(source);
  }
  return std::nullopt;
}

double TransferPolicy::GetRemainingLength() const {
  return static_cast<double>(goal_.expected_length - std::min(goal_.expected_length, received_length_));
}

TimePoint TransferPolicy::GetLatestFailoverTime() const {
  if (!goal_.deadline) return TimePoint::min();
  return *goal_.deadline - FromSeconds(GetRemainingLength() / goal_.downlink_bytes_per_second) - kFailoverSlack;
}

Duration TransferPolicy::GetMinProgressTime() const {
  return FromSeconds(kMinProgressBytes / goal_.downlink_bytes_per_second);
}

TimePoint TransferPolicy::GetReplacementTime() const {
  const bool is_alone = open_.size() == 1 && open_.front().number == sender_number_;
  if (!is_alone || has_replaced_slow_sender_ || GetRemainingLength() == 0) return TimePoint::max();
  const double min_rate = std::min(kSlowSenderShare * goal_.downlink_bytes_per_second,
                                   GetRemainingLength() / ToSeconds(kFailoverSlack / (goal_.deadline ? 2 : 1)));
  const Duration trial =
      std::max({has_sender_won_race_ ? kRaceWinnerTrial : goal_.silence_timeout, GetMinProgressTime(),
                FromSeconds(static_cast<double>(sender_byte_count_) / min_rate)});
  // Most reads end here, without listing the sources.
  const TimePoint time = std::max(sender_start_time_ + trial, GetLatestFailoverTime());
  if (!has_sender_won_race_ && time > activity_time_) return time;
  return FindUnaskedSource() ? time : TimePoint::max();
}

void TransferPolicy::ReplaceSlowSender(TimePoint now) {
  if (now < GetReplacementTime()) return;
  has_replaced_slow_sender_ = true;
  RecordFailure(Attempt(open_.front()), Failure::kRejected, now);
}

void TransferPolicy::DoubleTimeout() { doubling_count_ = std::min(doubling_count_ + 1, kMaxDoublingCount); }

}  // namespace stripecast
