#include "tools/load/http/track_loader.h"

namespace stripecast {

void TrackLoader::LoadSegment(UnitIndex unit, LeadGetter get_lead, Completion<LoadedSegment> done) {
  unit_ = unit;
  get_lead_ = std::move(get_lead);
  done_ = std::move(done);
  StartNextDownload();
}

void TrackLoader::StartNextDownload() {
  if (!playlist_) return DownloadPlaylist();
  Result<FileRequest> request = CreateMediaRequest();
  if (!request)
    return PostResult(loop_, Completion<LoadedSegment>(lifetime_.Bind(std::move(done_))), ForwardError(request));
  DownloadSink sink = {.append_bytes = [this](ByteSpan bytes) { reader_.AppendBytes(bytes); },
                       .discard_bytes = [this] { std::ignore = reader_.TakeDigests(); }};
  sink.discard_bytes();  // Those of a cancelled download.
  download_ =
      fetcher_.FetchFile(std::move(*request), std::move(sink), std::bind_front(&TrackLoader::HandleMedia, this));
}

void TrackLoader::DownloadPlaylist() {
  download_ = DownloadText(fetcher_, listing_.playlist_target, {listing_.track}, [this](Result<std::string> text) {
    if (!text) return Finish(ForwardError(text));
    Result<MediaPlaylist> playlist = ParseMediaPlaylist(*text, title_.unit_count);
    if (!playlist) return Finish(ForwardError(playlist));
    playlist_ = std::move(*playlist);
    StartNextDownload();
  });
}

Result<FileRequest> TrackLoader::CreateMediaRequest() const {
  using enum FileRequest::Kind;
  const std::vector<std::string>& uris = playlist_->segment_uris;
  const auto target = ResolveTarget(listing_.playlist_target, has_init_segment_ ? uris[unit_] : playlist_->init_uri);
  if (!target) return ForwardError(target);
  if (!has_init_segment_) return FileRequest{kInitSegment, *target, {listing_.track}};
  FileRequest request = {title_.layout.IsVideo(listing_.track) ? kVideoSegment : kAudioSegment,
                         *target,
                         {listing_.track, unit_},
                         get_lead_()};
  if (!request.lead && unit_ + 1 < uris.size())
    request.next_target = ResolveTarget(listing_.playlist_target, uris[unit_ + 1]).value_or("");
  return request;
}

void TrackLoader::HandleMedia(const Result<DownloadSummary>& transfer) {
  if (!transfer) return Finish(ForwardError(transfer));
  const Result<TrackDigests> digests = reader_.TakeDigests();
  if (!digests) return Finish(ForwardError(digests));
  if (digests->size() != 1 || !digests->contains(listing_.track)) {
    return Finish(
        MakeError(ErrorCode::kDataLoss, "the init segment of track {} describes other tracks", listing_.track));
  }
  if (!std::exchange(has_init_segment_, true)) return StartNextDownload();
  Finish(LoadedSegment{listing_.track, digests->at(listing_.track), *transfer});
}

std::unique_ptr<Download> DownloadText(Fetcher& fetcher, std::string target, FileLocation location,
                                       Completion<std::string> done) {
  auto text = std::make_shared<std::string>();
  auto pass_text = [text, done = std::move(done)](const Result<DownloadSummary>& transfer) mutable {
    transfer ? done(std::move(*text)) : done(ForwardError(transfer));
  };
  return fetcher.FetchFile({.target = std::move(target), .location = location}, CreateTextSink(text),
                           std::move(pass_text));
}

}  // namespace stripecast
