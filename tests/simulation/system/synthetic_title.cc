#include "tests/simulation/system/synthetic_title.h"

#include <algorithm>

#include "base/sha256.h"
#include "media/media_description.pb.h"
#include "media/mp4/box.h"
#include "media/tracks/track_interleaver.h"

namespace stripecast {
namespace {

class SyntheticSource final : public UnitSource {
 public:
  SyntheticSource(const std::vector<SourceUnit>& units, std::string media_description)
      : units_(units), media_description_(std::move(media_description)) {}

  Result<std::optional<SourceUnit>> ReadUnit() override {
    if (next_index_ == units_.size()) return std::nullopt;
    return units_[next_index_++];
  }
  SourceSummary GetSummary() override { return {.media_description = media_description_}; }
  [[nodiscard]] uint64_t EstimateLength() const override {
    uint64_t length = 0;
    for (const SourceUnit& unit : units_) length += unit.data.size();
    return length;
  }

 private:
  const std::vector<SourceUnit>& units_;
  std::string media_description_;
  size_t next_index_ = 0;
};

// The interleaver passes such a unit through unchanged.
Buffer MakeMediaBox(ByteSpan samples) {
  BoxWriter writer;
  writer.BeginBox("mdat");
  writer.WriteBytes(samples);
  writer.EndBox();
  return Buffer::CopyFrom(AsBytes(writer.bytes()));
}

std::string DescribeTrack(uint32_t sample_rate) {
  proto::MediaDescription description;
  description.add_tracks()->set_sample_rate(sample_rate);
  return description.SerializeAsString();
}

}  // namespace

SyntheticTitle SyntheticTitle::Generate(std::string name, Random& random) {
  SyntheticTitle title{std::move(name)};
  const uint64_t max_length = random.DrawBoolean(0.7) ? 2000 : 20000;
  const bool is_irregular = random.DrawBoolean(0.3);
  title.units.resize(random.DrawInteger(1, 50));
  for (SourceUnit& unit : title.units) {
    unit.data = Buffer::Allocate(random.DrawInteger(max_length / 4, max_length));
    std::ranges::generate(unit.data.mutable_span(), [&] { return random.Generate(); });
    unit.duration = is_irregular ? random.DrawDuration(500ms, 3s) : 2s;
    unit.starts_on_keyframe = !is_irregular || &unit == title.units.data() || random.DrawBoolean(0.6);
    title.start_times.push_back(title.start_times.back() + unit.duration);
  }
  return title;
}

void SyntheticTitle::AddAudioTrack(bool has_equal_boundaries, Random& random) {
  Duration remaining_duration{};
  for (SourceUnit& unit : units) {
    unit.data = MakeMediaBox(unit.data.span());
    remaining_duration += unit.duration;
  }
  while (remaining_duration > 0s) {
    std::vector<uint8_t> samples(random.DrawInteger(0, 300));
    std::ranges::generate(samples, [&] { return random.Generate(); });
    const Duration duration = has_equal_boundaries ? units[audio_units.size()].duration
                                                   : std::min(random.DrawDuration(500ms, 3s), remaining_duration);
    audio_units.push_back({MakeMediaBox(samples), duration});
    remaining_duration -= duration;
  }
}

std::unique_ptr<UnitSource> SyntheticTitle::CreateSource() const {
  return std::make_unique<SyntheticSource>(units, media_description);
}

IngestRequest SyntheticTitle::MakeIngestRequest() const {
  if (audio_units.empty()) return {name, {[this] { return CreateSource(); }}};
  StoredTracks stored;
  stored.tracks = {[this] { return std::make_unique<SyntheticSource>(units, DescribeTrack(0)); },
                   [this] { return std::make_unique<SyntheticSource>(audio_units, DescribeTrack(48'000)); }};
  proto::RenditionInfo& rendition = *stored.title.add_renditions();
  proto::TrackRevision& revision = *stored.title.add_track_revisions();
  for (const uint32_t track : {0, 1}) {
    stored.title.add_tracks()->mutable_storage()->set_data_bytes(stored.tracks[track]().value()->EstimateLength());
    revision.add_tracks(track);
    rendition.add_export_tracks(track);
  }
  const std::string bytes = ConcatenateUnits();
  rendition.set_sha256(ComputeSha256(AsBytes(bytes)));
  rendition.set_source_sha256(rendition.sha256());
  rendition.set_manifest_sha256(rendition.sha256());
  rendition.set_data_bytes(bytes.size());
  rendition.set_unit_count(units.size());
  for (const SourceUnit& unit : units) rendition.set_duration_us(rendition.duration_us() + unit.duration.count());
  return {.name = name, .stored_tracks = std::move(stored)};
}

std::string SyntheticTitle::GetPlayedUnit(UnitIndex unit, bool is_first) const {
  std::string bytes(AsText(units.at(unit).data.span()));
  if (audio_units.empty()) return bytes;
  if (unit == 0) bytes.insert(0, MergeInitSegments(std::vector<std::string>(2)));
  Duration audio_start{};
  for (const SourceUnit& audio : audio_units) {
    const bool has_begun =
        is_first ? audio_start + audio.duration > start_times[unit] : audio_start >= start_times[unit];
    if (has_begun && audio_start < start_times[unit + 1]) bytes += AsText(audio.data.span());
    audio_start += audio.duration;
  }
  return bytes;
}

std::string SyntheticTitle::ConcatenateUnits() const {
  std::string bytes;
  for (UnitIndex unit = 0; unit < units.size(); ++unit) bytes += GetPlayedUnit(unit, /*is_first=*/false);
  return bytes;
}

}  // namespace stripecast
