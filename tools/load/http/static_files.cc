#include "tools/load/http/static_files.h"

#include <atomic>
#include <ranges>
#include <thread>

#include "base/exceptions.h"
#include "tools/load/media/generated_samples.h"
#include "tools/load/media/mp4_writer.h"
#include "tools/load/threads.h"

namespace stripecast {
namespace {

constexpr Duration kUploadTimeout = 60s;
constexpr Duration kUploadRetryDelay = 300ms;

// A file's name is relative to the playlists, which are all in one directory.
std::string GetFileName(const GeneratedTitle& title, std::string_view suffix) {
  return fmt::format("{}-{}", title.index, suffix);
}

std::string WriteMaster(const GeneratedTitle& title, std::span<const uint64_t> peak_bitrates) {
  const TrackLayout& layout = title.layout;
  const bool has_audio = layout.audio_track_count > 0;
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  for (GeneratedTrack track = 0; track < layout.track_count(); ++track) {
    const std::string name = GetFileName(title, fmt::format("{}.m3u8", track));
    if (layout.IsVideo(track)) {
      text += fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={},RESOLUTION={}x{},CODECS=\"avc1.42c01e{}\n{}\n",
                          peak_bitrates[track] + (has_audio ? peak_bitrates.back() : 0), layout.GetWidth(track),
                          kGeneratedHeight, has_audio ? R"(,mp4a.40.2",AUDIO="audio")" : "\"", name);
    } else {
      text += fmt::format("#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"audio\",NAME=\"{0}\",LANGUAGE=\"{0}\",URI=\"{1}\"\n",
                          layout.GetLanguage(track), name);
    }
  }
  return text;
}

// Uploads whole titles on the calling thread.
class TitleUploader {
 public:
  TitleUploader(const SegmentStore& store, const TlsOptions& tls)
      : store_(store),
        system_(GetValueOrThrow(SystemRuntime::Create(tls))),
        client_(HttpClient::Create(system_->GetRuntime())) {}

  void UploadTitle(const GeneratedTitle& title) {
    std::vector<uint64_t> peak_bitrates;
    for (GeneratedTrack track = 0; track < title.layout.track_count(); ++track) {
      peak_bitrates.push_back(UploadTrack(title, track));
    }
    UploadFile(title, {}, GetFileName(title, "master.m3u8"), WriteMaster(title, peak_bitrates));
  }

 private:
  // Returns the highest bitrate of a segment.
  uint64_t UploadTrack(const GeneratedTitle& title, GeneratedTrack track) {
    const std::array tracks = {track};
    const std::string init_name = GetFileName(title, fmt::format("{}.mp4", track));
    UploadFile(title, {track}, init_name, WriteGeneratedInitSegment(title.layout, tracks));
    std::string playlist = fmt::format(
        "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-MAP:URI=\"{}\"\n",
        kGeneratedUnitDuration / 1s, init_name);
    size_t max_length = 0;
    for (UnitIndex unit = 0; unit < title.unit_count; ++unit) {
      const std::string name = GetFileName(title, fmt::format("{}-{}.m4s", track, unit));
      std::string segment = WriteGeneratedFragment(title, tracks, unit);
      max_length = std::max(max_length, segment.size());
      UploadFile(title, {track, unit}, name, std::move(segment));
      playlist += fmt::format("#EXTINF:{:.3f},\n{}\n", ToSeconds(kGeneratedUnitDuration), name);
    }
    UploadFile(title, {track}, GetFileName(title, fmt::format("{}.m3u8", track)), playlist + "#EXT-X-ENDLIST\n");
    return max_length * 8 * 1s / kGeneratedUnitDuration;
  }

  void UploadFile(const GeneratedTitle& title, FileLocation location, const std::string& name, std::string body) {
    const HttpRequest request = {.method = "PUT", .target = "/video/" + name, .body = std::move(body)};
    const std::vector<ServerHandle> servers = store_.ListServers(title, location);
    for (const ServerHandle& server : servers | std::views::take(store_.copy_count())) {
      SendUntilAccepted((server->is_https ? "https://" : "") + server->address, request);
    }
  }

  void SendUntilAccepted(const std::string& server, const HttpRequest& request) {
    const EventLoop& loop = system_->GetRuntime().loop;
    Result<HttpResponse> response;
    for (const TimePoint deadline = loop.Now() + kUploadTimeout; loop.Now() < deadline;) {
      client_->Send(server, request, kUploadTimeout, [&](Result<HttpResponse> result) {
        response = std::move(result);
        system_->Stop();
      });
      system_->Run();
      if (response && response->status < 300) return;
      std::this_thread::sleep_for(kUploadRetryDelay);
    }
    ThrowError("cannot upload {} to {}: {}", request.target, server, AsText(GetValueOrThrow(response).body.span()));
  }

  const SegmentStore& store_;
  std::unique_ptr<SystemRuntime> system_;
  std::unique_ptr<HttpClient> client_;
};

}  // namespace

std::string GetMasterPlaylistPath(const GeneratedTitle& title) { return "/video/" + GetFileName(title, "master.m3u8"); }

void UploadLibrary(const SegmentStore& store, const Library& library, const TlsOptions& tls) {
  std::atomic<uint32_t> next_index = 0;
  RunOnThreads(store.server_count(), [&] {
    TitleUploader uploader(store, tls);
    for (uint32_t index = next_index++; index < library.title_count(); index = next_index++) {
      uploader.UploadTitle(library.GetTitle(index));
    }
  });
}

}  // namespace stripecast
