#include "tools/load/player.h"

#include <ranges>

namespace stripecast {

void RecordReceipt(const SessionLog& log, const UnitReceipt& receipt) {
  const auto& [rendition, video] = receipt.tracks.front();
  std::string audio_fields;
  for (const auto& [track, audio] : receipt.tracks | std::views::drop(1)) {
    fmt::format_to(std::back_inserter(audio_fields), " {}:{}:{:x}", track, audio.length, audio.checksum);
  }
  log.RecordEvent("receive {} {} {:x} {} {:d} {} {:.4g}{}", receipt.unit, video.length, video.checksum,
                  receipt.reorder_delay.count(), receipt.is_reconstructed, rendition, receipt.gateway_share,
                  audio_fields);
}

}  // namespace stripecast
