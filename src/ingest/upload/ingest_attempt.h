#pragma once

#include <deque>

#include "ingest/title_operations.h"
#include "ingest/upload/replica_writer.h"

namespace stripecast {

// The replicas of one grant, and what its upload has found.
class IngestAttempt {
 public:
  // `damaged_title` is the version that the ingest repairs, or empty. `on_written` receives lengths of source bytes.
  IngestAttempt(const TitleContext& context, proto::IngestGrant grant, proto::TitleLocation damaged_title,
                std::function<void(size_t)> on_written)
      : context_(context),
        grant_(std::move(grant)),
        damaged_title_(std::move(damaged_title)),
        on_written_(std::move(on_written)) {}

  // Returns the writers of the next `count` replicas, which live as long as the attempt. One call at a time.
  Task<std::vector<ReplicaWriter*>> OpenReplicas(size_t count);

  // A failure of the cluster is retried, and one of a source is not.
  void RecordClusterFailure() { has_cluster_failed_ = true; }
  [[nodiscard]] bool HasClusterFailed() const;

  [[nodiscard]] const TitleContext& context() const { return context_; }
  [[nodiscard]] const proto::IngestGrant& grant() const { return grant_; }
  [[nodiscard]] const proto::TitleLocation& damaged_title() const { return damaged_title_; }
  [[nodiscard]] const std::function<void(size_t)>& on_written() const { return on_written_; }
  [[nodiscard]] IngestResult& result() { return result_; }

 private:
  const TitleContext& context_;
  proto::IngestGrant grant_;
  proto::TitleLocation damaged_title_;
  std::function<void(size_t)> on_written_;
  std::deque<ReplicaWriter> writers_;
  IngestResult result_;
  bool has_cluster_failed_ = false;
};

// What an ingest stores.
class IngestContent {
 public:
  virtual ~IngestContent() = default;

  // Opens the sources for an attempt, and sets the counts and `estimated_bytes` of `request`.
  virtual Task<> OpenSources(proto::BeginIngestRequest& request) = 0;
  // Returns the source_sha256 of each rendition. It is called if the name exists.
  virtual Task<std::vector<std::string>> HashSources() { co_return {}; }
  // Makes later attempts store tracks or interleaved renditions, as the damaged `title` has, so that they can repair
  // it. Returns whether that is a change.
  virtual bool AdoptLayout(const proto::TitleInfo& /*title*/) { return false; }
  // Writes and prepares the replicas. A result without renditions and tracks is not published.
  virtual Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) = 0;
};

// Stores `content`. Each attempt begins an ingest in the catalog with `request`, uploads, and publishes. After a
// failure of the cluster it starts again, in another group if there is one.
Task<IngestResult> RunIngestAttempts(const TitleContext& context, proto::BeginIngestRequest request,
                                     IngestContent& content, ProgressObserver on_progress,
                                     std::function<Task<>()> prepare_publication = nullptr);

}  // namespace stripecast
