#include "node/push/session_budgets.h"

namespace stripecast {
namespace {

constexpr double kMaxMessagesPerSecond = 100;
constexpr double kMaxMessageBurst = 500;
// The packets that open and close a connection.
constexpr double kMessagesPerSubscription = 4;
constexpr double kMaxDescriptionBytesPerSecond = 100e3;
constexpr double kMaxDescriptionBurst = 4e6;
constexpr size_t kMinLongDescriptionLength = 4 << 20;
constexpr double kLongDescriptionLinkShare = 0.1;
constexpr double kMaxSeeksPerSecond = 0.25;
constexpr double kMaxSeekBurst = 5;
constexpr Duration kSeekLoopDemotion = 2s;
constexpr Duration kCleanupInterval = 10s;

}  // namespace

SessionBudget::SessionBudget(TimePoint now)
    : messages_(kMaxMessagesPerSecond, kMaxMessageBurst, now), seeks_(kMaxSeeksPerSecond, kMaxSeekBurst, now) {}

Result<> SessionBudget::ChargeMessage(TimePoint now) { return ChargeMessages(1, now); }

Result<> SessionBudget::ChargeSubscription(bool needs_description, TimePoint now) {
  if (needs_description && description_bytes_ && description_bytes_->GetBalance(now) < 0) {
    return MakeError(ErrorCode::kResourceExhausted, "the viewer requests over {} bytes of timelines a second",
                     kMaxDescriptionBytesPerSecond);
  }
  return ChargeMessages(kMessagesPerSubscription, now);
}

void SessionBudget::ChargeDescription(size_t length, TimePoint now) {
  auto byte_count = static_cast<double>(length);
  if (!description_bytes_) {
    description_bytes_.emplace(kMaxDescriptionBytesPerSecond, kMaxDescriptionBurst, now);
    byte_count = std::min(byte_count, kMaxDescriptionBurst);
  }
  description_bytes_->Consume(byte_count, now);
}

Result<> SessionBudget::ChargeMessages(double count, TimePoint now) {
  if (messages_.GetBalance(now) < count) {
    return MakeError(ErrorCode::kResourceExhausted, "the viewer sends over {} messages a second",
                     kMaxMessagesPerSecond);
  }
  messages_.Consume(count, now);
  return {};
}

Duration SessionBudget::ChargeSeek(TimePoint now) {
  const double balance = seeks_.GetBalance(now);
  seeks_.Consume(std::min(balance, 1.0), now);
  return balance >= 1 ? Duration::zero() : kSeekLoopDemotion;
}

bool SessionBudget::IsFull(TimePoint now) const {
  return messages_.GetBalance(now) >= kMaxMessageBurst && seeks_.GetBalance(now) >= kMaxSeekBurst &&
         (!description_bytes_ || description_bytes_->GetBalance(now) >= kMaxDescriptionBurst);
}

std::shared_ptr<SessionBudget> SessionBudgets::GetBudget(const Key& key, TimePoint now) {
  if (now >= next_cleanup_time_) {
    next_cleanup_time_ = now + kCleanupInterval;
    absl::erase_if(budgets_,
                   [now](const auto& entry) { return entry.second.use_count() == 1 && entry.second->IsFull(now); });
  }
  std::shared_ptr<SessionBudget>& budget = budgets_[key];
  if (!budget) budget = std::make_shared<SessionBudget>(now);
  return budget;
}

bool SessionBudgets::TryAcquireDescription(size_t length, double link_bytes_per_second, TimePoint now) {
  if (length < kMinLongDescriptionLength) return true;
  if (now < next_long_description_time_) return false;
  next_long_description_time_ =
      now + FromSeconds(static_cast<double>(length) / (kLongDescriptionLinkShare * link_bytes_per_second));
  return true;
}

}  // namespace stripecast
