#include "gateway/playback/playback_starter.h"

#include <bit>

#include "auth/credentials.h"
#include "auth/track_mask.h"
#include "client/api/catalog_api.h"
#include "protocol/rendition_info.h"
#include "protocol/title_name.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

// A playback's URL is valid for at least the title's duration and this time for pauses and rewinds.
constexpr Duration kPlaybackGracePeriod = 12h;
// Stands for the duration of a deleted title.
constexpr Duration kMaxTitleDuration = 56h;

// With tracks, a playback reserves the rendition's video and the title's largest audio, as it does at the head-end.
double GetReservedBitrate(const proto::TitleInfo& title, const proto::RenditionInfo& rendition) {
  if (rendition.export_tracks().empty()) return GetMeanBitrate(rendition);
  const uint32_t main_track = rendition.export_tracks(0);
  double audio_bits_per_second = 0;
  for (const uint32_t track : ListTracks(title, GetCurrentRevision(title), proto::TrackInfo::AUDIO)) {
    if (track == main_track) return GetMeanBitrate(rendition);  // It has no video.
    audio_bits_per_second = std::max(audio_bits_per_second, GetMeanBitrate(GetStorageInfo(title, track)));
  }
  return GetMeanBitrate(GetStorageInfo(title, main_track)) + audio_bits_per_second;
}

}  // namespace

void PlaybackStarter::StartPlayback(proto::LinkClaims link, StreamId resumed_stream, StartOptions options,
                                    StartCallback done) {
  if (link.title().empty()) return done(MakeRetryable(MakeError(ErrorCode::kInvalidArgument, "no title is named")));
  const auto start = std::make_shared<Start>();
  *start->claims.mutable_link() = std::move(link);
  start->claims.set_stream_id(std::to_underlying(resumed_stream));
  start->options = std::move(options);
  start->done = std::move(done);
  const auto handle_title = [this, start](const Result<proto::TitleLocation>& location) {
    if (!location && (location.error().code != ErrorCode::kNotFound || start->claims.stream_id() == 0))
      return FinishLookup(start, ForwardError(location));
    if (!location) start->title_error = location.error();
    SetTitle(*start, location ? location->title() : proto::TitleInfo());
    FinishLookup(start, {});
  };
  // An admission checks the URL itself, but a resume first looks its stream up, and a reused playback has no admission.
  start->is_url_checked = start->claims.stream_id() != 0 || FindReusablePlayback(*start) != nullptr;
  start->pending_lookup_count = start->is_url_checked ? 2 : 1;
  CatalogApi(table_.headend()).LookUpCachedTitle(start->claims.link().title(), handle_title);
  if (!start->is_url_checked) return;
  StreamApi(table_.headend())
      .CheckLink(start->claims.link(), std::bind_front(&PlaybackStarter::FinishLookup, this, start));
}

Playback* PlaybackStarter::FindReusablePlayback(const Start& start) {
  const bool may_reuse = start.options.is_for_manifest && start.claims.link().max_streams() != 0;
  return may_reuse ? table_.FindUnusedPlayback(start.claims.link()) : nullptr;
}

void PlaybackStarter::SetTitle(Start& start, const proto::TitleInfo& title) const {
  start.title = title;
  const auto known = adaptivities_.find({title.title_id(), title.version()});
  start.adaptivity = known != adaptivities_.end()
                         ? known->second
                         : Adaptivity{.is_adaptive = true, .has_separate_audio = !HasTracks(title)};
}

void PlaybackStarter::FinishLookup(const std::shared_ptr<Start>& start, const Result<>& result) {
  if (start->lookup_result) start->lookup_result = result;
  if (--start->pending_lookup_count > 0) return;
  if (!start->lookup_result) return start->done(MakeRetryable(ForwardError(start->lookup_result)));
  if (*start->options.is_aborted) return start->done(MakeRetryable(MakeAbortError()));
  if (start->claims.stream_id() != 0) return LookUpStream(start);
  Playback* unused = start->is_url_checked ? FindReusablePlayback(*start) : nullptr;
  if (unused != nullptr && unused->claims().title_version() == start->title.version()) {
    return unused->OpenMedia(start->options.is_aborted, [this, start, unused](const Result<PlaybackMedia*>& media) {
      // A revocation of that stream does not cover the link, which the admission checks again.
      if (!media && media.error().code == ErrorCode::kPermissionDenied)
        return RequestAdmission(start, Claimant::kNewPlayback);
      media ? start->done(StartedPlayback{unused->claims(), (*media)->files})
            : start->done(MakeRetryable(ForwardError(media)));
    });
  }
  RequestAdmission(start, Claimant::kNewPlayback);
}

void PlaybackStarter::LookUpStream(const std::shared_ptr<Start>& start, bool is_new) {
  const StreamId id{start->claims.stream_id()};
  StreamApi(table_.headend())
      .LookUpForResume(
          id, start->options.allows_stale_position, [this, start, id, is_new](const Result<proto::StreamInfo>& stream) {
            if (!stream) return start->done(MakeRetryable(ForwardError(stream)));
            if (start->title_error) {
              const bool has_reservation = stream->state() == "playing" || stream->state() == "paused";
              if (!has_reservation ||
                  NormalizeTitleName(stream->title()) != NormalizeTitleName(start->claims.link().title()))
                return start->done(MakeRetryable(std::unexpected(*start->title_error)));
              start->title.set_title_id(stream->title_id());
            }
            const bool is_revoked = stream->state() == "revoked";
            const bool is_of_deleted_film = stream->title_version() < start->title.first_version();
            if (stream->account() != start->claims.link().account() || stream->title_id() != start->title.title_id() ||
                (is_revoked && (!start->options.replaces_revoked_stream || is_of_deleted_film))) {
              return start->done(MakeRetryable(
                  MakeError(ErrorCode::kNotFound, "the account has no stream {} of this title", FormatId(id))));
            }
            if (*start->options.is_aborted) return start->done(MakeRetryable(MakeAbortError()));
            if (is_revoked) {
              start->claims.clear_stream_id();
              start->start_time = FromSeconds(stream->position_s());
              return RequestAdmission(start, Claimant::kNewPlayback);
            }
            start->viewer_epoch = stream->viewer_epoch();
            const Claimant claimant =
                is_new || stream->state() == "stopped" ? Claimant::kNewPlayback : Claimant::kAdmittedPlayback;
            // Another link may have started the stream, on another event loop.
            release_elsewhere_(id, lifetime_.Bind([this, start, id, claimant] {
              table_.ReleaseStream(id);
              RequestAdmission(start, claimant);
            }));
          });
}

Retryable<RenditionIndex> PlaybackStarter::ReserveLadder(Start& start, Ladder ladder, proto::Ticket::Delivery delivery,
                                                         Claimant claimant) {
  start.reservation = {};
  for (;; ladder.erase(ladder.begin())) {
    RenditionMask renditions = 0;
    for (const auto& [bits_per_second, index] : ladder) renditions |= GetRenditionBit(index);
    const auto audio = start.adaptivity.needs_any_two_renditions ? std::next(ladder.begin()) : std::prev(ladder.end());
    const double audio_rate = start.adaptivity.has_separate_audio && ladder.size() > 1 ? audio->first : 0;
    start.claims.set_renditions(renditions);
    start.claims.set_reserved_bits_per_second(static_cast<uint64_t>(ladder.begin()->first + audio_rate));
    auto reservation =
        table_.ReserveGateway(start.claims.link().link_id(), ladder.begin()->first + audio_rate, delivery, claimant,
                              /*is_last_attempt=*/ladder.size() == 1);
    if (reservation) {
      start.reservation = std::move(*reservation);
      return ladder.begin()->second;
    }
    if (ladder.size() == 1) {
      const bool is_new = claimant == Claimant::kNewPlayback;
      return MakeRetryable(ForwardError(reservation), is_new ? table_.GetRetryDelay() : 0s);
    }
  }
}

void PlaybackStarter::RequestAdmission(const std::shared_ptr<Start>& start, Claimant claimant) {
  Ladder ladder;
  for (const proto::RenditionInfo& rendition : start->title.renditions()) {
    ladder.emplace(GetReservedBitrate(start->title, rendition), ladder.size());
  }
  start->adaptivity.is_cdn = start->claims.link().is_cdn();
  start->adaptivity.is_download = start->claims.link().is_download();
  const proto::Ticket::Delivery delivery = start->adaptivity.is_download ? proto::Ticket::DOWNLOAD
                                           : start->adaptivity.is_cdn    ? proto::Ticket::CDN
                                           : start->options.is_direct    ? proto::Ticket::DIRECT
                                                                         : proto::Ticket::GATEWAY;
  // OpenPlayback reserves the renditions of a deleted title.
  const Retryable<RenditionIndex> rendition =
      start->title_error ? 0 : ReserveLadder(*start, std::move(ladder), delivery, claimant);
  if (!rendition) return start->done(std::unexpected(rendition.error()));

  start->claimant = claimant;
  if (start->title_error || claimant != Claimant::kNewPlayback || std::exchange(start->is_confirmed, true))
    return SendAdmission(start, *rendition);
  table_.capacity().ConfirmNewPlayback(static_cast<double>(start->claims.reserved_bits_per_second()), delivery, loop_,
                                       lifetime_.Bind([this, start, rendition = *rendition](const Result<>& confirmed) {
                                         // Under the new limit, the second attempt gets a lower rendition or the
                                         // refusal.
                                         confirmed ? SendAdmission(start, rendition)
                                                   : RequestAdmission(start, Claimant::kNewPlayback);
                                       }));
}

void PlaybackStarter::SendAdmission(const std::shared_ptr<Start>& start, RenditionIndex rendition) {
  const bool has_all_renditions = std::popcount(start->claims.renditions()) == start->title.renditions_size();
  start->adaptivity.max_rendition = start->title_error || has_all_renditions ? std::nullopt : std::optional(rendition);
  start->adaptivity.is_direct = start->options.is_direct;
  start->adaptivity.allows_stale_position = start->options.allows_stale_position;
  const proto::PlaybackClaims& claims = start->claims;
  const auto open_playback = std::bind_front(&PlaybackStarter::OpenPlayback, this, start);
  StreamApi api(table_.headend());
  const auto is_aborted = [flag = start->options.is_aborted] { return flag->load(); };
  if (claims.stream_id() != 0) {
    return api.ResumeStreamWithLink(StreamId{claims.stream_id()}, start->viewer_epoch, start->adaptivity, claims.link(),
                                    table_.max_playbacks_per_url(), is_aborted, open_playback);
  }
  const Duration duration(start->title.renditions(static_cast<int>(rendition)).duration_us());
  api.AdmitStream({.title = claims.link().title(),
                   .rendition = rendition,
                   .title_version = start->title.version(),
                   .start_time = std::min(start->start_time, duration),
                   .account = claims.link().account(),
                   .has_prefix_xor = false,
                   .adaptivity = start->adaptivity,
                   .link_id = claims.link().link_id(),
                   .max_streams = claims.link().max_streams(),
                   .max_link_streams = table_.max_playbacks_per_url(),
                   .link_signed_unix_ms = GetSigningTime(claims.link()),
                   .end_unix_s = claims.link().end_unix_s(),
                   .max_height = claims.link().max_height(),
                   .has_start_position = !start->options.is_for_manifest,
                   .is_aborted = is_aborted},
                  open_playback);
}

void PlaybackStarter::RestartIfReplaced(const std::shared_ptr<Start>& start, const ApiError& error) {
  start->reservation = {};
  const auto handle_title = [this, start, error](const Result<proto::TitleLocation>& location) {
    if (!location) return start->done(MakeRetryable(ForwardError(location)));
    const bool has_stream = start->claims.stream_id() != 0;
    if (location->title().version() == (has_stream ? start->claims.title_version() : start->title.version()))
      return start->done(std::unexpected(error));
    SetTitle(*start, location->title());
    has_stream ? LookUpStream(start) : RequestAdmission(start, Claimant::kNewPlayback);
  };
  CatalogApi(table_.headend()).LookUpTitle(start->claims.link().title(), handle_title);
}

void PlaybackStarter::OpenPlayback(const std::shared_ptr<Start>& start, const AdmissionResult& admission) {
  if (!admission && admission.error().code == ErrorCode::kNotFound && start->claims.stream_id() == 0) {
    return RestartIfReplaced(start, admission.error());
  }
  if (!admission) return start->done(std::unexpected(admission.error()));
  if (*start->options.is_aborted) return start->done(MakeRetryable(MakeAbortError()));
  const Result<proto::Ticket> ticket = ReadUnverifiedTicket(admission->ticket);
  if (!ticket) return start->done(MakeRetryable(ForwardError(ticket)));
  // The grant may have fewer renditions than the title, or be for its previous version. A playback lists all of its
  // ticket's tracks, so they count as one rendition.
  Ladder ladder;
  for (const auto& grant : admission->renditions) ladder.emplace(grant.bits_per_second(), grant.rendition());
  if (HasTracks(*ticket)) ladder = {{admission->bits_per_second, ticket->rendition()}};
  const bool is_downgraded = start->options.is_direct && ticket->delivery() != proto::Ticket::DIRECT;
  const Retryable<RenditionIndex> rendition = ReserveLadder(
      *start, std::move(ladder), ticket->delivery(), is_downgraded ? start->claimant : Claimant::kAdmittedPlayback);
  if (!rendition && is_downgraded && !start->title_error) {
    // The rendition was chosen for a loader's share of the gateway, and a lower one may fit.
    start->options.is_direct = false;
    if (start->claims.stream_id() != 0) return LookUpStream(start, start->claimant == Claimant::kNewPlayback);
    // Nobody knows the stream yet, and its reservation would otherwise last until it expires.
    return StreamApi(table_.headend()).RevokeStream(StreamId{ticket->stream_id()}, [this, start](const Result<>&) {
      RequestAdmission(start, Claimant::kNewPlayback);
    });
  }
  if (!rendition) return start->done(std::unexpected(rendition.error()));

  proto::PlaybackClaims& claims = start->claims;
  claims.set_stream_id(ticket->stream_id());
  claims.set_resume_epoch(ticket->resume_epoch());
  claims.set_title_id(ticket->title_id());
  claims.set_title_version(ticket->title_version());
  const Duration duration = start->title_error ? kMaxTitleDuration : Duration(start->title.renditions(0).duration_us());
  const WallTime end_time = loop_.GetWallTime() + duration + kPlaybackGracePeriod;
  claims.set_expiry_unix_s(std::max<int64_t>(claims.link().expiry_unix_s(), end_time.time_since_epoch() / 1s));
  if (const int64_t end_unix_s = claims.link().end_unix_s(); end_unix_s != 0)
    claims.set_expiry_unix_s(std::min(claims.expiry_unix_s(), end_unix_s));

  AddGrantToClaims(*admission, claims);

  Playback& playback = table_.GetPlayback(claims);
  playback.set_is_unused(start->options.is_for_manifest);
  const bool has_all_renditions = std::cmp_equal(std::popcount(claims.renditions()), admission->rendition_count);
  playback.Start(*admission, std::move(start->reservation), start->options.is_aborted,
                 [this, start, &playback, has_all_renditions, has_tracks = HasTracks(*ticket),
                  media_time = admission->start_time](const Result<PlaybackMedia*>& media) {
                   // The reservation has ended before its first use, and a replaced version takes no new one.
                   if (!media && media.error().code == ErrorCode::kNotFound)
                     return RestartIfReplaced(start, ApiError{media.error()});
                   if (!media) return start->done(MakeRetryable(ForwardError(media)));
                   PresentationFiles& files = (*media)->files;
                   // Head-ends cannot tell that a title is MPEG-TS.
                   if (start->options.is_direct && !files.presentation().AllowsDirectDelivery()) {
                     start->options.is_direct = false;
                     start->is_confirmed = false;
                     return LookUpStream(start, start->claimant == Claimant::kNewPlayback);
                   }
                   if (!has_tracks && LearnAudioNeeds(*start, files, has_all_renditions))
                     return LookUpStream(start);  // The resume replaces the reservation.
                   start->done(StartedPlayback{playback.claims(), files,
                                               (*media)->GetTimingRendition().ConvertToPresentationTime(media_time)});
                 });
}

bool PlaybackStarter::LearnAudioNeeds(Start& start, PresentationFiles& files, bool has_all_renditions) {
  const TitleVersion version{start.claims.title_id(), start.claims.title_version()};
  const bool needs_any_two_renditions = files.HasAudioAboveLowestRendition();
  if (!adaptivities_.contains(version) && (has_all_renditions || needs_any_two_renditions)) {
    adaptivities_[version] = {.is_adaptive = true,
                              .has_separate_audio = files.HasSeparateAudio(),
                              .needs_any_two_renditions = needs_any_two_renditions};
  }
  // With two renditions, the lowest is also the second highest.
  if (!needs_any_two_renditions || start.adaptivity.needs_any_two_renditions ||
      std::popcount(start.claims.renditions()) <= 2)
    return false;
  start.adaptivity = {.is_adaptive = true, .has_separate_audio = true, .needs_any_two_renditions = true};
  return true;
}

}  // namespace stripecast
