#include "headend/streams/peer_monitor.h"

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kExchangeInterval = 500ms;
constexpr Duration kStartupInterval = 20ms;
constexpr Duration kExchangeTimeout = 1s;
// By then, the first exchange has shown which peers are unreachable.
constexpr Duration kRestoreTimeout = kExchangeTimeout + (5 * kStartupInterval);

}  // namespace

PeerMonitor::PeerMonitor(StreamContext context, RpcServer& server)
    : context_(context),
      own_address_(server.GetAddress()),
      reading_time_(context.loop.Now()),
      timer_(context.loop.CreateTimer([this] { ExchangeReadings(); })) {
  server.AddMethod<proto::StartClockReading>(
      Role::kServer, [this](const proto::StartClockReading& reading, const RpcResponder& responder) {
        AdoptReading(reading);
        responder.Reply(MakeReading());
      });
  timer_->StartAfter(kStartupInterval);
}

uint64_t PeerMonitor::ReadStartClock() {
  AdvanceStartClock(std::max<uint64_t>(reading_unix_us_ + 1, context_.loop.GetWallTime().time_since_epoch() / 1us));
  return reading_unix_us_;
}

Task<uint64_t> PeerMonitor::IssueStartEpoch(TimePoint start_time) {
  const TimePoint deadline = context_.loop.Now() + kRestoreTimeout;
  while (!is_restored_ && context_.loop.Now() < deadline) co_await SleepFor(context_.loop, kStartupInterval);
  if (!is_restored_ && unreachable_addresses_.empty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the streams of every group are being recovered; retry, and start any nodes that are down");
  }
  co_return ReadStartClock() - ((context_.loop.Now() - start_time) / 1us);
}

void PeerMonitor::ObserveStartEpoch(uint64_t start_epoch) {
  if (std::exchange(is_restored_, true) && start_epoch <= ReadStartClock()) return;
  AdvanceStartClock(start_epoch);
  ExchangeReadings();
}

void PeerMonitor::AdvanceStartClock(uint64_t unix_us) {
  const TimePoint now = context_.loop.Now();
  reading_unix_us_ = std::max<uint64_t>(unix_us, reading_unix_us_ + ((now - std::exchange(reading_time_, now)) / 1us));
}

proto::StartClockReading PeerMonitor::MakeReading() {
  proto::StartClockReading reading;
  reading.set_unix_us(ReadStartClock());
  reading.set_is_restored(is_restored_);
  return reading;
}

void PeerMonitor::AdoptReading(const proto::StartClockReading& reading) {
  AdvanceStartClock(reading.unix_us());
  is_restored_ |= reading.is_restored();
}

void PeerMonitor::ExchangeReadings() {
  timer_->StartAfter(context_.cluster.IsLoaded() ? kExchangeInterval : kStartupInterval);
  const std::vector<proto::HeadendRecord> headends = context_.cluster.GetLiveHeadends();
  std::erase_if(unreachable_addresses_, [&headends](const std::string& address) {
    return std::ranges::count(headends, address, &proto::HeadendRecord::rpc_address) == 0;
  });
  const proto::StartClockReading reading = MakeReading();
  for (const proto::HeadendRecord& headend : headends) {
    if (headend.rpc_address() == own_address_) continue;
    context_.rpc_client.Call<proto::StartClockReading>(
        headend.rpc_address(), reading, kExchangeTimeout,
        lifetime_.Bind([this, address = headend.rpc_address()](const Result<proto::StartClockReading>& answer) {
          if (!answer) return static_cast<void>(unreachable_addresses_.insert(address));
          unreachable_addresses_.erase(address);
          AdoptReading(*answer);
        }));
  }
}

}  // namespace stripecast
