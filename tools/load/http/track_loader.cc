#include "tools/load/http/track_loader.h"

namespace stripecast {

void TrackLoader::LoadSegment(UnitIndex unit, Completion<LoadedSegment> done) {
  unit_ = unit;
  done_ = std::move(done);
  StartNextDownload();
}

void TrackLoader::StartNextDownload() {
  if (!playlist_) return DownloadPlaylist();
  const Result<std::string> target =
      ResolveTarget(listing_.playlist_target, has_init_segment_ ? playlist_->segment_uris[unit_] : playlist_->init_uri);
  if (target) return DownloadMedia(*target, has_init_segment_ ? unit_ : 0);
  PostResult(context_.pool.loop(), Completion<LoadedSegment>(lifetime_.Bind(std::move(done_))), ForwardError(target));
}

void TrackLoader::DownloadPlaylist() {
  download_ = DownloadText(context_, listing_.playlist_target, {listing_.track}, [this](Result<std::string> text) {
    if (!text) return Finish(ForwardError(text));
    Result<MediaPlaylist> playlist = ParseMediaPlaylist(*text, title_.unit_count);
    if (!playlist) return Finish(ForwardError(playlist));
    playlist_ = std::move(*playlist);
    StartNextDownload();
  });
}

void TrackLoader::DownloadMedia(const std::string& target, UnitIndex unit) {
  DownloadSink sink = {.append_bytes = [this](ByteSpan bytes) { reader_.AppendBytes(bytes); },
                       .discard_bytes = [this] { std::ignore = reader_.TakeDigests(); }};
  sink.discard_bytes();  // Those of a cancelled download.
  download_ = std::make_unique<Download>(context_, target, FileLocation{listing_.track, unit}, std::move(sink),
                                         std::bind_front(&TrackLoader::HandleMedia, this));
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

std::unique_ptr<Download> DownloadText(FetchContext context, std::string target, FileLocation location,
                                       Completion<std::string> done) {
  auto text = std::make_shared<std::string>();
  DownloadSink sink = {.append_bytes = [text](ByteSpan bytes) { *text += AsText(bytes); },
                       .discard_bytes = [text] { text->clear(); }};
  auto pass_text = [text, done = std::move(done)](const Result<DownloadSummary>& transfer) mutable {
    transfer ? done(std::move(*text)) : done(ForwardError(transfer));
  };
  return std::make_unique<Download>(context, std::move(target), location, std::move(sink), std::move(pass_text));
}

}  // namespace stripecast
