#include "tools/load/downlink.h"

#include <absl/container/inlined_vector.h>

#include <deque>

#include "base/token_bucket.h"
#include "io/net/connection_wrapper.h"

namespace stripecast {
namespace {

constexpr Duration kTurnDuration = 10ms;
constexpr double kMaxCatchUpSeconds = 0.5;

// Runs waiting readers in arrival order, each once the bytes of the earlier ones are paid for. A link keeps working
// while its host is busy, so the time for which a late event loop leaves data waiting lengthens the next turns. Idle
// time does not.
class ReadScheduler {
 public:
  ReadScheduler(EventLoop& loop, double bytes_per_second)
      : loop_(loop),
        turn_bytes_(1 + (bytes_per_second * ToSeconds(kTurnDuration))),
        bucket_(bytes_per_second, bytes_per_second * kMaxCatchUpSeconds, loop.Now()),
        timer_(loop.CreateTimer([this] { RunNextReader(); })) {}

  [[nodiscard]] size_t GetTurnBytes() const {
    const double share = bucket_.GetBalance(loop_.Now()) / static_cast<double>(readers_.size() + 1);
    return static_cast<size_t>(std::max(turn_bytes_, share));
  }

  void WaitForTurn(Callback<> reader) {
    if (readers_.empty() && !is_backlogged_) {
      bucket_.Consume(std::max(0.0, bucket_.GetBalance(loop_.Now()) - turn_bytes_), loop_.Now());
    }
    readers_.push_back(std::move(reader));
    if (readers_.size() == 1) ScheduleNextReader();
  }

  void RecordRead(size_t byte_count, bool is_backlogged) {
    is_backlogged_ = is_backlogged;
    bucket_.Consume(static_cast<double>(byte_count), loop_.Now());
    ScheduleNextReader();
  }

 private:
  void ScheduleNextReader() {
    if (!readers_.empty()) timer_->StartAfter(bucket_.GetDelay(0, loop_.Now()));
  }

  void RunNextReader() {
    Callback<> reader = std::move(readers_.front());
    readers_.pop_front();
    ScheduleNextReader();
    reader();
  }

  EventLoop& loop_;
  double turn_bytes_;
  bool is_backlogged_ = false;
  TokenBucket bucket_;
  std::deque<Callback<>> readers_;
  std::unique_ptr<Timer> timer_;
};

class DownlinkConnection final : public ConnectionWrapper {
 public:
  DownlinkConnection(std::unique_ptr<Connection> connection, std::shared_ptr<ReadScheduler> scheduler)
      : ConnectionWrapper(std::move(connection)), scheduler_(std::move(scheduler)) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    if (allowed_bytes_ == 0) return 0;
    absl::InlinedVector<MutableByteSpan, 4> prefix;
    size_t remaining_bytes = allowed_bytes_;
    for (const MutableByteSpan destination : destinations) {
      remaining_bytes -= prefix.emplace_back(destination.first(std::min(destination.size(), remaining_bytes))).size();
      if (remaining_bytes == 0) break;
    }
    Result<size_t> byte_count = inner()->Read(prefix);
    allowed_bytes_ -= byte_count.value_or(0);
    scheduler_->RecordRead(byte_count.value_or(0), /*is_backlogged=*/allowed_bytes_ == 0);
    return byte_count;
  }

  void WaitReadable(Callback<> on_ready) override {
    inner()->WaitReadable([this, on_ready = std::move(on_ready)]() mutable {
      scheduler_->WaitForTurn(lifetime_.Bind([this, on_ready = std::move(on_ready)]() mutable {
        allowed_bytes_ = scheduler_->GetTurnBytes();
        on_ready();
      }));
    });
  }

 private:
  std::shared_ptr<ReadScheduler> scheduler_;
  size_t allowed_bytes_ = 0;
  Lifetime lifetime_;
};

class DownlinkTransport final : public Transport {
 public:
  DownlinkTransport(Runtime runtime, double mbit)
      : transport_(runtime.transport), scheduler_(std::make_shared<ReadScheduler>(runtime.loop, mbit * 1e6 / 8)) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept) override {
    return transport_.Listen(address, std::move(on_accept));
  }
  std::unique_ptr<Connection> Connect(const std::string& address) override {
    return std::make_unique<DownlinkConnection>(transport_.Connect(address), scheduler_);
  }
  std::unique_ptr<Connection> ConnectWithTls(const std::string& address) override {
    return std::make_unique<DownlinkConnection>(transport_.ConnectWithTls(address), scheduler_);
  }

 private:
  Transport& transport_;
  std::shared_ptr<ReadScheduler> scheduler_;
};

}  // namespace

std::unique_ptr<Transport> CreateDownlinkTransport(Runtime runtime, double mbit) {
  return std::make_unique<DownlinkTransport>(runtime, mbit);
}

}  // namespace stripecast
