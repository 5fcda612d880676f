#include "headend/admission/mirror_pricing.h"

#include <algorithm>

#include "headend/admission/track_choice.h"

namespace stripecast {
namespace {

// A full group admits new viewers with lower renditions, by which time the storage budget is spent. So each of those
// gets layers in advance, as if it had at least this share of the highest one's viewers. See
// journal/direct-capacity.md.
constexpr double kMinLowerVideoShare = 0.1;

DegradedCost GetRequestCost(GroupLayout layout, uint32_t mirror_level) {
  return GetDegradedCost(layout.scheme(), mirror_level, ViewerXor::kNone, layout.reserved_fault_count());
}

std::vector<const proto::ReplicaRecord*> ListOtherReplicas(const proto::TitleRecord& title,
                                                           const proto::Ticket& ticket) {
  std::vector<const proto::ReplicaRecord*> replicas = ListTrackReplicas(title, ticket);
  for (const proto::CoveredRendition& covered : ticket.lower_renditions())
    replicas.push_back(FindReplica(title, ReplicaId{covered.replica_id()}));
  std::erase_if(replicas, [&](const proto::ReplicaRecord* replica) {
    return replica == nullptr || replica->info().replica_id() == ticket.replica_id() ||
           FindStorageInfo(title, *replica) == nullptr || FindStorageInfo(title, *replica)->duration_us() == 0;
  });
  return replicas;
}

}  // namespace

std::vector<PricedTrack> ListPricedTracks(const proto::TitleRecord& title, const proto::Ticket& ticket,
                                          double main_rate, GroupLayout layout) {
  const proto::TitleInfo& version = *FindVersion(title, ticket.title_version());
  const double max_cost = GetRequestCost(layout, 0).transfer_count;
  std::vector<PricedTrack> tracks;
  double max_audio_rate = 0;
  double audio_weight = 0;
  double video_weight = main_rate;
  for (const proto::ReplicaRecord* replica : ListOtherReplicas(title, ticket)) {
    const proto::ReplicaInfo& info = replica->info();
    const auto kind =
        info.has_track() ? version.tracks(static_cast<int>(info.track())).kind() : proto::TrackInfo::VIDEO;
    const double rate = GetMeanBitrate(*FindStorageInfo(title, *replica));
    PricedTrack track{.id = GetReplicaId(*replica),
                      .is_audio = kind == proto::TrackInfo::AUDIO,
                      .bits_per_second = rate,
                      .demand = rate,
                      .units_per_second = GetUnitRate(*FindStorageInfo(title, *replica))};
    if (track.is_audio && ticket.audio_replica_id() != 0) {
      tracks.push_back(track);
      max_audio_rate = std::max(max_audio_rate, rate);
      audio_weight += rate;
    } else if (kind == proto::TrackInfo::VIDEO) {
      // How far it can cost more than a fully mirrored highest one, which is 1 if their bitrates are equal.
      const double excess_share = max_cost > 1 ? ((rate * max_cost / main_rate) - 1) / (max_cost - 1) : 0;
      track.demand *= std::max(excess_share, kMinLowerVideoShare);
      tracks.push_back(track);
      video_weight += track.demand;
    }
  }
  for (PricedTrack& track : tracks)
    track.demand *= track.is_audio ? max_audio_rate / audio_weight : main_rate / video_weight;
  return tracks;
}

bool MirrorPricing::IsOutdated(const Reservation& reservation) const {
  if (!reservation.requests_units) return false;
  const proto::TitleRecord* title = catalog_.FindByReplica(reservation.replica.id);
  return title != nullptr && title->revision() != reservation.priced_revision;
}

void MirrorPricing::UpdatePrice(Reservation& reservation) {
  if (IsOutdated(reservation)) ComputePrice(reservation);
}

void MirrorPricing::RecoverPrice(Reservation& reservation) {
  if (!reservation.requests_units) return;
  reservation.profile.mirror_level = kMaxMirrorLevel;
  for (PricedTrack& track : reservation.priced_tracks) track.mirror_level = kMaxMirrorLevel;
  ComputePrice(reservation);
}

void MirrorPricing::InheritPrice(const Reservation& previous, Reservation& reservation) {
  reservation.profile.mirror_level = previous.replica.id == reservation.replica.id ? previous.profile.mirror_level : 0;
  for (PricedTrack& track : reservation.priced_tracks) {
    const auto pinned = std::ranges::find(previous.priced_tracks, track.id, &PricedTrack::id);
    if (pinned != previous.priced_tracks.end()) track.mirror_level = pinned->mirror_level;
  }
  if (reservation.requests_units) ComputePrice(reservation);
}

void MirrorPricing::ComputePrice(Reservation& reservation) {
  if (const proto::TitleRecord* title = catalog_.FindByReplica(reservation.replica.id))
    reservation.priced_revision = title->revision();
  StreamProfile& profile = reservation.profile;
  profile.mirror_level = ClampLevel(reservation.replica.id, profile.mirror_level);
  profile.lower_video_cost = {};
  profile.lower_video_reads_per_second = 0;
  profile.audio.cost.reset();
  profile.audio.reads_per_second.reset();
  for (PricedTrack& track : reservation.priced_tracks) {
    track.mirror_level = ClampLevel(track.id, track.mirror_level);
    const double reserved_rate = track.is_audio ? profile.audio.bits_per_second : reservation.replica.bits_per_second;
    if (reserved_rate == 0) continue;
    if (track.is_audio && !profile.audio.cost) {
      profile.audio.cost.emplace();
      profile.audio.reads_per_second = 0;
    }
    DegradedCost& max_cost = track.is_audio ? *profile.audio.cost : profile.lower_video_cost;
    const DegradedCost cost = GetRequestCost(layout_, track.mirror_level);
    const double share = track.bits_per_second / reserved_rate;
    max_cost = {std::max(max_cost.transfer_count, share * cost.transfer_count),
                std::max(max_cost.read_count, share * cost.read_count)};
    // Unlike its bits, a track's number of reads does not fall with its bitrate.
    double& max_reads = track.is_audio ? *profile.audio.reads_per_second : profile.lower_video_reads_per_second;
    max_reads = std::max(max_reads, track.units_per_second * cost.read_count);
  }
}

uint32_t MirrorPricing::ClampLevel(ReplicaId id, uint32_t mirror_level) {
  const auto [entry, is_new] = ranges_.try_emplace(id);
  LevelRange& range = entry->second;
  const proto::TitleRecord* title = is_new ? catalog_.FindByReplica(id) : nullptr;
  if (const proto::ReplicaRecord* replica = title == nullptr ? nullptr : FindReplica(*title, id)) {
    const uint32_t offered_level = replica->info().mirror_level();
    range = {offered_level, std::max(offered_level, replica->retained_mirror_level())};
  }
  return std::clamp(mirror_level, range.offered_level, range.stored_level);
}

}  // namespace stripecast
