#include "headend/admission/replica_choice.h"

#include <map>
#include <numeric>
#include <span>
#include <tuple>

#include "auth/ticket_renditions.h"
#include "headend/admission/track_choice.h"

namespace stripecast {
namespace {

// `target` is a Ticket or a CoveredRendition.
void SetReplica(const proto::ReplicaInfo& replica, auto& target) {
  target.set_rendition(replica.rendition());
  target.set_replica_id(replica.replica_id());
  target.set_seed(replica.seed());
}

// `replicas` are those of one group, from the highest bitrate down. The ticket reserves the first.
void CoverReplicas(const proto::TitleInfo& version, std::span<const proto::ReplicaInfo* const> replicas,
                   proto::StreamViewer::Audio audio, proto::Ticket& ticket) {
  ticket.set_group(replicas.front()->group());
  SetReplica(*replicas.front(), ticket);
  ticket.clear_lower_renditions();
  ticket.clear_had_secondary_groups();
  ticket.clear_audio_replica_id();
  ticket.clear_reserved_bits_per_second();
  for (const proto::ReplicaInfo* replica : replicas.subspan(1)) SetReplica(*replica, *ticket.add_lower_renditions());
  if (replicas.size() == 1) return;
  const auto get_bitrate = [&](const proto::ReplicaInfo* replica) {
    return GetMeanBitrate(version.renditions(static_cast<int>(replica->rendition())));
  };
  double bits_per_second = get_bitrate(replicas.front());
  if (audio == proto::StreamViewer::LOWEST_RENDITION) bits_per_second += get_bitrate(replicas.back());
  if (audio == proto::StreamViewer::ANY_RENDITION) bits_per_second += get_bitrate(replicas[1]);
  ticket.set_reserved_bits_per_second(static_cast<float>(bits_per_second));
}

}  // namespace

std::vector<uint32_t> RankRenditions(const proto::TitleInfo& version) {
  std::vector<uint32_t> indexes(version.renditions_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  // The exports of tracks may differ in their number of audio tracks.
  std::ranges::stable_sort(indexes, std::greater(), [&](uint32_t index) {
    const proto::RenditionInfo& rendition = version.renditions(static_cast<int>(index));
    const auto& stored =
        rendition.export_tracks().empty() ? rendition : GetStorageInfo(version, rendition.export_tracks(0));
    return stored.duration_us() > 0 ? GetMeanBitrate(stored) : 0;
  });
  return indexes;
}

Duration LimitToRendition(const proto::RenditionInfo& rendition, Duration position) {
  return rendition.duration_us() == 0 ? position : std::min(position, Duration(rendition.duration_us()));
}

Duration LimitToCurrentVersion(const proto::TitleRecord& title, const proto::StreamRecord& record) {
  Duration position(record.position_us());
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr || version->version() < record.ticket().title_version()) return position;
  for (const auto& rendition : version->renditions()) position = LimitToRendition(rendition, position);
  return position;
}

bool IsOfDeletedFilm(const proto::TitleRecord& title, const proto::Ticket& ticket) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  return version != nullptr && ticket.title_version() < version->first_version();
}

std::vector<proto::Ticket> ListCandidateTickets(const proto::TitleRecord& title, const proto::StreamRecord& record,
                                                const GroupLoads& loads) {
  const proto::Ticket& ticket = record.ticket();
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  if (HasTracks(version)) return ListTrackCandidates(title, record, loads);
  std::vector<uint32_t> indexes = IsAdaptive(ticket) ? RankRenditions(version) : std::vector{ticket.rendition()};
  indexes.erase(indexes.begin(), std::ranges::find(indexes, ticket.rendition()));
  std::map<GroupIndex, std::vector<const proto::ReplicaInfo*>> replicas_by_group;
  for (const uint32_t index : indexes) {
    for (const proto::ReplicaRecord* replica : ListAdmittingReplicas(title, index)) {
      if (!loads.contains(replica->info().group())) continue;
      auto& replicas = replicas_by_group[replica->info().group()];
      if (replicas.empty() || replicas.back()->rendition() != index) replicas.push_back(&replica->info());
    }
  }

  // The key is the rank of the highest rendition, the number of missing ones, and the load.
  std::multimap<std::tuple<ptrdiff_t, size_t, double>, proto::Ticket> ordered_candidates;
  for (const auto& [group, replicas] : replicas_by_group) {
    const double load = loads.at(group);
    for (std::span remaining(replicas); !remaining.empty(); remaining = remaining.subspan(1)) {
      const ptrdiff_t rank = std::ranges::find(indexes, remaining.front()->rendition()) - indexes.begin();
      const auto candidate =
          ordered_candidates.emplace(std::tuple(rank, indexes.size() - remaining.size(), load), ticket);
      CoverReplicas(version, remaining, record.viewer().audio(), candidate->second);
    }
  }
  std::vector<proto::Ticket> candidates;
  for (auto& [key, candidate] : ordered_candidates) candidates.push_back(std::move(candidate));
  return candidates;
}

}  // namespace stripecast
