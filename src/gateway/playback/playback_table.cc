#include "gateway/playback/playback_table.h"

#include "client/api/catalog_api.h"
#include "protocol/credentials.h"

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

void PlaybackTable::StartPlayback(proto::LinkClaims link, StreamId resumed_stream, StartCallback done) {
  if (link.title().empty()) return done(MakeRetryable(MakeError(ErrorCode::kInvalidArgument, "no title is named")));
  proto::PlaybackClaims claims;
  *claims.mutable_link() = std::move(link);
  claims.set_stream_id(std::to_underlying(resumed_stream));
  auto handle_title = [this, claims, done = std::move(done)](const Result<proto::TitleLocation>& location) mutable {
    if (!location) return done(MakeRetryable(ForwardError(location)));
    claims.set_title_id(location->title().title_id());
    claims.set_title_version(location->title().version());
    for (const proto::RenditionInfo& rendition : location->title().renditions()) {
      const double seconds = ToSeconds(Duration(rendition.duration_us()));
      claims.add_bits_per_second(static_cast<uint64_t>(8 * static_cast<double>(rendition.data_bytes()) / seconds));
    }
    if (claims.stream_id() != 0) return ResumePlayback(std::move(claims), std::move(done));
    AdmitPlayback(std::move(claims), std::move(done));
  };
  CatalogApi(*headend_).LocateTitle(claims.link().title(), std::move(handle_title));
}

void PlaybackTable::AdmitPlayback(proto::PlaybackClaims claims, StartCallback done) {
  claims.set_rendition(GetBaseRendition(claims));
  const Quota::Reservation url_reservation = url_quota_.TryReserve(1, max_playbacks_per_url_, claims.link().link_id());
  if (!url_reservation) {
    return done(MakeRetryable(
        MakeError(ErrorCode::kResourceExhausted, "the URL already has {} playbacks; issue one URL for each viewer",
                  max_playbacks_per_url_),
        kRefusalRetryDelay));
  }
  const auto link_reservation = link_budget_.ReserveBitrate(
      claims.bits_per_second(static_cast<int>(claims.rendition())), /*is_new_playback=*/true);
  if (!link_reservation) return done(std::unexpected(link_reservation.error()));
  const AdmissionRequest request{.title = claims.link().title(),
                                 .rendition = claims.rendition(),
                                 .title_version = claims.title_version(),
                                 .account = claims.link().account()};
  StreamApi(*headend_).AdmitStream(request,
                                   [=, this, done = std::move(done)](const AdmissionResult& admission) mutable {
                                     if (!admission) return done(std::unexpected(admission.error()));
                                     claims.set_stream_id(std::to_underlying(admission->stream_id));
                                     Playback& playback = GetPlayback(claims);
                                     playback.AdoptAdmission(*admission, *link_reservation, url_reservation);
                                     done(StartedPlayback{&playback});
                                   });
}

void PlaybackTable::ResumePlayback(proto::PlaybackClaims claims, StartCallback done) {
  auto handle_stream = [this, claims, done = std::move(done)](const Result<proto::StreamInfo>& stream) mutable {
    if (!stream) return done(MakeRetryable(ForwardError(stream)));
    if (stream->account() != claims.link().account() || stream->title_id() != claims.title_id() ||
        stream->title_version() != claims.title_version() || stream->state() == "revoked") {
      return done(
          MakeRetryable(MakeError(ErrorCode::kNotFound, "the account has no stream {} of this version of the title",
                                  FormatId(StreamId{claims.stream_id()}))));
    }
    claims.set_rendition(stream->rendition());
    done(StartedPlayback{&GetPlayback(claims), FromSeconds(stream->position_s())});
  };
  StreamApi(*headend_).LookUpStream(StreamId{claims.stream_id()}, std::move(handle_stream));
}

Playback& PlaybackTable::GetPlayback(const proto::PlaybackClaims& claims) {
  std::unique_ptr<Playback>& playback = playbacks_[claims.stream_id()];
  if (!playback)
    playback = std::make_unique<Playback>(PlaybackContext{runtime_, *headend_, link_budget_, renditions_}, claims);
  return *playback;
}

void PlaybackTable::RemoveIdlePlaybacks() {
  std::erase_if(playbacks_,
                [now = runtime_.loop.Now()](const auto& entry) { return entry.second->CloseIdleStreams(now); });
  std::erase_if(renditions_, [](const auto& entry) { return entry.second.expired(); });
  const auto playback_count = static_cast<double>(playbacks_.size());
  GetGauge(runtime_.metrics, "gateway_playbacks", "Playbacks that have an open stream.")
      .Increment(playback_count - std::exchange(reported_playback_count_, playback_count));
  GetGauge(runtime_.metrics, "gateway_reserved_bits_per_second", "The sum of the open streams' mean bitrates.")
      .Set(static_cast<double>(link_budget_.reserved_bits_per_second()));
  sweep_timer_->StartAfter(kSweepInterval);
}

}  // namespace stripecast
