#include "node/storage/scrub_schedule.h"

#include <absl/strings/numbers.h>

#include "base/hash.h"
#include "io/loop_tasks.h"
#include "node/storage/record_file.h"

namespace stripecast {
namespace {

const std::string kCursorPath = "scrub.cursor";
constexpr std::string_view kCursorFormat = "stripecast-scrub";
constexpr Duration kMaxSchedulingPeriod = 60s;

}  // namespace

ScrubSchedule::ScrubSchedule(const StorageContext& context, Scrubber& scrubber)
    : context_(context), scrubber_(scrubber) {
  tasks_.AddTask(ScrubPeriodically());
}

Task<> ScrubSchedule::ScrubPeriodically() {
  const Duration interval = std::max<Duration>(context_.node.options.scrub_interval, 1s);
  const Duration period = std::min(interval / 8, kMaxSchedulingPeriod);
  const uint64_t seed = std::to_underlying(context_.membership.GetNodeId());
  const auto get_time = [this] { return Duration(context_.loop.GetWallTime().time_since_epoch()); };
  const auto stored_cursor = co_await LoadCursor();
  Duration cursor = stored_cursor.value_or(get_time());
  if (!stored_cursor) co_await StoreCursor(cursor);
  while (true) {
    co_await SleepFor(context_.loop, period);
    // One interval covers every replica. A clock that was set back repeats scrubs rather than skips them.
    const Duration time = get_time();
    cursor = std::clamp(cursor, time - interval, time);
    std::set<std::pair<Duration, ReplicaId>> due_scrubs;
    for (const auto& [file, size] : context_.directory.file_sizes()) {
      const Duration phase(MixHash(seed, std::to_underlying(file.key.id)) % interval.count());
      const Duration due_time = time - ((time + phase) % interval);
      if (due_time > cursor) due_scrubs.emplace(due_time, file.key.id);
    }
    TimePoint store_time = context_.loop.Now() + period;
    for (const auto& [due_time, id] : due_scrubs) {
      const auto scrubbed = co_await scrubber_.ScrubReplica(id, BackgroundClass::kIdle, ScrubDepth::kChangedQParities);
      if (!scrubbed) scrubber_.QueueVerification(id);  // Which is retried until it succeeds.
      if (context_.loop.Now() < store_time) continue;
      co_await StoreCursor(due_time - 1us);
      store_time = context_.loop.Now() + period;
    }
    cursor = time;
    if (!due_scrubs.empty()) co_await StoreCursor(cursor);
  }
}

Task<Duration> ScrubSchedule::LoadCursor() {
  const auto bytes = co_await CallAsync<Buffer>(&Disk::ReadFile, context_.node.disk, kCursorPath);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) co_return ForwardError(bytes);
  // A damaged cursor makes every scrub due.
  const auto file = ParseRecordFile(bytes ? bytes->span() : ByteSpan(), kCursorFormat);
  int64_t unix_us = 0;
  const bool is_intact = file && file->records.size() == 1 && absl::SimpleAtoi(std::string(file->records[0]), &unix_us);
  co_return is_intact ? Duration(unix_us) : Duration::zero();
}

Task<> ScrubSchedule::StoreCursor(Duration time) {
  std::string file = EncodeFileHeader(kCursorFormat);
  AppendRecord(std::to_string(time.count()), file);
  return CallAsync(ReplaceFile, context_.node.disk, kCursorPath, Buffer::CopyFrom(AsBytes(file)));
}

}  // namespace stripecast
