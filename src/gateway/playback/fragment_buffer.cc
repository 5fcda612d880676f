#include "gateway/playback/fragment_buffer.h"

#include <algorithm>
#include <ranges>

namespace stripecast {

void FragmentBuffer::AddUnit(UnitIndex unit, std::vector<Buffer> fragments) {
  for (size_t track = 0; track < tracks_.size(); ++track) tracks_[track].try_emplace(unit, std::move(fragments[track]));
}

void FragmentBuffer::RemoveUnitsBefore(TrackIndex track, UnitIndex unit) {
  tracks_[track].erase(tracks_[track].begin(), tracks_[track].lower_bound(unit));
}

std::optional<UnitIndex> FragmentBuffer::FindMissingUnit(TrackIndex track, const Segment& segment) const {
  for (UnitIndex unit = segment.first_unit; unit <= segment.last_unit; ++unit) {
    if (!tracks_[track].contains(unit)) return unit;
  }
  return std::nullopt;
}

Buffer FragmentBuffer::JoinSegment(TrackIndex track, const Segment& segment) const {
  const std::map<UnitIndex, Buffer>& units = tracks_[track];
  if (segment.first_unit == segment.last_unit) return units.at(segment.first_unit);
  const std::ranges::subrange entries(units.find(segment.first_unit), units.upper_bound(segment.last_unit));
  size_t size = 0;
  for (const auto& [unit, fragment] : entries) size += fragment.size();
  Buffer joined = Buffer::Allocate(size);
  uint8_t* destination = joined.mutable_span().data();
  for (const auto& [unit, fragment] : entries)
    destination = std::copy_n(fragment.span().data(), fragment.size(), destination);
  return joined;
}

}  // namespace stripecast
