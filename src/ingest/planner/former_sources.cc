#include "ingest/planner/former_sources.h"

#include "ingest/planner/rendition_descriptions.h"
#include "ingest/planner/source_files.h"
#include "media/subtitles/subtitle_file.h"

namespace stripecast {
namespace {

// Has a hash, but fails as soon as an ingest would upload it.
class HashOnlySource : public UnitSource {
 public:
  HashOnlySource(InputFile file, Error error) : file_(std::move(file)), error_(std::move(error)) {}

  Result<std::optional<SourceUnit>> ReadUnit() override { return std::unexpected(error_); }
  SourceSummary GetSummary() override { return {}; }
  Result<std::string> HashSourceFile() override { return file_.ComputeSha256(); }
  [[nodiscard]] uint64_t EstimateLength() const override { return file_.size(); }

 private:
  InputFile file_;
  Error error_;
};

// Returns no renditions if a package is invalid.
std::vector<UnitSourceFactory> ListFormerRenditions(const PlannedTitle& title, const Error& error) {
  std::vector<UnitSourceFactory> renditions;
  for (const std::filesystem::path& path : title.files) {
    const Package file{.renditions = {{.streams = {TrackInput::ForFile(path)}}}};
    const Package package = HasManifestExtension(path) ? ReadPackage(path, MpdRules::kVersion02).value_or(file) : file;
    if (!package.validity) return {};
    for (const MediaInput& input : package.renditions) {
      renditions.emplace_back([streams = input.streams, error]() -> Result<std::unique_ptr<UnitSource>> {
        Result<InputFile> source = ConcatenateInputs(streams);
        if (!source) return ForwardError(source);
        return std::make_unique<HashOnlySource>(std::move(*source), error);
      });
    }
  }
  return renditions;
}

bool MayHaveFormerTitle(const PlannedTitle& title, const Error& error) {
  const bool has_mpd = std::ranges::any_of(title.files, [](const auto& path) { return HasExtension(path, ".mpd"); });
  return std::ranges::none_of(title.inputs, std::logical_not()) &&
         (error.code == ErrorCode::kInvalidArgument || (error.code == ErrorCode::kAlreadyExists && has_mpd));
}

std::string DescribeFormerTitle(const Error& error) {
  if (error.code == ErrorCode::kInvalidArgument) {
    return fmt::format(
        "an earlier version saved this source, but it is now refused: {}; save an intact one with --replace",
        error.message);
  }
  return "0.2.0 saved this package with an alternate video, swapped tracks or segments that its manifest excludes; "
         "correct the title with --replace";
}

}  // namespace

void FindFormerTitle(EventLoop& loop, TitleClient& client, const PlannedTitle& title, const Error& error,
                     const std::function<void(Result<IngestResult>)>& done) {
  if (!MayHaveFormerTitle(title, error)) return done(std::unexpected(error));
  const auto finish = [error, done](Result<IngestResult> result) {
    if (!result || !result->was_already_saved) return done(std::unexpected(error));
    result->warnings = {DescribeFormerTitle(error)};
    done(std::move(result));
  };
  // A later version stores a hash of the manifest. For its titles, other segments mean that the manifest has changed.
  client.FetchManifests(title.name, [&loop, &client, &title, error, finish](const Result<TitleManifests>& saved) {
    const auto has_hash = [](const proto::MediaDescription& rendition) { return !rendition.manifest_sha256().empty(); };
    if (!saved || std::ranges::any_of(DescribeRenditions(*saved), has_hash)) return finish(std::unexpected(error));
    const auto request = std::make_shared<IngestRequest>(IngestRequest{.name = title.name});
    loop.RunOnWorker([request, &title, error] { request->renditions = ListFormerRenditions(title, error); },
                     [request, &client, error, finish] {
                       if (request->renditions.empty()) return finish(std::unexpected(error));
                       client.IngestTitle(std::move(*request), finish);
                     });
  });
}

}  // namespace stripecast
