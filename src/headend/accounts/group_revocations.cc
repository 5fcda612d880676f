#include "headend/accounts/group_revocations.h"

#include <spdlog/spdlog.h>

#include "io/loop_tasks.h"

namespace stripecast {
namespace {

constexpr Duration kLoadRetryDelay = 100ms;
constexpr Duration kImportRetryDelay = 1s;
// Renews the import mark long before it expires.
constexpr Duration kReloadInterval = 6h;
constexpr size_t kImportBatchSize = 1000;

}  // namespace

GroupRevocations::GroupRevocations(StreamContext context, PositionQuorum& quorum) : context_(context), quorum_(quorum) {
  tasks_.AddTask(KeepLoaded());
}

const proto::GroupConfig& GroupRevocations::GetConfig() const {
  return context_.cluster.FindGroup(quorum_.fence().group())->config;
}

void GroupRevocations::StoreRevocation(const proto::StreamRecord& revocation, RecordCompletion done) {
  set_.AddRecord(revocation);
  quorum_.WriteRecord(revocation, std::move(done));
}

int64_t GroupRevocations::GetAdmissionIssueTime(std::string_view account) const {
  const int64_t revocation_unix_ms = set_.GetRevocationTime(account);
  const WallTime now = context_.loop.GetWallTime();
  // Only the clock can place the stream after a revocation that the group lacks.
  return has_all_revocations_ ? GetIssueTime(revocation_unix_ms, now) : GetNextRevocationTime(revocation_unix_ms, now);
}

Task<> GroupRevocations::KeepLoaded() {
  while (true) {
    const Result<> loaded = co_await LoadRevocations();
    if (loaded && !std::exchange(has_all_revocations_, true)) tasks_.AddTask(CopyUntilSuccess());
    set_.EraseExpired(context_.loop.GetWallTime());
    const Duration retry_delay = is_loaded_ ? kImportRetryDelay : kLoadRetryDelay;
    const Duration delay = loaded ? kReloadInterval : retry_delay;
    co_await SleepFor(context_.loop, delay);
  }
}

Task<> GroupRevocations::LoadRevocations() {
  const proto::StreamRecord mark = MakeImportMark(GetConfig(), context_.loop.GetWallTime());
  // After a read in this term, no earlier owner can complete a write.
  const auto fenced = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::ReadRecord, quorum_, GetStreamId(mark));
  if (!fenced) co_return ForwardError(fenced);
  proto::FindStreams request;
  request.set_matches_revocations(true);
  const auto read = co_await SearchGroup(context_, GetConfig(), request);
  if (!read) co_return ForwardError(read);
  set_.AddRecords(read->records);
  is_loaded_ = true;
  if (!HasAllRevocations(context_.cluster, GetConfig(), *read)) {
    const Result<> imported = co_await ImportRevocations();
    if (!imported) co_return imported;
  } else if (!read->records.contains(GetStreamId(mark))) {
    co_return {};
  }
  const auto marked = co_await CallAsync<proto::StreamRecord>(&PositionQuorum::WriteRecord, quorum_, mark);
  if (!marked) co_return ForwardError(marked);
  co_return {};
}

Task<> GroupRevocations::RevokeAllLinksIfLost() {
  // The other groups copy the record from the lowest one.
  if (context_.cluster.GetGroups().begin()->first != GetConfig().group()) {
    co_return MakeError(ErrorCode::kUnavailable, "no group that has all revocations is available");
  }
  const Result<> lost = co_await ConfirmRevocationsAreLost(context_);
  if (!lost) co_return lost;
  spdlog::warn("the revocations were lost with an abandoned group; revoking all URLs that have been signed so far");
  proto::StreamRecord revocation;
  revocation.mutable_ticket()->set_stream_id(std::to_underlying(GetAllLinksRevocationId()));
  revocation.set_link_revocation_unix_ms(
      GetNextRevocationTime(set_.GetRevocationTime(""), context_.loop.GetWallTime()));
  const auto stored = co_await CallAsync<proto::StreamRecord>(&GroupRevocations::StoreRevocation, this, revocation);
  co_return stored ? Result<>() : ForwardError(stored);
}

Task<> GroupRevocations::ImportRevocations() {
  // A majority of every group lists this one by then, so a revocation that the copy misses cannot succeed without it.
  if (auto complete = context_.catalog.CheckComplete(); !complete) co_return complete;
  const auto revocations = co_await ReadRevocations(context_, {});
  if (!revocations) co_return co_await RevokeAllLinksIfLost();
  co_return co_await StoreRevocations(*revocations);
}

Task<> GroupRevocations::CopyUntilSuccess() {
  while (true) {
    const Result<> copied = co_await CopyFromNextGroup();
    if (copied) co_return {};
    co_await SleepFor(context_.loop, kImportRetryDelay);
  }
}

Task<> GroupRevocations::CopyFromNextGroup() {
  const auto& groups = context_.cluster.GetGroups();
  if (groups.size() == 1) co_return {};
  const auto is_source = [this](const auto& entry) {
    return entry.first != GetConfig().group() && entry.second.IsReadable();
  };
  auto source = std::find_if(groups.upper_bound(GetConfig().group()), groups.end(), is_source);
  if (source == groups.end()) source = std::ranges::find_if(groups, is_source);
  if (source == groups.end()) co_return MakeError(ErrorCode::kUnavailable, "no other group is readable");
  proto::FindStreams request;
  request.set_matches_revocations(true);
  auto read = co_await SearchGroup(context_, source->second.config, request);
  if (!read) co_return ForwardError(read);
  std::erase_if(read->records, [this](const auto& entry) {
    return !RevokesUrls(entry.second) || entry.second.link_revocation_unix_ms() <= set_.FindTime(entry.first);
  });
  co_return co_await StoreRevocations(std::move(read->records));
}

Task<> GroupRevocations::StoreRevocations(StreamRecordMap revocations) {
  for (auto next = revocations.begin(); next != revocations.end();) {
    std::vector<Task<proto::StreamRecord>> writes;
    for (; next != revocations.end() && writes.size() < kImportBatchSize; ++next) {
      writes.push_back(CallAsync<proto::StreamRecord>(&GroupRevocations::StoreRevocation, this, next->second));
    }
    const auto written = co_await CollectResults(std::move(writes));
    if (!written) co_return ForwardError(written);
  }
  co_return {};
}

}  // namespace stripecast
