#pragma once

#include "base/ids.h"
#include "protocol/deadlines.h"
#include "tools/load/http/http_exchange.h"

// The rules of web/loader/transfer_policy.ts, which has their reasons. Change both together.
namespace stripecast {

struct Source {
  enum class Role : uint8_t { kHolder, kAlternate, kGateway };

  ServerHandle server;
  Role role = Role::kGateway;
  SlotIndex slot = 0;
  SlotMask avoided_slots = 0;
};

// The attempts of a transfer are numbered from 0.
struct Attempt {
  uint32_t number = 0;
  Source source;
};

struct TransferGoal {
  std::optional<TimePoint> deadline;
  uint64_t expected_length = 0;
  double downlink_bytes_per_second = 0;
  Duration silence_timeout = kSilenceTimeout;
};

class TransferPolicy {
 public:
  enum class Failure : uint8_t { kUnreachable, kUnavailable, kRejected };

  TransferPolicy(TransferGoal goal, std::function<std::vector<Source>()> list_sources)
      : goal_(goal), list_sources_(std::move(list_sources)) {}

  // An attempt that is not listed here has failed or is cancelled.
  [[nodiscard]] const std::vector<Attempt>& open_attempts() const { return open_; }
  [[nodiscard]] bool IsOpen(uint32_t number) const;
  [[nodiscard]] TimePoint GetNextAttemptTime() const;
  Attempt StartAttempt(TimePoint now);
  void RecordFailure(const Attempt& attempt, Failure failure, TimePoint now);
  // Returns the sources that are now suspected.
  std::vector<Source> RecordBytes(const Attempt& attempt, size_t byte_count, TimePoint now);

 private:
  [[nodiscard]] std::optional<Source> FindUnaskedSource() const;
  [[nodiscard]] double GetRemainingLength() const;
  [[nodiscard]] TimePoint GetLatestFailoverTime() const;
  [[nodiscard]] Duration GetMinProgressTime() const;
  [[nodiscard]] TimePoint GetReplacementTime() const;
  void ReplaceSlowSender(TimePoint now);
  void DoubleTimeout();

  TransferGoal goal_;
  std::function<std::vector<Source>()> list_sources_;
  std::vector<Attempt> open_;
  std::vector<Attempt> suspects_;
  std::vector<const HttpServerAddress*> asked_servers_;
  uint32_t attempt_count_ = 0;
  std::optional<uint32_t> sender_number_;
  TimePoint sender_start_time_;
  uint64_t sender_byte_count_ = 0;
  bool has_sender_won_race_ = false;
  uint64_t received_length_ = 0;
  TimePoint activity_time_;
  bool has_latest_failed_ = false;
  uint32_t round_count_ = 0;
  uint32_t doubling_count_ = 0;
  bool has_replaced_slow_sender_ = false;
};

class DownlinkEstimate {
 public:
  [[nodiscard]] double GetBytesPerSecond() const { return byte_count_ / duration_s_; }
  void RecordTransfer(uint64_t byte_count, Duration duration) {
    byte_count_ = (byte_count_ / 2) + static_cast<double>(byte_count);
    duration_s_ = (duration_s_ / 2) + ToSeconds(std::max<Duration>(duration, 1ms));
  }

 private:
  double byte_count_ = 125;
  double duration_s_ = 0.001;
};

}  // namespace stripecast
