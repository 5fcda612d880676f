#include "gateway/segment_map.h"

#include <ranges>

#include "auth/credentials.h"
#include "auth/ticket_renditions.h"
#include "base/quote.h"
#include "media/timeline/common_timescale.h"
#include "protocol/api_error.h"
#include "protocol/group_config.h"
#include "protocol/unit_plan.h"

namespace stripecast {
namespace {

// Returns the ticket as the nodes apply it to `name`, if a loader may ask them for that track.
std::optional<proto::Ticket> FindDirectTicket(const StreamGrant& grant, const TrackName& name) {
  const proto::Ticket ticket = ReadUnverifiedTicket(grant.ticket).value_or(proto::Ticket());
  const auto lacks_url = [](const proto::SlotAssignment& slot) { return slot.public_url().empty(); };
  if (ticket.delivery() != proto::Ticket::DIRECT || std::ranges::any_of(grant.group.slots(), lacks_url))
    return std::nullopt;
  const auto* packaged = std::get_if<PackagedTrackName>(&name);
  return packaged != nullptr ? SelectRendition(ticket, packaged->rendition) : ticket;
}

Json DescribeNodes(const StreamGrant& grant, const proto::Ticket& ticket, const Timeline& timeline) {
  const StripeMap map{GetErasureScheme(grant.group), ticket.seed(), timeline.unit_count()};
  const proto::Schedule schedule;
  const UnitPlanner planner(ticket, map, timeline, schedule);
  std::vector<SlotIndex> holders, alternates;
  for (UnitIndex unit = 0; unit < map.unit_count; ++unit) {
    SlotMask avoided_slots = GetSlotBit(holders.emplace_back(planner.GetStoringSlot(unit)));
    for (uint32_t rank = 0; rank < map.scheme.parity_count(); ++rank) {
      const UnitPlan plan =
          planner.PlanRequest(unit, /*is_reconstructed=*/true, /*epoch=*/0, /*offset=*/0, avoided_slots);
      avoided_slots |= GetSlotBit(alternates.emplace_back(plan.sender));
    }
  }
  Json urls = Json::array();
  for (const proto::SlotAssignment& slot : grant.group.slots()) urls.push_back(slot.public_url());
  return {{"ticket", grant.ticket},
          {"group_version", grant.group.version()},
          {"node_urls", std::move(urls)},
          {"unavailable_slots", grant.unavailable_slots},
          {"parity_count", map.scheme.parity_count()},
          {"holders", holders},
          {"alternates", alternates}};
}

}  // namespace

Result<std::string> WriteSegmentMap(PresentationFiles& files, std::string_view track, const StreamGrant& grant) {
  const std::optional<TrackName> name = ParseTrackName(track);
  const std::vector<Segment>* segments = name ? files.FindSegments(*name) : nullptr;
  if (!name || segments == nullptr)
    return MakeError(ErrorCode::kNotFound, "the playback has no video or audio track {}", QuoteText(track));
  const TrackLocation location = files.presentation().FindTrack(*name).value_or(TrackLocation());
  const Rendition& rendition = *files.presentation().renditions[location.rendition];
  const auto* packaged = std::get_if<PackagedTrackName>(&*name);
  const bool is_converted = packaged != nullptr && packaged->version == PackagingVersion::kCommonTimescale;

  std::vector<int64_t> times;
  std::vector<UnitIndex> first_units;
  for (const Segment& segment : *segments) {
    times.push_back(segment.start_ticks);
    first_units.push_back(segment.first_unit);
  }
  times.push_back(segments->back().end_ticks);
  first_units.push_back(segments->back().last_unit + 1);
  const proto::MediaTrack& media = rendition.media->GetTrack(location.track);
  std::vector<uint64_t> lengths;
  for (int unit = 0; unit < media.sample_counts_size(); ++unit)
    lengths.push_back(media.sample_counts(unit) == 0 ? 0 : std::max<uint64_t>(media.byte_counts(unit), 1));

  Json map = {
      {"track", track},
      {"kind", rendition.IsVideo(location.track) ? "video" : "audio"},
      {"timescale", is_converted ? kCommonVideoTimescale : rendition.media->GetMovieTrack(location.track).timescale},
      {"segment_times", times},
      {"segment_first_units", first_units},
      {"unit_lengths", lengths}};
  const std::optional<proto::Ticket> ticket = FindDirectTicket(grant, *name);
  if (ticket && files.presentation().AllowsDirectDelivery())
    map["nodes"] = DescribeNodes(grant, *ticket, rendition.timeline);
  return SerializeJson(map);
}

}  // namespace stripecast
