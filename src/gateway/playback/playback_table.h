#pragma once

#include "gateway/gateway_options.h"
#include "gateway/playback/playback.h"
#include "protocol/key_ring.h"

namespace stripecast {

// The playbacks that one gateway serves. A Playback is removed, on a timer, once it has no open stream, so a pointer to
// it is valid until the end of the current callback and inside the playback's own completions.
class PlaybackTable {
 public:
  struct StartedPlayback {
    Playback* playback = nullptr;
    Duration media_time{};  // The stored position.
  };
  using StartCallback = Callback<Retryable<StartedPlayback>>;

  // `link_budget` must outlive the table.
  PlaybackTable(Runtime runtime, const KeyRing& keys, const GatewayOptions& options, LinkBudget& link_budget);

  void UpdateKeys(const KeyRing& keys);
  // Admits a playback of the title of `link`, or continues `resumed_stream` if that is not zero. That fails with
  // kNotFound unless the stream is of the link's account and the title's current version.
  void StartPlayback(proto::LinkClaims link, StreamId resumed_stream, StartCallback done);
  // Returns the playback, which another gateway may have served until now.
  Playback& GetPlayback(const proto::PlaybackClaims& claims);

  [[nodiscard]] HeadendClient& headend() { return *headend_; }

 private:
  void AdmitPlayback(proto::PlaybackClaims claims, StartCallback done);
  void ResumePlayback(proto::PlaybackClaims claims, StartCallback done);
  void RemoveIdlePlaybacks();

  Runtime runtime_;
  uint32_t max_playbacks_per_url_;
  LinkBudget& link_budget_;
  double reported_playback_count_ = 0;  // This table's share of the gauge.
  Quota url_quota_;
  RenditionCache renditions_;
  std::unique_ptr<HeadendClient> headend_;                   // Its pending completions hold reservations.
  std::map<uint64_t, std::unique_ptr<Playback>> playbacks_;  // By the id of the first stream.
  std::unique_ptr<Timer> sweep_timer_;
};

}  // namespace stripecast
