#pragma once

#include "protocol/group.pb.h"

namespace stripecast {

// Returns the fields of `config` that a viewer needs. A gateway also needs the public URLs, for segment maps.
inline proto::GroupConfig MakeViewerConfig(const proto::GroupConfig& config, bool has_public_urls = false) {
  proto::GroupConfig viewer_config;
  viewer_config.set_group(config.group());
  viewer_config.set_version(config.version());
  viewer_config.set_parity_count(config.parity_count());
  for (const proto::SlotAssignment& slot : config.slots()) {
    proto::SlotAssignment& viewer_slot = *viewer_config.add_slots();
    viewer_slot.set_viewer_address(slot.viewer_address());
    if (has_public_urls) viewer_slot.set_public_url(slot.public_url());
  }
  return viewer_config;
}

}  // namespace stripecast
