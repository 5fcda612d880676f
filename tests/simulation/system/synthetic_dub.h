#pragma once

#include "ingest/upload/ingest_attempt.h"
#include "ingest/upload/track_info.h"
#include "ingest/upload/unit_pipeline.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {

// Adds the units of `content`, which must outlive it, to a title as a track of `kind`.
class SyntheticDub : public IngestContent {
 public:
  explicit SyntheticDub(const SyntheticTitle& content, proto::TrackInfo::Kind kind = proto::TrackInfo::AUDIO)
      : content_(content), kind_(kind) {}

  Task<> OpenSources(proto::BeginIngestRequest& request) override {
    request.set_track_count(1);
    co_return {};
  }

  Task<proto::PublishIngestRequest> UploadReplicas(IngestAttempt& attempt) override {
    const auto writers = co_await attempt.OpenReplicas(1);
    if (!writers) co_return ForwardError(writers);
    ReplicaWriter& writer = *writers->front();
    const auto part =
        co_await UploadPart(attempt.context().loop, content_.CreateSource(), writer, attempt.on_written());
    if (!part) co_return ForwardError(part);
    const auto prepared = co_await writer.PrepareReplica(part->manifest);
    if (!prepared) co_return ForwardError(prepared);
    proto::PublishIngestRequest request;
    proto::TrackInfo& track = *request.add_tracks() =
        SummarizeTrack(part->manifest, GetErasureScheme(writer.replica()));
    track.set_kind(kind_);
    request.add_track_replica_ids(writer.replica().replica_id());
    track_id_ = track.track_id();
    co_return request;
  }

  [[nodiscard]] uint64_t track_id() const { return track_id_; }

 private:
  const SyntheticTitle& content_;
  proto::TrackInfo::Kind kind_;
  uint64_t track_id_ = 0;
};

}  // namespace stripecast
