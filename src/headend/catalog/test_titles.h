#pragma once

#include "headend/catalog/ingest_edits.h"

namespace stripecast {

inline bool IsUndamaged(const proto::ReplicaRecord& replica) { return !replica.is_damaged(); }

// `content` is a hexadecimal digit that stands for the title's bytes.
inline proto::PublishIngestRequest MakePublishRequest(char content, uint64_t data_bytes = 7000) {
  proto::PublishIngestRequest request;
  proto::RenditionInfo& rendition = *request.add_renditions();
  rendition.set_manifest_sha256(std::string(64, content));
  rendition.set_sha256(std::string(64, content));
  rendition.set_source_sha256(std::string(64, content));
  rendition.set_duration_us(14'000'000);
  rendition.set_unit_count(7);
  rendition.set_data_bytes(data_bytes);
  rendition.set_parity_bytes(data_bytes / 7);
  return request;
}

// `content` is a hexadecimal digit that stands for the track's bytes.
inline proto::TrackInfo MakeTestTrack(char content, proto::TrackInfo::Kind kind) {
  proto::TrackInfo track;
  track.set_kind(kind);
  *track.mutable_storage() = MakePublishRequest(content).renditions(0);
  track.set_track_id(GetTrackId(track.storage().manifest_sha256()));
  return track;
}

inline proto::RenditionInfo MakeTestExport(char content, const std::vector<uint32_t>& tracks) {
  proto::RenditionInfo rendition = MakePublishRequest(content).renditions(0);
  rendition.mutable_export_tracks()->Add(tracks.begin(), tracks.end());
  return rendition;
}

// Begins an ingest of one rendition whose replica id is `ingest_id`.
inline proto::ReplicaRecord& BeginTestIngest(proto::TitleRecord& title, uint64_t ingest_id, GroupIndex group = 0) {
  proto::GroupConfig config;
  config.set_group(group);
  for (int slot = 0; slot < 8; ++slot) config.add_slots();
  proto::ReplicaRecord& replica = AddReplica(title, ReplicaId{ingest_id}, 0, config);
  replica.set_ingest_id(ingest_id);
  return replica;
}

}  // namespace stripecast
