#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "media/demux/input_file.h"
#include "media/media_description.pb.h"

namespace stripecast {

struct TimeWindow {
  Duration start{};
  Duration end{};
};

// Bytes with one header and continuous timestamps: a file, a DASH period, or HLS segments between discontinuities.
struct InputPart {
  SharedRanges ranges;
  Duration start_time{};             // In the title, as the manifest declares it.
  Duration duration{};               // As the manifest declares it, or 0.
  Duration time_offset{};            // Added to the timestamps, to synchronize them with those of the other inputs.
  std::optional<TimeWindow> window;  // The times that are shown, after that offset. Only a placed period has one.
};

// A file, or the segments of one media playlist or representation.
struct TrackInput {
  static TrackInput ForFile(const std::filesystem::path& path) {
    return {path.filename(), {{.ranges = ShareRanges({{path}})}}};
  }

  std::string name;  // For messages.
  std::vector<InputPart> parts;
  proto::TrackLabel label;   // Its fields override those of the input's first audio track or of its subtitles.
  bool is_packaged = false;  // A manifest lists it.
  std::map<std::string, proto::TrackLabel> caption_labels;  // Of video, by the stream id of proto::CaptionLabel.
  std::vector<proto::KeySystem> key_systems;
};

// What the first of the inputs of a container must have. Any input may have audio.
enum class MainTrack : uint8_t { kVideo, kAudio };

// Everything that becomes one rendition, or some audio tracks.
struct MediaInput {
  std::vector<TrackInput> streams;
  std::vector<TrackInput> subtitles;
  bool has_periods = false;  // The parts are DASH periods.
  MainTrack main_track = MainTrack::kVideo;
};

}  // namespace stripecast
