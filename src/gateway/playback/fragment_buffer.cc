#include "gateway/playback/fragment_buffer.h"

namespace stripecast {

void FragmentBuffer::AddUnit(UnitIndex unit, std::vector<BufferList> fragments) {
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

BufferList FragmentBuffer::GetSegment(TrackIndex track, const Segment& segment) const {
  BufferList parts;
  for (UnitIndex unit = segment.first_unit; unit <= segment.last_unit; ++unit) {
    const BufferList& fragment = tracks_[track].at(unit);
    parts.insert(parts.end(), fragment.begin(), fragment.end());
  }
  return parts;
}

}  // namespace stripecast
