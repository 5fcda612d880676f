#pragma once

#include <map>

#include "client/api/headend_client.h"
#include "gateway/playback/link_budget.h"
#include "gateway/playback/presentation_files.h"

namespace stripecast {

// A title id and a version.
using TitleVersion = std::pair<uint64_t, uint64_t>;
// A bit for each RenditionIndex.
using RenditionMask = uint32_t;

constexpr RenditionMask GetRenditionBit(RenditionIndex index) { return RenditionMask{1} << index; }

// What the playbacks of one event loop know about titles. An entry lives as long as any playback uses it.
struct MediaCache {
  std::map<std::pair<TitleVersion, RenditionIndex>, std::weak_ptr<const Rendition>> renditions;
  std::map<std::pair<TitleVersion, RenditionMask>, std::weak_ptr<PresentationFiles>> presentations;
};

// What the playbacks of one event loop share. The referents outlive them.
struct PlaybackContext {
  Runtime runtime;
  HeadendClient& headend;
  LinkBudget& link_budget;
  MediaCache& media;
};

}  // namespace stripecast
