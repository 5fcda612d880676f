#include "tools/load/media/source_files.h"

#include <sys/mman.h>

#include "base/exceptions.h"
#include "cli/config/files.h"
#include "ingest/planner/ingest_plan.h"
#include "tools/load/media/mp4_writer.h"

namespace stripecast {

SourceFiles::SourceFiles(const GeneratedTitle& title)
    : name_(title.GetName()), is_interleaved_(title.layout.is_interleaved) {
  const TrackLayout& layout = title.layout;
  for (GeneratedTrack rendition = 0; rendition < layout.rendition_count(); ++rendition) {
    const int descriptor = memfd_create(name_.c_str(), MFD_CLOEXEC);
    std::FILE* const file = fdopen(descriptor, "w");
    if (file == nullptr) ThrowSystemError("cannot create a file in memory for {}", name_);
    files_.emplace_back(file, std::fclose);
    paths_.push_back(fmt::format("/proc/self/fd/{}", descriptor));
    const auto write_bytes = [&](std::string_view bytes) {
      WriteToDescriptor(descriptor, bytes, name_);
      byte_count_ += bytes.size();
    };
    std::vector tracks = {rendition};
    for (GeneratedTrack track = layout.rendition_count(); track < layout.track_count(); ++track)
      tracks.push_back(track);
    write_bytes(WriteGeneratedInitSegment(layout, tracks));
    for (UnitIndex unit = 0; unit < title.unit_count; ++unit) {
      write_bytes(WriteGeneratedFragment(title, tracks, unit));
      if (rendition > 0 && tracks.size() > 1 && !is_interleaved_)
        byte_count_ -= WriteGeneratedFragment(title, std::span(tracks).subspan(1), unit).size();
    }
  }
}

IngestRequest SourceFiles::CreateIngestRequest() const {
  const PlannedTitle title =
      PlanIngest(paths_, name_, is_interleaved_ ? TitleLayout::kInterleaved : TitleLayout::kTracks).titles.front();
  GetValueOrThrow(title.validity);
  return title.MakeRequest();
}

}  // namespace stripecast
