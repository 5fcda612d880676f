#pragma once

#include "headend/catalog/title_edits.h"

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

// Begins an ingest of one rendition whose replica id is `ingest_id`.
inline proto::ReplicaRecord& BeginTestIngest(proto::TitleRecord& title, uint64_t ingest_id, GroupIndex group = 0) {
  proto::GroupConfig config;
  config.set_group(group);
  proto::ReplicaRecord& replica = AddReplica(title, ReplicaId{ingest_id}, 0, config);
  replica.set_ingest_id(ingest_id);
  return replica;
}

}  // namespace stripecast
