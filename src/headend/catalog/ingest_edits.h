#pragma once

#include "headend/catalog/title_edits.h"
#include "protocol/catalog_api.pb.h"

namespace stripecast {

// The steps of an ingest, as pure functions. An ingest exists only as its replicas in the state WRITING. After a
// failure, `title` is unspecified.

// Returns false if `title` is already saved, intact, from the request's sources.
Result<bool> IsIngestNeeded(const proto::TitleRecord& title, const proto::BeginIngestRequest& request,
                            const ReplicaPredicate& is_intact);

// Aborts the retried attempt, and fails if repeating it could undo another client's change. Returns true if that
// attempt has published the current version, or has added its tracks to it.
Result<bool> ResolveRetriedPublish(proto::TitleRecord& title, const proto::BeginIngestRequest& request);

// Returns the replicas of an ingest that is neither published nor aborted, in the order of their creation.
std::vector<proto::ReplicaRecord*> ListIngestReplicas(proto::TitleRecord& title, uint64_t ingest_id);

// Gives an ingest of tracks at least `replica_count` replicas.
Result<> AddIngestReplicas(proto::TitleRecord& title, uint64_t ingest_id, uint32_t replica_count,
                           const ReplicaIdGenerator& generate_id);

// Returns the version that holds the ingest's content: a new one, or the current one if the ingest extended, repaired
// or duplicated it. A repeated call changes nothing.
Result<proto::TitleInfo> PublishIngest(proto::TitleRecord& title, uint64_t ingest_id,
                                       const proto::PublishIngestRequest& request, const ReplicaPredicate& is_intact);
Result<> RenewIngest(proto::TitleRecord& title, uint64_t ingest_id);
void AbortIngest(proto::TitleRecord& title, uint64_t ingest_id);

}  // namespace stripecast
