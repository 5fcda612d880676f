#include "ingest/upload/ingest_attempt.h"

#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "ingest/upload/change_confirmation.h"
#include "io/loop_tasks.h"
#include "protocol/replica_reader.h"

namespace stripecast {
namespace {

constexpr int kMaxAttemptCount = 4;
constexpr Duration kFirstGrantTimeout = 15s;
// Outlasts the assignment of a spare.
constexpr Duration kRetryGrantTimeout = 30s;
// How long a retry waits for another group, times the square of the failure count. It also lets the head-end notice a
// failed node before the same group is tried again.
constexpr Duration kOtherGroupTimeout = 2s;

class Ingest {
 public:
  Ingest(const TitleContext& context, proto::BeginIngestRequest request, IngestContent& content,
         ProgressObserver on_progress, std::function<Task<>()> prepare_publication)
      : context_(context),
        begin_request_(std::move(request)),
        content_(content),
        on_progress_(std::move(on_progress)),
        prepare_publication_(std::move(prepare_publication)) {}

  Task<IngestResult> RunAttempts() {
    Result<IngestResult> result;
    for (; failure_count_ < kMaxAttemptCount; ++failure_count_) {
      if (!result)
        spdlog::warn("retrying the ingest of {}: {}", QuoteText(begin_request_.name()), result.error().message);
      const auto grant = co_await BeginAttempt();
      if (!grant && result) co_return ForwardError(grant);
      if (!grant) co_return MakeError(result.error().code, "{}; {}", result.error().message, grant.error().message);
      if (grant->has_existing_title()) {
        co_return IngestResult{.title = grant->existing_title(),
                               .was_already_saved = !begin_request_.has_retried_publish(),
                               .has_saved_manifest = true};
      }

      if (grant->last_version() <= begin_request_.retried_publish().last_version()) {
        begin_request_.clear_retried_publish();  // It has had no effect, and the grant has aborted it.
      }
      const auto damaged_title = co_await LocateDamagedTitle();
      if (damaged_title && damaged_title->has_title() && content_.AdoptLayout(damaged_title->title())) {
        co_await CallAsync(&CatalogApi::AbortIngest, context_.catalog, *grant);
        --failure_count_;
        continue;
      }
      if (!damaged_title) result = ForwardError(damaged_title);
      if (damaged_title) result = co_await WriteAndPublish(*grant, *damaged_title);
      if (result) break;
      // A publish whose response was lost may have succeeded. The abort then does nothing, and the next attempt finds
      // the title by `retried_publish`.
      co_await CallAsync(&CatalogApi::AbortIngest, context_.catalog, *grant);
      // Another client has published the name first, possibly from the same sources.
      if (result.error().code == ErrorCode::kAlreadyExists && begin_request_.source_sha256s().empty()) {
        begin_request_.clear_retried_publish();
        continue;
      }
      if (!IsClusterFailure(result.error())) break;
      begin_request_.add_excluded_groups(grant->group().group());
    }
    co_return result;
  }

 private:
  [[nodiscard]] bool IsClusterFailure(const Error& error) const {
    return !has_source_failed_ && error.code != ErrorCode::kAlreadyExists &&
           error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kUnauthenticated &&
           error.code != ErrorCode::kPermissionDenied;
  }

  Task<proto::IngestGrant> BeginAttempt() {
    begin_request_.clear_estimated_bytes();
    begin_request_.clear_track_count();
    const auto opened = co_await content_.OpenSources(begin_request_);
    if (!opened) co_return ForwardError(opened);

    auto grant = co_await RequestGrant();
    if (!grant && grant.error().code == ErrorCode::kAlreadyExists && begin_request_.source_sha256s().empty()) {
      const auto digests = co_await content_.HashSources();
      if (!digests) co_return ForwardError(digests);
      begin_request_.mutable_source_sha256s()->Add(digests->begin(), digests->end());
      grant = co_await RequestGrant();
    }
    if (!grant && grant.error().code != ErrorCode::kAlreadyExists && !begin_request_.excluded_groups().empty()) {
      begin_request_.clear_excluded_groups();
      grant = co_await RequestGrant();
    }
    co_return grant;
  }

  Task<proto::IngestGrant> RequestGrant() {
    Duration timeout = failure_count_ == 0 ? kFirstGrantTimeout : kRetryGrantTimeout;
    if (!begin_request_.excluded_groups().empty()) timeout = kOtherGroupTimeout * failure_count_ * failure_count_;
    return CallAsync<proto::IngestGrant>(&CatalogApi::BeginIngest, context_.catalog, begin_request_, timeout);
  }

  // The results are not needed: an aborted ingest fails at its next write or at its publish.
  Task<> RenewPeriodically(const proto::IngestGrant& grant) {
    while (true) {
      co_await SleepFor(context_.loop, kIngestRenewalInterval);
      context_.catalog.RenewIngest(grant, [](const Result<>&) {});
    }
  }

  // Returns an empty location unless the ingest is a repair.
  Task<proto::TitleLocation> LocateDamagedTitle() {
    if (begin_request_.replace() || begin_request_.source_sha256s().empty()) co_return {};
    auto located =
        co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context_.catalog, begin_request_.name());
    if (!located && located.error().code == ErrorCode::kNotFound) co_return {};
    co_return located;
  }

  void RecordPublishAttempt(const proto::IngestGrant& grant, const proto::PublishIngestRequest& request) {
    if (!begin_request_.has_retried_publish()) {
      begin_request_.mutable_retried_publish()->set_last_version(grant.last_version());
    }
    proto::RetriedPublish& retry = *begin_request_.mutable_retried_publish();
    retry.set_ingest_id(grant.ingest_id());
    retry.clear_manifest_sha256s();
    for (const auto& track : request.tracks()) retry.add_manifest_sha256s(track.storage().manifest_sha256());
    if (!request.tracks().empty()) return;
    for (const auto& rendition : request.renditions()) retry.add_manifest_sha256s(rendition.manifest_sha256());
  }

  Task<IngestResult> WriteAndPublish(const proto::IngestGrant& grant, proto::TitleLocation damaged_title) {
    const auto renewal = RenewPeriodically(grant);
    uint64_t done_bytes = 0;
    IngestAttempt attempt(context_, grant, std::move(damaged_title), [&](size_t length) {
      done_bytes += length;
      if (on_progress_) on_progress_(done_bytes, std::max(done_bytes, begin_request_.estimated_bytes()));
    });
    const auto request = co_await content_.UploadReplicas(attempt);
    has_source_failed_ = !request && !attempt.HasClusterFailed();
    if (!request) co_return ForwardError(request);
    if (request->renditions().empty() && request->tracks().empty()) {
      co_await CallAsync(&CatalogApi::AbortIngest, context_.catalog, grant);
      attempt.result().was_already_saved = true;
      co_return std::move(attempt.result());
    }

    if (prepare_publication_) {
      const Result<> prepared = co_await prepare_publication_();
      if (!prepared) co_return ForwardError(prepared);
    }
    // The base makes a repetition fail, and its caller then looks at the title.
    if (begin_request_.base_version() == 0) RecordPublishAttempt(grant, *request);
    const auto publish = [&] {
      return CallAsync<proto::TitleInfo>(&CatalogApi::PublishIngest, context_.catalog, grant, *request);
    };
    // A new title has no prepared copies.
    const Task<proto::TitleInfo> publication =
        grant.last_version() == 0 ? publish() : SendAfterPreparedCopies(context_, grant.name(), publish);
    auto title = co_await publication;
    if (!title) co_return ForwardError(title);
    attempt.result().title = std::move(*title);
    co_return std::move(attempt.result());
  }

  const TitleContext& context_;
  proto::BeginIngestRequest begin_request_;
  IngestContent& content_;
  ProgressObserver on_progress_;
  std::function<Task<>()> prepare_publication_;
  int failure_count_ = 0;
  bool has_source_failed_ = false;
};

}  // namespace

Task<std::vector<ReplicaWriter*>> IngestAttempt::OpenReplicas(size_t count) {
  const size_t end_index = writers_.size() + count;
  if (std::cmp_greater(end_index, grant_.replicas_size())) {
    const auto grant = co_await CallAsync<proto::IngestGrant>(&CatalogApi::AddIngestReplicas, context_.catalog, grant_,
                                                              static_cast<uint32_t>(end_index));
    has_cluster_failed_ |= !grant;
    if (!grant) co_return ForwardError(grant);
    *grant_.mutable_replicas() = grant->replicas();
  }
  std::vector<ReplicaWriter*> writers;
  for (auto index = static_cast<int>(writers_.size()); writers.size() < count; ++index) {
    proto::ReplicaLocation location;
    *location.mutable_group() = grant_.group();
    if (index < grant_.replicas_size()) *location.mutable_replica() = grant_.replicas(index);
    if (!IsValidLocation(location)) {
      RecordClusterFailure();
      co_return MakeError(ErrorCode::kInternal, "replica {} of the head-end's grant is missing or invalid", index);
    }
    writers.push_back(&writers_.emplace_back(context_.loop, context_.nodes, std::move(location)));
  }
  co_return writers;
}

bool IngestAttempt::HasClusterFailed() const {
  return has_cluster_failed_ || std::ranges::any_of(writers_, &ReplicaWriter::has_failed);
}

Task<IngestResult> RunIngestAttempts(const TitleContext& context, proto::BeginIngestRequest request,
                                     IngestContent& content, ProgressObserver on_progress,
                                     std::function<Task<>()> prepare_publication) {
  Ingest ingest(context, std::move(request), content, std::move(on_progress), std::move(prepare_publication));
  co_return co_await ingest.RunAttempts();
}

}  // namespace stripecast
