#pragma once

#include "base/task.h"
#include "headend/catalog/catalog_context.h"

namespace stripecast {

// Answers `call` with the chapters, the poster or the metadata of `title`, as `kind` selects. They are in the manifest
// of their track, which every node of a group has. It sends no answer if it fails.
Task<> ReplyWithTitleDetail(const CatalogContext& context, ApiCall call, proto::TitleLocation title,
                            proto::TrackInfo::Kind kind);

}  // namespace stripecast
