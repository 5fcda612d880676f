#pragma once

#include <memory>

#include "base/task.h"
#include "erasure/manifest.h"
#include "erasure/stripe_map.h"
#include "gateway/cache/group_client.h"
#include "protocol/catalog.pb.h"

namespace stripecast {

// Where the units of one stored track are, and how to verify them. An interleaved rendition counts as one track.
struct SourceLayout {
  [[nodiscard]] double GetMeanBitrate() const {
    return 8 * static_cast<double>(length) / ToSeconds(manifest.timeline.duration());
  }

  std::string track;  // See proto::TransferRequest.
  // Equal for the replicas of one track, whose units never change.
  std::pair<TitleId, Checksum> content_id;
  Manifest manifest;
  StripeMap map;
  uint64_t length = 0;  // Of all units.
};

// Both ask the nodes of `group` in turn, and fail once each has failed.
Task<SourceLayout> FetchSourceLayout(std::shared_ptr<GroupClient> group, std::string ticket, TitleId title,
                                     std::string track);
// The result has the revisions, the exports, and each track's id and kind.
Task<proto::TitleInfo> FetchTitleInfo(std::shared_ptr<GroupClient> group, std::string ticket);

}  // namespace stripecast
