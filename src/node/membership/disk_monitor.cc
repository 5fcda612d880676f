#include "node/membership/disk_monitor.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"
#include "node/membership/membership_files.h"
#include "protocol/machine.h"

namespace stripecast {
namespace {

const std::string kProbePath = "disk.probe";
constexpr Duration kProbeInterval = 2s;
constexpr Duration kProbeTimeout = 30s;
// The number of consecutive probes that change the state, in either direction.
constexpr int kRequiredProbeCount = 2;

bool IndicatesFailure(const Error& error) {
  return error.code != ErrorCode::kResourceExhausted && error.code != ErrorCode::kUnavailable;
}

}  // namespace

DiskMonitor::DiskMonitor(NodeContext context, NodeId node_id, Callback<> on_change)
    : context_(context),
      node_id_(node_id),
      on_change_(std::move(on_change)),
      timeout_timer_(context.runtime.loop.CreateTimer([this] {
        PublishResult(MakeError(ErrorCode::kTimeout, "a write has not completed in {} s", ToSeconds(kProbeTimeout)));
      })) {
  tasks_.AddTask(ProbePeriodically());
}

Task<> DiskMonitor::ProbePeriodically() {
  for (int contrary_count = 0;;) {
    timeout_timer_->StartAfter(kProbeTimeout);
    auto result = co_await ProbeDisk();
    timeout_timer_->Cancel();
    if (!result && !IndicatesFailure(result.error())) result = {};
    contrary_count = result.has_value() == has_failed_ ? contrary_count + 1 : 0;
    if (contrary_count == kRequiredProbeCount) {
      contrary_count = 0;
      PublishResult(result);
    }
    co_await SleepFor(context_.runtime.loop, kProbeInterval);
  }
}

Task<> DiskMonitor::ProbeDisk() {
  // The page cache would hide whether the device still reads.
  if (has_failed_) co_await CallAsync(&Disk::EvictFile, context_.disk, kIdentityPath);
  auto result = co_await CallAsync(CheckIdentity, context_.disk, context_.keys.cluster_id, node_id_);
  is_readable_ = result || !IndicatesFailure(result.error());
  const Buffer content = Buffer::CopyFrom(AsBytes(FormatId(node_id_)));
  if (result) result = co_await CallAsync(&Disk::Write, context_.disk, kProbePath, uint64_t{0}, content);
  if (result) result = co_await CallAsync(&Disk::SyncFile, context_.disk, kProbePath);
  co_return result;
}

void DiskMonitor::PublishResult(const Result<>& result) {
  if (std::exchange(has_failed_, !result) == !result) return;
  if (result) {
    spdlog::info("the disk accepts writes again");
  } else {
    const NodeOptions& options = context_.options;
    spdlog::error("{} has failed: {}; {}", DescribeDisk(options.machine, options.disk, options.data_directory),
                  result.error().message, kFailedDiskRemedy);
  }
  on_change_();
}

}  // namespace stripecast
