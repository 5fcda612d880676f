#include "headend/admission/replica_choice.h"

#include <map>
#include <numeric>
#include <set>
#include <span>

#include "auth/ticket_renditions.h"

namespace stripecast {
namespace {

// A rendition that has a serving replica.
struct ServedRendition {
  double bits_per_second = 0;
  std::multimap<double, const proto::ReplicaInfo*> replicas_by_load;
};

// `target` is a Ticket or a CoveredRendition.
void SetReplica(const proto::ReplicaInfo& replica, auto& target) {
  target.set_rendition(replica.rendition());
  target.set_group(replica.group());
  target.set_replica_id(replica.replica_id());
  target.set_seed(replica.seed());
}

// `renditions` starts with that of `ticket`.
void CoverLowerRenditions(std::span<const ServedRendition> renditions, proto::StreamViewer::Audio audio,
                          proto::Ticket& ticket) {
  std::map<GroupIndex, double> rates{{ticket.group(), renditions.front().bits_per_second}};
  std::set<GroupIndex> audio_groups;  // Those whose rate includes a second rendition.
  for (const ServedRendition& rendition : renditions.subspan(1)) {
    const proto::ReplicaInfo& replica =
        *std::ranges::max_element(rendition.replicas_by_load, {}, [&](const auto& entry) {
           return rates.contains(entry.second->group());
         })->second;
    SetReplica(replica, *ticket.add_lower_renditions());
    const auto [rate, is_new_group] = rates.try_emplace(replica.group(), rendition.bits_per_second);
    const bool may_supply_audio = audio == proto::StreamViewer::ANY_RENDITION ||
                                  (audio == proto::StreamViewer::LOWEST_RENDITION && &rendition == &renditions.back());
    if (!is_new_group && may_supply_audio && audio_groups.insert(replica.group()).second) {
      rate->second += rendition.bits_per_second;
    }
  }
  ticket.set_reserved_bits_per_second(static_cast<float>(rates[ticket.group()]));
  for (proto::CoveredRendition& covered : *ticket.mutable_lower_renditions()) {
    covered.set_reserved_bits_per_second(static_cast<float>(rates[covered.group()]));
  }
}

}  // namespace

std::vector<uint32_t> RankRenditions(const proto::TitleInfo& version) {
  std::vector<uint32_t> indexes(version.renditions_size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, std::greater(),
                           [&](uint32_t index) { return GetMeanBitrate(version.renditions(static_cast<int>(index))); });
  return indexes;
}

Duration LimitToCurrentVersion(const proto::TitleRecord& title, const proto::StreamRecord& record) {
  Duration position(record.position_us());
  const proto::TitleInfo* version = FindCurrentVersion(title);
  if (version == nullptr || version->version() < record.ticket().title_version()) return position;
  for (const auto& rendition : version->renditions()) position = std::min(position, Duration(rendition.duration_us()));
  return position;
}

bool IsOfDeletedFilm(const proto::TitleRecord& title, const proto::Ticket& ticket) {
  const proto::TitleInfo* version = FindCurrentVersion(title);
  return version != nullptr && ticket.title_version() < version->first_version();
}

std::vector<proto::Ticket> ListCandidateTickets(const proto::TitleRecord& title, const proto::StreamRecord& record,
                                                const std::function<double(GroupIndex)>& get_load) {
  const proto::Ticket& ticket = record.ticket();
  const proto::TitleInfo& version = *FindCurrentVersion(title);
  std::vector<uint32_t> indexes = IsAdaptive(ticket) ? RankRenditions(version) : std::vector{ticket.rendition()};
  indexes.erase(indexes.begin(), std::ranges::find(indexes, ticket.rendition()));
  std::vector<ServedRendition> renditions;
  for (const uint32_t index : indexes) {
    ServedRendition rendition{GetMeanBitrate(version.renditions(static_cast<int>(index)))};
    for (const proto::ReplicaRecord* replica : ListServingReplicas(title, index)) {
      rendition.replicas_by_load.emplace(get_load(replica->info().group()), &replica->info());
    }
    if (!rendition.replicas_by_load.empty()) renditions.push_back(std::move(rendition));
  }

  std::vector<proto::Ticket> candidates;
  for (std::span remaining(renditions); !remaining.empty(); remaining = remaining.subspan(1)) {
    for (const auto& [load, replica] : remaining.front().replicas_by_load) {
      proto::Ticket& candidate = candidates.emplace_back(ticket);
      SetReplica(*replica, candidate);
      candidate.clear_lower_renditions();
      candidate.clear_reserved_bits_per_second();
      if (remaining.size() > 1) CoverLowerRenditions(remaining, record.viewer().audio(), candidate);
    }
  }
  return candidates;
}

}  // namespace stripecast
