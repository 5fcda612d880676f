#pragma once

#include "auth/key_ring.h"
#include "gateway/gateway_options.h"
#include "gateway/playback/playback.h"

namespace stripecast {

// The playbacks that one event loop serves, and their limits. A Playback is removed, on a timer, once it is closed, so
// a reference to it is valid until the end of the current callback and inside the playback's own completions.
class PlaybackTable {
 public:
  // `link_budget` must outlive the table.
  PlaybackTable(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, LinkBudget& link_budget);

  void UpdateKeys(const KeyRing& keys);
  // Returns the playback, which another gateway may have served until now.
  Playback& GetPlayback(const proto::PlaybackClaims& claims);
  // Reserves one playback of the link and the bitrate of `claims`; see LinkBudget::ReserveBitrate.
  // Only a failure of the last attempt counts as a refusal.
  Retryable<GatewayReservation> ReserveGateway(const proto::PlaybackClaims& claims, bool is_new_playback,
                                               bool is_last_attempt);
  // Returns an open playback of `link` that no player has used yet, or null.
  Playback* FindUnusedPlayback(const proto::LinkClaims& link);
  // Frees what the playbacks of a stream hold in this table, and leaves the stream's reservation in the cluster.
  void DisconnectStream(StreamId id);

  [[nodiscard]] HeadendClient& headend() { return *headend_; }

 private:
  // Closes the link's playback that has been idle longest, if its player has probably left.
  void CloseAbandonedPlayback(uint64_t link_id);
  void RemoveIdlePlaybacks();

  Runtime runtime_;
  uint32_t max_playbacks_per_url_;
  LinkBudget& link_budget_;
  double reported_playback_count_ = 0;  // This table's share of the gauge.
  Quota url_quota_;
  MediaCache media_;
  std::unique_ptr<HeadendClient> headend_;                       // Its pending completions hold reservations.
  std::map<std::pair<StreamId, uint64_t>, Playback> playbacks_;  // By stream and PlaybackClaims.resume_epoch.
  std::unique_ptr<Timer> sweep_timer_;
};

}  // namespace stripecast
