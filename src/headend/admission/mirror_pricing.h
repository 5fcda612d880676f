#pragma once

#include <absl/container/flat_hash_map.h>

#include "auth/ticket.pb.h"
#include "headend/admission/reservation_table.h"
#include "headend/catalog/catalog_view.h"

namespace stripecast {

inline double GetUnitRate(const proto::RenditionInfo& rendition) {
  return rendition.unit_count() / ToSeconds(Duration(rendition.duration_us()));
}

// Returns Reservation::priced_tracks for a `ticket` of `title` whose viewer requests its units. `main_rate` is the mean
// bitrate of the ticket's own replica.
std::vector<PricedTrack> ListPricedTracks(const proto::TitleRecord& title, const proto::Ticket& ticket,
                                          double main_rate, GroupLayout layout);

// Prices the streams that request their units by the mirror layers that the catalog has now.
//
// A node reconstructs a requested unit with every layer that it stores, whatever the ticket says. So such a stream
// gains from a new layer without any message of its viewer. It keeps a layer that the catalog withdraws, because its
// reservation then pins that layer. Its player may change tracks at any time, so the price is that of the costliest
// video and the costliest audio, which need not be the largest.
//
// `catalog` must not change during the lifetime of an instance.
class MirrorPricing {
 public:
  MirrorPricing(const CatalogView& catalog, GroupLayout layout) : catalog_(catalog), layout_(layout) {}

  // Returns whether UpdatePrice may change `reservation`.
  [[nodiscard]] bool IsOutdated(const Reservation& reservation) const;
  // Gives `reservation` the layers that new streams get, and takes from it those that the nodes no longer keep.
  void UpdatePrice(Reservation& reservation);
  // Also gives it the withdrawn layers that the nodes still keep, since the previous owner may have counted on them.
  void RecoverPrice(Reservation& reservation);
  // Also gives it the layers that `previous` has pinned. The main replica's are inherited by a library viewer too.
  void InheritPrice(const Reservation& previous, Reservation& reservation);

 private:
  struct LevelRange {
    uint32_t offered_level = 0;
    uint32_t stored_level = 0;
  };

  void ComputePrice(Reservation& reservation);
  uint32_t ClampLevel(ReplicaId id, uint32_t mirror_level);

  const CatalogView& catalog_;
  GroupLayout layout_;
  absl::flat_hash_map<ReplicaId, LevelRange> ranges_;  // A search of a title with many copies is slow.
};

}  // namespace stripecast
