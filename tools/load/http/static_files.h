#pragma once

#include "tools/load/http/segment_store.h"

namespace stripecast {

std::string GetMasterPlaylistPath(const GeneratedTitle& title);

// Stores the playlists, init segments and segments of `library` with PUT requests. Throws if one keeps failing.
void UploadLibrary(const SegmentStore& store, const Library& library, const TlsOptions& tls);

}  // namespace stripecast
