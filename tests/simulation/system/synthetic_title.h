#pragma once

#include "ingest/title_client.h"
#include "tests/simulation/runtime/simulator.h"

namespace stripecast {

// Random units: the reference against which all delivered bytes are compared.
struct SyntheticTitle {
  static SyntheticTitle Generate(std::string name, Random& random);

  // Makes it a title of two tracks, whose video is `units`. Unless `has_equal_boundaries`, the audio has its own.
  void AddAudioTrack(bool has_equal_boundaries, Random& random);

  // The title must outlive the results. CreateSource is for an interleaved title.
  [[nodiscard]] std::unique_ptr<UnitSource> CreateSource() const;
  [[nodiscard]] IngestRequest MakeIngestRequest() const;
  // Returns the bytes that a viewer gets as `unit`. `is_first` means that it has not got the unit before.
  [[nodiscard]] std::string GetPlayedUnit(UnitIndex unit, bool is_first) const;
  // Returns the export.
  [[nodiscard]] std::string ConcatenateUnits() const;

  std::string name;
  std::vector<SourceUnit> units;
  std::vector<SourceUnit> audio_units;  // Empty if the title is interleaved.
  std::string media_description;
  std::vector<Duration> start_times{0s};  // Of each unit, and then the end of the title.
  bool is_deleted = false;                // Set when its deletion is requested.
};

}  // namespace stripecast
