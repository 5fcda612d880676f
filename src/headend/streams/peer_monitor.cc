#include "headend/streams/peer_monitor.h"

#include "protocol/stream_operation.pb.h"

namespace stripecast {
namespace {

constexpr Duration kExchangeInterval = 500ms;
constexpr Duration kStartupInterval = 20ms;
constexpr Duration kExchangeTimeout = 1s;

}  // namespace

PeerMonitor::PeerMonitor(StreamContext context, RpcServer& server)
    : context_(context),
      own_address_(server.GetAddress()),
      reading_time_(context.loop.Now()),
      timer_(context.loop.CreateTimer([this] { ExchangeReadings(); })) {
  server.AddMethod<proto::StartClockReading>(Role::kServer,
                                             [this](proto::StartClockReading reading, const RpcResponder& responder) {
                                               AdvanceStartClock(reading.unix_us());
                                               reading.set_unix_us(ReadStartClock());
                                               responder.Reply(reading);
                                             });
  timer_->StartAfter(kStartupInterval);
}

uint64_t PeerMonitor::ReadStartClock() {
  AdvanceStartClock(std::max<uint64_t>(reading_unix_us_ + 1, context_.loop.GetWallTime().time_since_epoch() / 1us));
  return reading_unix_us_;
}

void PeerMonitor::ObserveStartEpoch(uint64_t start_epoch) {
  if (start_epoch <= ReadStartClock()) return;
  AdvanceStartClock(start_epoch);
  ExchangeReadings();
}

void PeerMonitor::AdvanceStartClock(uint64_t unix_us) {
  const TimePoint now = context_.loop.Now();
  reading_unix_us_ = std::max<uint64_t>(unix_us, reading_unix_us_ + ((now - std::exchange(reading_time_, now)) / 1us));
}

void PeerMonitor::ExchangeReadings() {
  timer_->StartAfter(context_.cluster.IsLoaded() ? kExchangeInterval : kStartupInterval);
  const std::vector<proto::HeadendRecord> headends = context_.cluster.GetLiveHeadends();
  std::erase_if(unreachable_addresses_, [&headends](const std::string& address) {
    return std::ranges::count(headends, address, &proto::HeadendRecord::rpc_address) == 0;
  });
  proto::StartClockReading reading;
  reading.set_unix_us(ReadStartClock());
  for (const proto::HeadendRecord& headend : headends) {
    if (headend.rpc_address() == own_address_) continue;
    context_.rpc_client.Call<proto::StartClockReading>(
        headend.rpc_address(), reading, kExchangeTimeout,
        lifetime_.Bind([this, address = headend.rpc_address()](const Result<proto::StartClockReading>& answer) {
          if (!answer) return static_cast<void>(unreachable_addresses_.insert(address));
          unreachable_addresses_.erase(address);
          AdvanceStartClock(answer->unix_us());
        }));
  }
}

}  // namespace stripecast
