#include "gateway/playback/playback_table.h"

#include "auth/credentials.h"
#include "gateway/playback/playback_metrics.h"

namespace stripecast {
namespace {

constexpr Duration kUpdateInterval = 1s;

}  // namespace

PlaybackTable::PlaybackTable(Runtime runtime, const KeyRing& keys, const GatewayOptions& options,
                             GatewayCapacity& capacity, UnitCache& cache)
    : max_playbacks_per_url_(options.max_playbacks_per_url),
      playback_count_{GetPlaybackGauge(runtime.metrics)},
      connection_count_{GetNodeConnectionGauge(runtime.metrics)},
      units_(runtime, cache),
      media_(runtime.loop),
      headend_(HeadendClient::Create(runtime, options.headends, "")),
      context_{runtime, *headend_, capacity, units_, media_},
      update_timer_(runtime.loop.CreateTimer([this] { UpdatePlaybacks(); })) {
  UpdateKeys(keys);
  UpdatePlaybacks();
}

void PlaybackTable::UpdateKeys(const KeyRing& keys) {
  const std::string token = IssueToken(keys, Role::kBackend);
  headend_->SetToken(token);
  units_.SetToken(token);
}

Playback& PlaybackTable::GetPlayback(const proto::PlaybackClaims& claims) {
  const PlaybackKey key{StreamId{claims.stream_id()}, claims.resume_epoch()};
  const auto [entry, is_new] = playbacks_.try_emplace(key, context_, claims, url_quota_, max_playbacks_per_url_);
  if (is_new) keys_by_link_id_.emplace(claims.link().link_id(), key);
  return entry->second;
}

Result<GatewayReservation> PlaybackTable::ReserveGateway(uint64_t link_id, double bits_per_second,
                                                         proto::Ticket::Delivery delivery,
                                                         GatewayCapacity::Claimant claimant, bool is_last_attempt) {
  Quota::Reservation url = url_quota_.TryReserve(1, max_playbacks_per_url_, link_id);
  if (!url) return MakeUrlLimitError(max_playbacks_per_url_);
  auto capacity = context_.capacity.ReservePlayback(bits_per_second, delivery, claimant);
  if (!capacity && is_last_attempt) GetLinkRefusalCounter(context_.runtime.metrics).Increment();
  if (!capacity) return ForwardError(capacity);
  return GatewayReservation{std::move(url), std::move(*capacity)};
}

Playback* PlaybackTable::FindUnusedPlayback(const proto::LinkClaims& link) {
  for (auto next = keys_by_link_id_.lower_bound({link.link_id(), {}});
       next != keys_by_link_id_.end() && next->first == link.link_id(); ++next) {
    Playback& playback = playbacks_.at(next->second);
    if (playback.is_unused() && playback.has_reservation()) return &playback;
  }
  return nullptr;
}

void PlaybackTable::ReleaseStream(StreamId id) {
  for (auto entry = playbacks_.lower_bound({id, 0}); entry != playbacks_.end() && entry->first.first == id; ++entry)
    entry->second.ReleaseGateway();
}

void PlaybackTable::UpdatePlaybacks() {
  size_t open_count = 0;
  double paused_rate = 0;
  for (auto entry = playbacks_.begin(); entry != playbacks_.end();) {
    const bool is_kept = entry->second.Update();
    if (entry->second.has_reservation()) ++open_count;
    paused_rate += entry->second.GetPausedRate();
    if (!is_kept) keys_by_link_id_.erase({entry->second.claims().link().link_id(), entry->first});
    entry = is_kept ? std::next(entry) : playbacks_.erase(entry);
  }
  context_.capacity.AddPausedRate(paused_rate - paused_rate_);
  paused_rate_ = paused_rate;
  media_.RemoveIdleMedia();
  units_.CloseIdleGroups();
  playback_count_.SetValue(open_count);
  connection_count_.SetValue(units_.CountConnections());
  update_timer_->StartAfter(kUpdateInterval);
}

}  // namespace stripecast
