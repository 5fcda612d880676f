#include "node/push/throughput_probe.h"

#include "node/push/pause_meter.h"
#include "protocol/membership.pb.h"
#include "rpc/rpc_tasks.h"

namespace stripecast {
namespace {

// Long enough that a shaper's burst does not count as throughput.
constexpr Duration kCheckInterval = 250ms;
constexpr Duration kMaxDuration = 1s;
constexpr Duration kRpcTimeout = 30s;
constexpr uint64_t kReadLength = uint64_t{512} << 10;
constexpr size_t kMinSliceLength = 4096;

}  // namespace

ThroughputProbe::ThroughputProbe(const NodeContext& context, const Membership& membership, const ReplicaStore& store,
                                 DataPath& data_path)
    : loop_(context.runtime.loop),
      rpc_client_(context.rpc_client),
      membership_(membership),
      store_(store),
      data_path_(data_path),
      timer_(loop_.CreateTimer([this] { CheckRate(); })) {
  context.rpc_server.AddMethod<proto::ProbeThroughput>(
      Role::kServer,
      [](const proto::ProbeThroughput&, const RpcResponder& responder) { responder.Reply(proto::Empty()); });
}

void ThroughputProbe::Start(double bytes_per_second, Callback<bool> on_result) {
  if (on_result_ || senders_.running_count() > 0) return;
  files_ = store_.ListLayerFiles();
  if (files_.empty()) return on_result(true);
  bytes_per_second_ = bytes_per_second;
  on_result_ = std::move(on_result);
  // On a machine's slow link all nodes probe. One that borrowed would pass at the others' expense, and then lag again.
  data_path_.egress().set_is_limited_to_share(true);
  BeginMeasurement();
  for (const auto& slot : membership_.GetGroupConfig().slots()) {
    if (NodeId{slot.node_id()} != membership_.GetNodeId()) senders_.AddTask(SendToPeer(slot.internal_address()));
  }
}

Task<> ThroughputProbe::SendToPeer(std::string address) {
  const proto::ProbeThroughput request;
  Buffer data;
  size_t sent_length = 0;
  while (on_result_) {
    if (data.empty()) {
      const auto read = co_await ReadRandomRange();
      if (!read) co_return {};
      data = read->data.buffer;
    }
    // Slices grow with the bytes that have arrived, so that a slow link has no long queue ahead of its heartbeats.
    const size_t length =
        std::min(data.size(), data_path_.egress().LimitSliceLength(std::max(kMinSliceLength, sent_length / 2)));
    const Buffer slice = data.Slice(0, length);
    data = data.Slice(length, data.size() - length);
    co_await CallAsync(&EgressScheduler::Acquire, data_path_.egress(), length,
                       Priority{WorkClass::kRebuild, loop_.Now()});
    unconfirmed_bytes_ += length;
    const auto confirmed = co_await CallRpc(rpc_client_, address, request, kRpcTimeout, slice);
    unconfirmed_bytes_ -= length;
    if (!confirmed) co_return {};
    sent_length += length;
    confirmed_bytes_ += length;
  }
  co_return {};
}

Task<DiskRead> ThroughputProbe::ReadRandomRange() {
  const auto& [file, size] = files_[loop_.GenerateRandom() % files_.size()];
  const uint64_t length = std::min(size, kReadLength);
  const DiskScheduler::ReadRequest request{.path = file.GetPath(),
                                           .offset = loop_.GenerateRandom() % (size - length + 1),
                                           .length = length,
                                           .priority = {WorkClass::kRebuild, loop_.Now()}};
  return CallAsync<DiskRead>(&DiskScheduler::Read, data_path_.disk_scheduler(), request);
}

void ThroughputProbe::BeginMeasurement() {
  start_time_ = check_time_ = loop_.Now();
  confirmed_bytes_ = 0;
  initial_sent_bytes_ = data_path_.egress().GetSentByteCount() - static_cast<double>(unconfirmed_bytes_);
  timer_->StartAfter(kCheckInterval);
}

void ThroughputProbe::CheckRate() {
  // A pause of the process says nothing about its link or disk.
  if (loop_.Now() - std::exchange(check_time_, loop_.Now()) > kCheckInterval + PauseMeter::kMinPause)
    return BeginMeasurement();
  // A holder's count includes what it sends to any viewers that it still has. The other bytes of a former holder are
  // replies to its successor, which a socket's buffer accepts at any rate of the link.
  const double sent_bytes = membership_.GetSlot() ? data_path_.egress().GetSentByteCount() - initial_sent_bytes_ -
                                                        static_cast<double>(unconfirmed_bytes_)
                                                  : static_cast<double>(confirmed_bytes_);
  const Duration elapsed = loop_.Now() - start_time_;
  const bool has_passed = sent_bytes >= bytes_per_second_ * ToSeconds(elapsed);
  if (!has_passed && elapsed < kMaxDuration) return timer_->StartAfter(kCheckInterval);
  data_path_.egress().set_is_limited_to_share(false);
  std::exchange(on_result_, nullptr)(has_passed);
}

}  // namespace stripecast
