#pragma once

#include "ingest/export/stored_unit_reader.h"

namespace stripecast {

// Writes the export of some tracks to a sink; see docs/formats/tracks.md. Calls may block; one thread at a time.
class ExportWriter {
 public:
  // `init_segments` has one entry for each track.
  ExportWriter(std::span<const std::string> init_segments, UnitSink sink)
      : header_(MergeInitSegments(init_segments)), sink_(std::move(sink)) {}

  // Units come in the order of OrderTrackUnits.
  Result<> WriteUnit(size_t track, const Buffer& unit);

 private:
  std::string header_;  // Empty once it is written.
  UnitSink sink_;
  TrackInterleaver interleaver_;
};

// The hash and the length of an export.
struct ExportDigest {
  std::string sha256;
  uint64_t length = 0;
};

// Collects the digest of the bytes that its sink receives. Copies share their state.
class ExportHasher {
 public:
  ExportHasher();

  [[nodiscard]] UnitSink GetSink() const;
  // Call it once, after the sink's last call.
  [[nodiscard]] ExportDigest FinishDigest() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

// Both pass all units of `reader`, which has its manifests, to `sink`, and the length of each batch that it has taken
// to the optional `on_written`. The sink is idle when they end. This one passes each unit as it is stored.
Task<> WriteStoredUnits(EventLoop& loop, StoredUnitReader& reader, UnitSink sink,
                        std::function<void(size_t)> on_written = nullptr);
// This one passes the export of the reader's tracks. Subtitles become timed text.
Task<> WriteTrackExport(EventLoop& loop, StoredUnitReader& reader, UnitSink sink,
                        std::function<void(size_t)> on_written = nullptr);

}  // namespace stripecast
