#include "cli/commands/auxiliary_options.h"

#include "base/quote.h"
#include "cli/commands/progress_bar.h"
#include "ingest/tracks/added_tracks.h"
#include "ingest/transcode/preview_encoder.h"
#include "ingest/upload/track_info.h"
#include "packaging/previews.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

// Returns the index of the smallest rendition that is large enough for the I-frames, or else of the largest.
uint32_t ChoosePreviewRendition(const proto::TitleInfo& title) {
  constexpr uint32_t kMinHeight = 234;
  const auto rendition = std::ranges::min_element(title.renditions(), {}, [&](const proto::RenditionInfo& candidate) {
    const uint32_t height = title.tracks(static_cast<int>(candidate.export_tracks(0))).height();
    return std::pair(kMinHeight - std::min(height, kMinHeight), candidate.data_bytes());
  });
  return rendition - title.renditions().begin();
}

std::vector<AuxiliaryTrack> EncodePreviews(ClientSession& session, TitleClient& client, const TitleManifests& saved) {
  if (!HasTracks(saved.title)) ThrowError("it is stored interleaved; run `stripecast titles convert` for it first");
  const uint32_t rendition = ChoosePreviewRendition(saved.title);
  const uint32_t video = saved.title.renditions(static_cast<int>(rendition)).export_tracks(0);
  const std::vector<uint32_t> parts = ListCurrentParts(saved.title);
  PreviewEncoder encoder(saved.parts.at(std::ranges::find(parts, video) - parts.begin()));

  const auto progress_bar = std::make_shared<ProgressBar>("Making thumbnails");
  const ExportRequest request{.name = saved.title.name(),
                              .rendition = rendition,
                              .sink = std::bind_front(&PreviewEncoder::Input::WriteBytes, encoder.input()),
                              .on_progress = std::bind_front(&ProgressBar::Update, progress_bar)};
  const auto exported =
      session.AwaitResult<Result<proto::TitleInfo>>([&](auto done) { client.ExportTitle(request, std::move(done)); });
  progress_bar->Clear();
  // FFmpeg would fill the rest of a truncated input with its last frame.
  if (!exported && !encoder.input()->has_failed()) ThrowError("{}", exported.error().message);
  encoder.input()->EndInput();
  while (!encoder.PollExit()) session.Sleep(20ms);
  return encoder.ReadTracks();
}

TitleManifests FetchTitleManifests(ClientSession& session, TitleClient& client, const std::string& name) {
  return session.Await<TitleManifests>([&](auto done) { client.FetchManifests(name, std::move(done)); });
}

}  // namespace

void AuxiliaryOptions::AddOptions(CLI::App& app) {
  app.add_flag("--thumbnails", generates_thumbnails_,
               "Generate image tiles and an I-frame track from the saved video, with ffmpeg");
  app.add_option("--chapters", chapters_path_,
                 "A WebVTT file with a cue for each chapter, or a video with a chapter list")
      ->type_name("FILE");
  app.add_option("--poster", poster_path_, "A JPEG, PNG or WebP image of up to 2 MiB")->type_name("FILE");
  app.add_option("--metadata", metadata_path_, "Your own JSON object of up to 64 KiB")->type_name("FILE");
}

void AuxiliaryOptions::ReadFiles() {
  const auto read_file = [this](std::string_view option, const std::optional<std::string>& path,
                                auto read_description) {
    if (!path) return;
    const Result<proto::MediaDescription> description = read_description(*path);
    if (!description) ThrowError("cannot use {} for {}: {}", QuoteText(*path), option, description.error().message);
    files_.push_back(PlanAddedDescription(*path, *description));
  };
  read_file("--chapters", chapters_path_, ReadChapters);
  read_file("--poster", poster_path_, ReadPoster);
  read_file("--metadata", metadata_path_, ReadMetadata);
}

std::vector<std::string> AuxiliaryOptions::ListPaths() const {
  std::vector<std::string> paths;
  for (const std::optional<std::string>& path : {chapters_path_, poster_path_, metadata_path_}) {
    if (path) paths.push_back(*path);
  }
  return paths;
}

void AuxiliaryOptions::AppendFiles(ClientSession& session, TitleClient& client, bool generates_thumbnails,
                                   AddTracksRequest& request) const {
  request.files.insert(request.files.end(), files_.begin(), files_.end());
  if (!generates_thumbnails) return;
  const TitleManifests saved = FetchTitleManifests(session, client, request.name);
  if (request.expected_version == 0) request.expected_version = saved.title.version();
  try {
    const AddedTracks previews{.auxiliary_tracks = EncodePreviews(session, client, saved)};
    request.files.push_back({"the thumbnails", [previews](const BaseTimes&) { return previews; }});
  } catch (const InterruptedError&) {
    throw;
  } catch (const std::exception& error) {
    ThrowError("cannot make thumbnails for {}: {}", QuoteText(request.name), error.what());
  }
}

std::string ExportAuxiliaryFile(ClientSession& session, const std::string& title_name, proto::TrackInfo::Kind kind) {
  const auto client = TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
  for (const Manifest& manifest : FetchTitleManifests(session, *client, title_name).parts) {
    const proto::MediaDescription description = ParseMediaDescription(manifest);
    if (GetAuxiliaryKind(description) != kind) continue;
    if (description.has_chapter_list()) return WriteChapterCues(description.chapter_list());
    return (description.has_poster() ? description.poster() : description.metadata()).content();
  }
  ThrowError("{0} has no {1}; add it with `stripecast tracks add --{1} FILE`", QuoteText(title_name),
             GetKindName(kind));
}

}  // namespace stripecast
