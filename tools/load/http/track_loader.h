#pragma once

#include "tools/load/http/download.h"
#include "tools/load/http/playlist_reader.h"
#include "tools/load/media/sample_reader.h"

namespace stripecast {

struct LoadedSegment {
  GeneratedTrack track = 0;
  SampleDigest digest;
  DownloadSummary transfer;
};

// Loads the segments of one track, one at a time. Its media playlist and init segment precede the first.
class TrackLoader {
 public:
  // `title` must outlive the loader.
  TrackLoader(FetchContext context, const GeneratedTitle& title, ListedTrack listing)
      : context_(context), title_(title), listing_(std::move(listing)) {}

  [[nodiscard]] const ListedTrack& listing() const { return listing_; }

  // Fails with kDataLoss if a file is malformed or belongs to another track. `done` may destroy the loader.
  void LoadSegment(UnitIndex unit, Completion<LoadedSegment> done);
  void Cancel() {
    download_.reset();
    lifetime_.Reset();
  }

 private:
  void StartNextDownload();
  void DownloadPlaylist();
  void DownloadMedia(const std::string& target, UnitIndex unit);
  void HandleMedia(const Result<DownloadSummary>& transfer);
  void Finish(Result<LoadedSegment> result) { std::exchange(done_, nullptr)(std::move(result)); }

  FetchContext context_;
  const GeneratedTitle& title_;
  ListedTrack listing_;
  std::optional<MediaPlaylist> playlist_;
  bool has_init_segment_ = false;
  SampleReader reader_{title_.layout};
  UnitIndex unit_ = 0;
  Completion<LoadedSegment> done_;
  std::unique_ptr<Download> download_;
  Lifetime lifetime_;
};

// Starts a Download of a whole text file.
std::unique_ptr<Download> DownloadText(FetchContext context, std::string target, FileLocation location,
                                       Completion<std::string> done);

}  // namespace stripecast
