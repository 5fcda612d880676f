#include "cli/commands/title_encoder.h"

#include <future>
#include <thread>

#include "base/quote.h"
#include "base/sha256.h"
#include "cli/commands/progress_bar.h"
#include "client/api/catalog_api.h"
#include "media/subtitles/subtitle_file.h"

namespace stripecast {
namespace {

constexpr Duration kEncodePollInterval = 50ms;

// Returns the source_sha256 of each rendition. It depends on no name or option of FFmpeg, so that a later release does
// not encode a library again.
std::vector<std::string> HashEncodeSources(const IngestSource& source, const EncodeProfile& profile,
                                           std::span<const LadderRung> ladder, const std::stop_token& stop_token) {
  std::string text = GetValueOrThrow(GetValueOrThrow(InputFile::Open(source.path)).ComputeSha256(stop_token));
  for (const TrackInput& sidecar : source.sidecars) text += " " + HashSubtitleInput(sidecar).value_or("");
  text += fmt::format(" {} {} {} {}", profile.crf, profile.preset, profile.stereo_kbit, profile.surround_kbit);
  for (const LadderRung& rung : ladder) text += fmt::format(" {}x{}@{}", rung.width, rung.height, rung.max_kbit);
  std::vector<std::string> digests;
  for (size_t index = 0; index < ladder.size(); ++index)
    digests.push_back(ComputeSha256(AsBytes(fmt::format("{} {}", text, index))));
  return digests;
}

std::vector<IngestSource> ListEncodedSources(const IngestSource& source, const Master& master, size_t rung_count,
                                             const std::filesystem::path& directory) {
  std::vector<IngestSource> sources;
  for (size_t index = 0; index < rung_count; ++index)
    sources.push_back({.path = directory / GetRenditionFileName(index)});
  std::vector<TrackInput>& sidecars = sources.front().sidecars;
  for (size_t index = 0; const Master::Subtitles& subtitles : master.subtitles) {
    TrackInput& input = sidecars.emplace_back(TrackInput::ForFile(directory / GetSubtitleFileName(index++)));
    input.name = fmt::format("from stream {}", subtitles.stream_index);
    input.label = subtitles.label;
  }
  std::ranges::copy(source.sidecars, std::back_inserter(sidecars));
  return sources;
}

}  // namespace

Result<std::optional<proto::TitleInfo>> TitleEncoder::EncodeTitle(PlannedTitle& title) {
  encoder_.reset();
  const auto saved = LocateTitle(title.name);
  if (!saved) return ForwardError(saved);
  try {
    return EncodeOrThrow(title, *saved);
  } catch (const InterruptedError&) {
    throw;
  } catch (const std::exception& error) {
    encoder_.reset();
    return MakeError(ErrorCode::kInvalidArgument, "{}", error.what());
  }
}

std::optional<proto::TitleInfo> TitleEncoder::EncodeOrThrow(PlannedTitle& title,
                                                            const std::optional<proto::TitleLocation>& saved) {
  const IngestSource source = title.sources.front();
  if (title.sources.size() > 1 || source.is_backup || source.is_package)
    ThrowError("--encode needs one video file for each title, not several, a package or a backup");
  const Master master = ProbeMaster(source.path);
  const std::vector<LadderRung> ladder = PlanLadder(master.video, profile_);

  std::packaged_task<std::vector<std::string>(std::stop_token)> hash_sources(
      std::bind_front(HashEncodeSources, source, profile_, ladder));
  const std::shared_future<std::vector<std::string>> hashing = hash_sources.get_future();
  const std::jthread hashing_thread(std::move(hash_sources));
  const auto wait_for_digests = [&] {
    while (hashing.wait_for(0s) != std::future_status::ready) session_.Sleep(kEncodePollInterval);
    return hashing.get();
  };

  if (saved) {
    const bool is_unchanged = std::ranges::all_of(wait_for_digests(), [&](const std::string& digest) {
      return std::ranges::count(saved->title().renditions(), digest, &proto::RenditionInfo::source_sha256) > 0;
    });
    const bool is_damaged = std::ranges::any_of(saved->replicas(), &proto::ReplicaLocation::is_damaged);
    if (is_unchanged && !is_damaged) return saved->title();
    if (!is_replacing_) {
      ThrowError("the title {} {}; replace it with --replace", QuoteText(title.name),
                 is_unchanged ? "is damaged" : "exists, and came from another master, subtitle file or profile");
    }
  }

  encoder_.emplace(source.path, master, profile_);
  ProgressBar progress_bar("Encoding");
  while (!encoder_->PollCompletion()) {
    const double share = ToSeconds(encoder_->ReadEncodedDuration()) / std::max(ToSeconds(master.duration), 1.0);
    progress_bar.Update(static_cast<uint64_t>(share * source.size), source.size);
    session_.Sleep(kEncodePollInterval);
  }

  PlannedTitle encoded = PlanTitle(ListEncodedSources(source, master, ladder.size(), encoder_->directory()), title.name,
                                   TitleLayout::kTracks);
  encoded.files = title.files;
  encoded.source_bytes = title.source_bytes;
  encoded.master_sha256s = wait_for_digests();
  encoded.check_sources = title.check_sources;
  encoded.warnings = title.warnings;
  std::ranges::copy(master.warnings, std::back_inserter(encoded.warnings));
  title = std::move(encoded);
  return std::nullopt;
}

Result<std::optional<proto::TitleLocation>> TitleEncoder::LocateTitle(const std::string& name) {
  CatalogApi catalog(session_.GetHeadends());
  auto located =
      session_.AwaitResult<Result<proto::TitleLocation>>([&](auto done) { catalog.LocateTitle(name, done); });
  if (!located && located.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!located) return ForwardError(located);
  return std::move(*located);
}

}  // namespace stripecast
