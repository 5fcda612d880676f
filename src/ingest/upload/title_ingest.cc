#include <spdlog/spdlog.h>

#include "base/quote.h"
#include "base/sha256.h"
#include "ingest/title_operations.h"
#include "ingest/upload/rendition_info.h"
#include "ingest/upload/rendition_upload.h"
#include "io/loop_tasks.h"
#include "protocol/group_config.h"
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
// RFC 8216 lets renditions differ by one segment.
constexpr Duration kMaxRenditionDurationDifference = 2s;

void WarnOfUnequalDurations(IngestResult& result) {
  const auto [shortest, longest] =
      std::ranges::minmax_element(result.title.renditions(), {}, &proto::RenditionInfo::duration_us);
  if (shortest == longest) return;
  const Duration difference(longest->duration_us() - shortest->duration_us());
  if (difference <= kMaxRenditionDurationDifference) return;
  result.warnings.push_back(fmt::format(
      "the renditions' durations differ by {:.0f} s, but players switch between them as encodes of one film",
      ToSeconds(difference)));
}

// Saves one title. Each attempt begins an ingest in the catalog, uploads and prepares every rendition, and publishes.
class Ingest {
 public:
  Ingest(const TitleContext& context, const IngestRequest& request) : context_(context), request_(request) {
    begin_request_.set_name(request.name);
    begin_request_.set_rendition_count(request.renditions.size());
    begin_request_.set_replace(request.replace);
  }

  Task<IngestResult> RunAttempts() {
    Result<IngestResult> result;
    for (; failure_count_ < kMaxAttemptCount; ++failure_count_) {
      if (!result) spdlog::warn("retrying the ingest of {}: {}", QuoteText(request_.name), result.error().message);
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
      result = co_await WriteAndPublish(*grant);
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
    sources_.clear();
    begin_request_.clear_estimated_bytes();
    for (const UnitSourceFactory& factory : request_.renditions) {
      auto source = co_await ComputeOnWorker(context_.loop, factory);
      if (!source) co_return ForwardError(source);
      begin_request_.set_estimated_bytes(begin_request_.estimated_bytes() + (*source)->EstimateLength());
      sources_.push_back(std::move(*source));
    }

    auto grant = co_await RequestGrant();
    if (!grant && grant.error().code == ErrorCode::kAlreadyExists && begin_request_.source_sha256s().empty()) {
      for (const UnitSourceFactory& factory : request_.renditions) {
        const auto digest = co_await HashOnWorker(factory);
        if (!digest) co_return ForwardError(digest);
        begin_request_.add_source_sha256s(*digest);
      }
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

  Task<std::string> HashOnWorker(const UnitSourceFactory& factory) {
    return ComputeOnWorker(context_.loop, [factory] {
      const auto source = factory();
      return source ? HashSource(**source) : ForwardError(source);
    });
  }

  // The results are not needed: an aborted ingest fails at its next write or at its publish.
  Task<> RenewPeriodically(const proto::IngestGrant& grant) {
    while (true) {
      co_await SleepFor(context_.loop, kIngestRenewalInterval);
      context_.catalog.RenewIngest(grant, [](const Result<>&) {});
    }
  }

  // Returns the manifest of rendition `index` of `title` from any node that has it.
  Task<Manifest> FetchSavedManifest(const proto::TitleLocation& title, int index) {
    for (const proto::ReplicaLocation& location : title.replicas()) {
      if (std::cmp_not_equal(location.replica().rendition(), index) || !IsValidLocation(location)) continue;
      ReplicaReader reader(context_.loop, context_.nodes, location);
      const auto bytes = co_await reader.FetchManifest(title.title().renditions(index).manifest_sha256());
      if (bytes) co_return Manifest::Parse(bytes->span());
    }
    co_return MakeError(ErrorCode::kUnavailable, "no node has the manifest of rendition {}", index);
  }

  // Makes `manifest` that of the damaged `title` if their units are equal. Returns whether it then has all subtitles
  // of that rendition.
  Task<bool> ReconcileManifest(const proto::TitleLocation& title, int index, Manifest& manifest, IngestResult& result) {
    if (index >= title.title().renditions_size()) co_return false;
    if (ComputeSha256(AsBytes(manifest.Serialize())) == title.title().renditions(index).manifest_sha256()) {
      co_return true;
    }
    auto saved = co_await FetchSavedManifest(title, index);
    if (!saved) co_return false;
    if (saved->sha256 != manifest.sha256 || saved->unit_lengths != manifest.unit_lengths) {
      co_return request_.keeps_subtitles&& request_.keeps_subtitles(*saved, manifest);
    }
    manifest = std::move(*saved);
    result.has_saved_manifest = true;
    co_return true;
  }

  void RecordPublishAttempt(const proto::IngestGrant& grant, const proto::PublishIngestRequest& request) {
    if (!begin_request_.has_retried_publish()) {
      begin_request_.mutable_retried_publish()->set_last_version(grant.last_version());
    }
    proto::RetriedPublish& retry = *begin_request_.mutable_retried_publish();
    retry.set_ingest_id(grant.ingest_id());
    retry.clear_manifest_sha256s();
    for (const auto& rendition : request.renditions()) retry.add_manifest_sha256s(rendition.manifest_sha256());
  }

  Task<IngestResult> WriteAndPublish(const proto::IngestGrant& grant) {
    const auto renewal = RenewPeriodically(grant);
    proto::TitleLocation damaged_title;
    if (!request_.replace && !begin_request_.source_sha256s().empty()) {
      auto located =
          co_await CallAsync<proto::TitleLocation>(&CatalogApi::LocateTitle, context_.catalog, request_.name);
      if (!located && located.error().code != ErrorCode::kNotFound) co_return ForwardError(located);
      if (located) damaged_title = std::move(*located);
    }
    const std::function<void(size_t)> on_written = [this, done_bytes = uint64_t{0}](size_t length) mutable {
      done_bytes += length;
      if (request_.on_progress)
        request_.on_progress(done_bytes, std::max(done_bytes, begin_request_.estimated_bytes()));
    };
    IngestResult result;
    proto::PublishIngestRequest publish_request;
    publish_request.set_superseded_version(damaged_title.title().version());
    for (int index = 0; std::cmp_less(index, sources_.size()); ++index) {
      proto::ReplicaLocation location;
      *location.mutable_group() = grant.group();
      if (index < grant.replicas_size()) *location.mutable_replica() = grant.replicas(index);
      if (!IsValidLocation(location)) {
        co_return MakeError(ErrorCode::kInternal, "the head-end granted no valid replica for rendition {}", index);
      }

      ReplicaWriter writer(context_.loop, context_.nodes, location);
      auto rendition = co_await UploadRendition(context_.loop, std::move(sources_[index]), writer, on_written);
      has_source_failed_ = !rendition && !writer.has_failed();
      if (!rendition) co_return ForwardError(rendition);
      const auto keeps_subtitles = co_await ReconcileManifest(damaged_title, index, rendition->manifest, result);
      if (!*keeps_subtitles) publish_request.clear_superseded_version();
      const auto prepared = co_await writer.PrepareReplica(rendition->manifest);
      if (!prepared) co_return ForwardError(prepared);

      const SourceSummary& summary = rendition->summary;
      proto::RenditionInfo& info = *publish_request.add_renditions();
      info = SummarizeRendition(rendition->manifest, GetErasureScheme(location.replica()));
      if (!summary.source_sha256.empty()) info.set_source_sha256(summary.source_sha256);
      for (const std::string& warning : summary.warnings) {
        result.warnings.push_back(sources_.size() == 1 ? warning : fmt::format("rendition {}: {}", index, warning));
      }
    }

    RecordPublishAttempt(grant, publish_request);
    auto title =
        co_await CallAsync<proto::TitleInfo>(&CatalogApi::PublishIngest, context_.catalog, grant, publish_request);
    if (!title) co_return ForwardError(title);
    result.title = std::move(*title);
    WarnOfUnequalDurations(result);
    co_return result;
  }

  const TitleContext& context_;
  const IngestRequest& request_;
  proto::BeginIngestRequest begin_request_;
  std::vector<std::shared_ptr<UnitSource>> sources_;
  int failure_count_ = 0;
  bool has_source_failed_ = false;
};

}  // namespace

Task<IngestResult> RunIngest(const TitleContext& context, IngestRequest request) {
  Ingest ingest(context, request);
  co_return co_await ingest.RunAttempts();
}

}  // namespace stripecast
