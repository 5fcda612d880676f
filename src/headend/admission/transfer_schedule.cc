#include "headend/admission/transfer_schedule.h"

namespace stripecast {

TransferSchedule BuildTransferSchedule(const StripeMap& map, std::span<const UnitRelease> units, double bits_per_second,
                                       uint32_t mirror_level, ViewerXor viewer_xor) {
  TransferSchedule schedule(units.size());
  for (UnitIndex unit = 0; unit < units.size(); ++unit) {
    UnitTransfers& transfers = schedule[unit];
    transfers.release_s = static_cast<int32_t>(std::chrono::round<std::chrono::seconds>(units[unit].playhead).count());
    transfers.length_s = static_cast<float>(8.0 * units[unit].length / bits_per_second);
    transfers.slot = map.GetSlot(PieceId::ForUnit(unit));
    for (const auto& [piece, coefficient] : PlanViewerReconstruction(map, mirror_level, unit, viewer_xor)) {
      if (piece.is_parity()) {
        transfers.parity_slot = map.GetSlot(piece);
        ++transfers.parity_read_count;
      } else {
        transfers.hop_slots |= GetSlotBit(map.GetSlot(piece));
      }
    }
  }
  return schedule;
}

}  // namespace stripecast
