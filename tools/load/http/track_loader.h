#pragma once

#include "tools/load/http/fetcher.h"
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
  // Returns FileRequest::lead at the time of the call.
  using LeadGetter = std::function<std::optional<Duration>()>;

  // The referents must outlive the loader.
  TrackLoader(EventLoop& loop, Fetcher& fetcher, const GeneratedTitle& title, ListedTrack listing)
      : loop_(loop), fetcher_(fetcher), title_(title), listing_(std::move(listing)) {}

  [[nodiscard]] const ListedTrack& listing() const { return listing_; }

  // Fails with kDataLoss if a file is malformed or belongs to another track. `done` may destroy the loader.
  void LoadSegment(UnitIndex unit, LeadGetter get_lead, Completion<LoadedSegment> done);
  void Cancel() {
    download_.reset();
    lifetime_.Reset();
  }

 private:
  void StartNextDownload();
  void DownloadPlaylist();
  [[nodiscard]] Result<FileRequest> CreateMediaRequest() const;
  void HandleMedia(const Result<DownloadSummary>& transfer);
  void Finish(Result<LoadedSegment> result) { std::exchange(done_, nullptr)(std::move(result)); }

  EventLoop& loop_;
  Fetcher& fetcher_;
  const GeneratedTitle& title_;
  ListedTrack listing_;
  std::optional<MediaPlaylist> playlist_;
  bool has_init_segment_ = false;
  SampleReader reader_{title_.layout};
  UnitIndex unit_ = 0;
  LeadGetter get_lead_;
  Completion<LoadedSegment> done_;
  std::unique_ptr<Download> download_;
  Lifetime lifetime_;
};

// Starts a Download of a whole text file.
std::unique_ptr<Download> DownloadText(Fetcher& fetcher, std::string target, FileLocation location,
                                       Completion<std::string> done);

}  // namespace stripecast
