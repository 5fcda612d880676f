#include "ingest/export/export_writer.h"

#include <set>

#include "base/sha256.h"
#include "ingest/worker_sequence.h"
#include "io/semaphore.h"
#include "media/tracks/timed_text_writer.h"

namespace stripecast {
namespace {

// The bytes that have been read, and that the sink has yet to take.
constexpr size_t kWindowBytes = size_t{8} << 20;

using UnitWriter = std::function<Result<>(const StoredUnit&)>;

Task<> FinishBatch(Task<> write, size_t length, const std::function<void(size_t)>& on_written,
                   [[maybe_unused]] Permit permit) {
  auto written = co_await write;
  if (written && on_written) on_written(length);
  co_return written;
}

Task<> WriteUnits(EventLoop& loop, StoredUnitReader& reader, UnitWriter write_unit,
                  std::function<void(size_t)> on_written) {
  const auto writer = std::make_shared<UnitWriter>(std::move(write_unit));
  Semaphore window(loop, kWindowBytes);
  WorkerSequence stage(loop);
  TaskGroup writes;
  Result<std::vector<StoredUnit>> units;
  while (!writes.HasFailed()) {
    units = co_await reader.ReadBatch();
    if (!units || units->empty()) break;
    size_t length = 0;
    for (const StoredUnit& unit : *units) length += unit.data.size();
    auto permit = co_await window.Acquire(length);
    auto write = stage.RunJob([writer, batch = std::move(*units)]() -> Result<> {
      for (const StoredUnit& unit : batch) {
        if (auto written = (*writer)(unit); !written) return written;
      }
      return {};
    });
    writes.AddTask(FinishBatch(std::move(write), length, on_written, std::move(*permit)));
  }
  const auto written = co_await writes.WaitForResult();
  co_return written && !units ? ForwardError(units) : written;
}

}  // namespace

Result<> ExportWriter::WriteUnit(size_t track, const Buffer& unit) {
  if (!header_.empty()) {
    if (auto written = sink_(AsBytes(std::exchange(header_, {}))); !written) return written;
  }
  const auto boxes = interleaver_.ConvertUnit(track, unit);
  if (!boxes) return ForwardError(boxes);
  for (const Buffer& box : *boxes) {
    if (auto written = sink_(box.span()); !written) return written;
  }
  return {};
}

struct ExportHasher::State {
  Sha256 hash;
  uint64_t length = 0;
};

ExportHasher::ExportHasher() : state_(std::make_shared<State>()) {}

UnitSink ExportHasher::GetSink() const {
  return [state = state_](ByteSpan bytes) {
    state->hash.Update(bytes);
    state->length += bytes.size();
    return Result<>();
  };
}

ExportDigest ExportHasher::FinishDigest() const { return {state_->hash.FinishDigest(), state_->length}; }

Task<> WriteStoredUnits(EventLoop& loop, StoredUnitReader& reader, UnitSink sink,
                        std::function<void(size_t)> on_written) {
  const auto write_unit = [sink = std::move(sink)](const StoredUnit& unit) { return sink(unit.data.span()); };
  return WriteUnits(loop, reader, write_unit, std::move(on_written));
}

Task<> WriteTrackExport(EventLoop& loop, StoredUnitReader& reader, UnitSink sink,
                        std::function<void(size_t)> on_written) {
  std::vector<std::string> init_segments;
  std::set<size_t> subtitle_tracks;
  for (const Manifest& manifest : reader.manifests()) {
    init_segments.push_back(manifest.timeline.init_segment());
    proto::MediaDescription description;
    if (!description.ParseFromString(manifest.media_description) || description.subtitles().empty()) continue;
    subtitle_tracks.insert(init_segments.size() - 1);
    init_segments.back() = WriteTimedTextHeader(description.subtitles(0).label());
  }
  const auto write_unit = [writer = ExportWriter(init_segments, std::move(sink)),
                           subtitle_tracks](const StoredUnit& unit) mutable -> Result<> {
    if (!subtitle_tracks.contains(unit.position.track)) return writer.WriteUnit(unit.position.track, unit.data);
    proto::SubtitleTrack subtitles;
    if (!subtitles.ParseFromString(std::string(AsText(unit.data.span()))))
      return MakeError(ErrorCode::kDataLoss, "the subtitles of exported track {} are malformed",
                       unit.position.track + 1);
    return writer.WriteUnit(unit.position.track, WriteTimedTextFragment(subtitles));
  };
  return WriteUnits(loop, reader, write_unit, std::move(on_written));
}

}  // namespace stripecast
