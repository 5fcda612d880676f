#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "erasure/unit_source.h"

namespace stripecast {

constexpr Duration kGeneratedUnitDuration = 2s;

// Numbers a title's renditions from the highest down, and then its audio tracks.
using GeneratedTrack = uint32_t;

// The tracks that each title of a library has.
struct TrackLayout {
  // If false, a title is one rendition of opaque units, which only the viewer library can play.
  bool is_mp4 = false;
  std::vector<double> rendition_shares = {1};  // Of the highest rendition's length.
  uint32_t audio_track_count = 0;
  bool is_interleaved = false;  // Otherwise the cluster stores MP4 as separate tracks.

  [[nodiscard]] uint32_t rendition_count() const { return rendition_shares.size(); }
  [[nodiscard]] uint32_t track_count() const { return rendition_count() + audio_track_count; }
  [[nodiscard]] bool IsVideo(GeneratedTrack track) const { return track < rendition_count(); }

  // A rendition's picture width and an audio track's language identify it in playlists and init segments.
  [[nodiscard]] uint32_t GetWidth(GeneratedTrack rendition) const;
  [[nodiscard]] std::string GetLanguage(GeneratedTrack audio_track) const;
  [[nodiscard]] std::optional<GeneratedTrack> FindRendition(uint32_t width) const;
  [[nodiscard]] std::optional<GeneratedTrack> FindAudioTrack(std::string_view language) const;
};

// A pseudo-random title. Each unit is a pure function of the fields, so any process can regenerate it.
struct GeneratedTitle {
  uint32_t index = 0;
  uint64_t seed = 0;
  UnitIndex unit_count = 0;
  double mean_unit_length = 0;
  double peak_ratio = 1;
  double mean_scene_s = 0;  // With 0, the units' lengths are independent.
  TrackLayout layout;

  [[nodiscard]] std::string GetName() const;
  // These two count the highest rendition without audio or boxes.
  [[nodiscard]] uint64_t ComputeLength() const;
  [[nodiscard]] size_t ComputeUnitLength(UnitIndex unit) const;
  // These two are for opaque titles; media/ generates MP4.
  [[nodiscard]] Buffer GenerateUnit(UnitIndex unit) const;
  [[nodiscard]] std::unique_ptr<UnitSource> OpenSource() const;
};

// The titles of a scenario. Indexes from title_count() on are the titles of its ingest events.
class Library {
 public:
  explicit Library(const nlohmann::json& scenario);

  [[nodiscard]] uint32_t title_count() const { return title_count_; }
  [[nodiscard]] double min_bitrate_mbit() const { return bitrate_mbit_[0]; }
  [[nodiscard]] const TrackLayout& layout() const { return layout_; }
  [[nodiscard]] GeneratedTitle GetTitle(uint32_t index) const;

  // Writes the length and checksum of each unit of each track for the checker; see tools/checker/README.md.
  void WriteChecksums(const std::filesystem::path& path, unsigned thread_count) const;

 private:
  uint64_t seed_;
  uint32_t title_count_;
  std::array<double, 2> duration_s_;
  std::array<double, 2> bitrate_mbit_;
  double peak_ratio_;
  double mean_scene_s_;
  TrackLayout layout_;
};

}  // namespace stripecast
