#include "gateway/playback/playback_table.h"

#include "auth/credentials.h"
#include "gateway/playback/playback_metrics.h"

namespace stripecast {
namespace {

constexpr Duration kSweepInterval = 1s;

}  // namespace

PlaybackTable::PlaybackTable(Runtime runtime, const KeyRing& keys, const GatewayOptions& options,
                             LinkBudget& link_budget)
    : runtime_(runtime),
      max_playbacks_per_url_(options.max_playbacks_per_url),
      link_budget_(link_budget),
      headend_(HeadendClient::Create(runtime, options.headends, IssueToken(keys, Role::kBackend))),
      sweep_timer_(runtime.loop.CreateTimer([this] { RemoveIdlePlaybacks(); })) {
  RemoveIdlePlaybacks();
}

void PlaybackTable::UpdateKeys(const KeyRing& keys) { headend_->SetToken(IssueToken(keys, Role::kBackend)); }

Playback& PlaybackTable::GetPlayback(const proto::PlaybackClaims& claims) {
  const auto reserve_gateway = [this](const proto::PlaybackClaims& reopened_claims) {
    return ReserveGateway(reopened_claims, /*is_new_playback=*/false, /*is_last_attempt=*/true);
  };
  const PlaybackContext context{runtime_, *headend_, link_budget_, media_};
  return playbacks_.try_emplace({StreamId{claims.stream_id()}, claims.resume_epoch()}, context, claims, reserve_gateway)
      .first->second;
}

Retryable<GatewayReservation> PlaybackTable::ReserveGateway(const proto::PlaybackClaims& claims, bool is_new_playback,
                                                            bool is_last_attempt) {
  const uint64_t link_id = claims.link().link_id();
  if (url_quota_.GetUsage(link_id) >= max_playbacks_per_url_) CloseAbandonedPlayback(link_id);
  Quota::Reservation url_reservation = url_quota_.TryReserve(1, max_playbacks_per_url_, link_id);
  if (!url_reservation) {
    return MakeRetryable(
        MakeError(ErrorCode::kResourceExhausted, "the URL already has {} playbacks; issue one URL for each viewer",
                  max_playbacks_per_url_),
        kRefusalRetryDelay);
  }
  auto link_reservation = link_budget_.ReserveBitrate(claims.reserved_bits_per_second(), is_new_playback);
  if (!link_reservation && is_last_attempt) GetLinkRefusalCounter(runtime_.metrics).Increment();
  if (!link_reservation) return std::unexpected(link_reservation.error());
  return GatewayReservation{std::move(url_reservation), std::move(*link_reservation)};
}

Playback* PlaybackTable::FindUnusedPlayback(const proto::LinkClaims& link) {
  for (auto& [key, playback] : playbacks_) {
    const bool is_of_link = playback.claims().link().link_id() == link.link_id();
    if (is_of_link && playback.is_unused() && playback.has_reservation()) return &playback;
  }
  return nullptr;
}

void PlaybackTable::DisconnectStream(StreamId id) {
  for (auto entry = playbacks_.lower_bound({id, 0}); entry != playbacks_.end() && entry->first.first == id; ++entry) {
    entry->second.Disconnect({{ErrorCode::kUnavailable, fmt::format("stream {} is being resumed", FormatId(id))}});
  }
}

void PlaybackTable::CloseAbandonedPlayback(uint64_t link_id) {
  std::map<TimePoint, Playback*> abandoned;
  for (auto& [key, playback] : playbacks_) {
    if (playback.claims().link().link_id() != link_id) continue;
    if (const auto time = playback.GetAbandonmentTime()) abandoned.emplace(*time, &playback);
  }
  if (!abandoned.empty()) abandoned.begin()->second->CloseStream();
}

void PlaybackTable::RemoveIdlePlaybacks() {
  for (auto& [key, playback] : playbacks_) playback.CheckTimeouts(runtime_.loop.Now());
  std::erase_if(playbacks_, [](const auto& entry) { return !entry.second.has_reservation(); });
  const auto has_expired = [](const auto& entry) { return entry.second.expired(); };
  std::erase_if(media_.renditions, has_expired);
  std::erase_if(media_.presentations, has_expired);
  const auto playback_count = static_cast<double>(playbacks_.size());
  GetPlaybackGauge(runtime_.metrics)
      .Increment(playback_count - std::exchange(reported_playback_count_, playback_count));
  GetGauge(runtime_.metrics, "gateway_reserved_bits_per_second", "The sum of the open streams' mean bitrates.")
      .Set(static_cast<double>(link_budget_.reserved_bits_per_second()));
  sweep_timer_->StartAfter(kSweepInterval);
}

}  // namespace stripecast
