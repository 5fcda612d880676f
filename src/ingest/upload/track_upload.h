#pragma once

#include "ingest/export/export_writer.h"
#include "ingest/upload/ingest_attempt.h"
#include "ingest/upload/track_reader.h"

namespace stripecast {

// Uploads the tracks of one attempt, each audio and subtitle track once, and builds its publish request.
//
// Whether a source repeats earlier audio is known only after its last unit. If its first units are those of a known
// track, they are not sent, and the source is read again if the rest differs. Other audio is sent, and its replica is
// abandoned if it turns out to have the same samples.
class TrackUpload {
 public:
  // `base` is the version to which the tracks are added, and `base_manifests` has its intact tracks by their indexes.
  explicit TrackUpload(IngestAttempt& attempt, proto::TitleLocation base = {},
                       const std::map<uint32_t, Manifest>& base_manifests = {});

  // Uploads the video and audio of `reader`, and queues its subtitles. A source with video becomes a rendition.
  // `source_sha256`, unless it is empty, replaces the hash of that source.
  Task<SplitSummary> UploadSource(TrackReader& reader, std::string source_sha256 = "");
  // `tracks` are those of one source. Their units last for `duration`.
  void QueueSubtitles(std::vector<proto::SubtitleTrack> tracks, Duration duration);
  // Uploads a track whose units need no conversion: one that was stored before, or an auxiliary one.
  Task<> UploadStoredTrack(std::shared_ptr<UnitSource> source);
  // Call it once, last. It uploads the subtitles, which are thus the last tracks, and prepares all replicas.
  Task<> FinishUpload();

  // The base with the new tracks, their replicas and their exports, but without a new revision.
  [[nodiscard]] proto::TitleLocation& title() { return title_; }
  // Returns the indexes of the tracks that the next revision has.
  [[nodiscard]] std::vector<uint32_t> ListNextTracks() const;
  [[nodiscard]] proto::PublishIngestRequest MakePublishRequest() const;

 private:
  struct KnownTrack {
    Manifest manifest;
    proto::MediaDescription description;
  };

  struct Pass {
    std::vector<ReplicaWriter*> writers;  // Null for a track that is expected to be known.
    std::vector<KnownTrack> tracks;
    SplitSummary summary;
    ExportDigest export_digest;
  };

  struct QueuedSubtitles {
    proto::MediaDescription description;
    SourceUnit unit;
  };

  Task<Pass> UploadPass(TrackReader& reader, bool skips_known_audio);
  Task<std::vector<ReplicaWriter*>> OpenWriters(const TrackBatch& first_batch, bool skips_known_audio);
  // Returns, for each track of `pass`, the index of a known track with the same audio. No index occurs twice.
  [[nodiscard]] std::vector<std::optional<uint32_t>> FindKnownAudio(const Pass& pass) const;
  // Returns whether a rendition of the base has this source, but not the same `video`. An ingest aligns the sources of
  // a ladder with each other, so it may have given them other times than a later addition does.
  [[nodiscard]] bool HasSourceWithOtherTimes(const std::string& source_sha256, const KnownTrack& video) const;
  Task<> UploadSubtitles(QueuedSubtitles subtitles, ReplicaWriter& writer, Manifest& manifest);
  // Lists the track that `writer` has received, and starts to prepare it. Returns its index, which is that of the
  // base's track if it has the same id.
  uint32_t AddTrack(Manifest manifest, ReplicaWriter& writer);

  IngestAttempt& attempt_;
  proto::TitleLocation title_;
  int base_track_count_;
  std::map<uint32_t, KnownTrack> known_tracks_;  // By index.
  std::vector<uint64_t> replica_ids_;            // Of the new tracks.
  std::vector<uint32_t> added_tracks_;           // Those of them that the base lacks.
  std::map<int, uint32_t> chosen_defaults_;      // By TrackInfo::Kind, the last of them with is_chosen_default.
  std::vector<QueuedSubtitles> subtitles_;
  TaskGroup preparations_;
};

}  // namespace stripecast
