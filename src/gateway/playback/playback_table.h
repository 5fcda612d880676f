#pragma once

#include <set>

#include "auth/key_ring.h"
#include "gateway/gateway_options.h"
#include "gateway/playback/playback.h"

namespace stripecast {

// The playbacks that one event loop serves, and their limits. A Playback is removed on a timer, while it has no
// request, so a reference to it is valid until the end of the current callback and inside its own completions.
class PlaybackTable {
 public:
  // `capacity` and `cache` must outlive the table.
  PlaybackTable(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, GatewayCapacity& capacity,
                UnitCache& cache);

  void UpdateKeys(const KeyRing& keys);
  // Returns the playback, which another gateway may have served until now.
  Playback& GetPlayback(const proto::PlaybackClaims& claims);
  // Reserves one playback of the link, and its bitrate. Only a failure of the last attempt counts as a refusal.
  Result<GatewayReservation> ReserveGateway(uint64_t link_id, double bits_per_second, proto::Ticket::Delivery delivery,
                                            GatewayCapacity::Claimant claimant, bool is_last_attempt);
  // Returns an open playback of `link` that no player has used yet, or null.
  Playback* FindUnusedPlayback(const proto::LinkClaims& link);
  // Frees what the playbacks of a stream hold of this gateway, and leaves the stream's reservation in the cluster.
  void ReleaseStream(StreamId id);

  [[nodiscard]] HeadendClient& headend() { return *headend_; }
  [[nodiscard]] GatewayCapacity& capacity() { return context_.capacity; }
  [[nodiscard]] uint32_t max_playbacks_per_url() const { return max_playbacks_per_url_; }
  [[nodiscard]] Duration GetRetryDelay() const { return context_.capacity.GetRetryDelay(); }

 private:
  using PlaybackKey = std::pair<StreamId, uint64_t>;  // The stream and PlaybackClaims.resume_epoch.

  // This table's share of a gauge.
  struct GaugeShare {
    void SetValue(size_t value) {
      gauge.Increment(static_cast<double>(value) - std::exchange(share, static_cast<double>(value)));
    }

    prometheus::Gauge& gauge;
    double share = 0;
  };

  void UpdatePlaybacks();

  uint32_t max_playbacks_per_url_;
  GaugeShare playback_count_;
  GaugeShare connection_count_;
  double paused_rate_ = 0;  // This table's share of GatewayCapacity::Status::paused_mbit.
  Quota url_quota_;
  UnitLoader units_;
  MediaCache media_;
  std::unique_ptr<HeadendClient> headend_;  // Its pending completions hold reservations.
  PlaybackContext context_;
  std::map<PlaybackKey, Playback> playbacks_;
  std::set<std::pair<uint64_t, PlaybackKey>> keys_by_link_id_;  // One for each of `playbacks_`.
  std::unique_ptr<Timer> update_timer_;
};

}  // namespace stripecast
