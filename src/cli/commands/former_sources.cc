#include "cli/commands/former_sources.h"

#include "cli/commands/source_files.h"
#include "media/input/subtitle_file.h"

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

// Returns no renditions unless `title` has an MPD and no backup.
std::vector<UnitSourceFactory> ListFormerRenditions(const PlannedTitle& title, const Error& conflict) {
  if (std::ranges::none_of(title.files, [](const auto& path) { return HasExtension(path, ".mpd"); }) ||
      std::ranges::any_of(title.inputs, std::logical_not())) {
    return {};
  }
  std::vector<UnitSourceFactory> renditions;
  for (const std::filesystem::path& path : title.files) {
    const Package file{.renditions = {{.streams = {TrackInput::ForFile(path)}}}};
    const Package package = HasManifestExtension(path) ? ReadPackage(path, MpdRules::kVersion02).value_or(file) : file;
    if (!package.validity) return {};
    for (const MediaInput& input : package.renditions) {
      renditions.emplace_back([streams = input.streams, conflict]() -> Result<std::unique_ptr<UnitSource>> {
        Result<InputFile> source = ConcatenateInputs(streams);
        if (!source) return ForwardError(source);
        return std::make_unique<HashOnlySource>(std::move(*source), conflict);
      });
    }
  }
  return renditions;
}

}  // namespace

void FindFormerTitle(EventLoop& loop, TitleClient& client, const PlannedTitle& title, const Error& conflict,
                     const std::function<void(Result<IngestResult>)>& done) {
  const auto check_version = [&client, &title, conflict, done](Result<IngestResult> result) {
    if (!result || !result->was_already_saved) return done(std::unexpected(conflict));
    result->warnings = {
        "0.2.0 saved this package with an alternate video, swapped tracks or segments that its manifest excludes; "
        "correct the title with --replace"};
    // A later version stores a hash of the manifest. For its titles, other segments mean that the manifest has changed.
    const auto has_manifest_hash = std::make_shared<bool>();
    const auto inspect_manifest = [has_manifest_hash](const proto::TitleInfo&, uint32_t, const Manifest& manifest) {
      proto::MediaDescription saved;
      *has_manifest_hash |= saved.ParseFromString(manifest.media_description) && !saved.manifest_sha256().empty();
      return std::string();
    };
    client.ExportTitle({.name = title.name, .includes_all_renditions = true, .on_manifest = inspect_manifest},
                       [result, has_manifest_hash, conflict, done](const Result<proto::TitleInfo>& fetched) {
                         if (!fetched) return done(ForwardError(fetched));
                         done(*has_manifest_hash ? std::unexpected(conflict) : result);
                       });
  };
  const auto request = std::make_shared<IngestRequest>(IngestRequest{.name = title.name});
  loop.RunOnWorker([request, &title, conflict] { request->renditions = ListFormerRenditions(title, conflict); },
                   [request, &client, conflict, done, check_version] {
                     if (request->renditions.empty()) return done(std::unexpected(conflict));
                     client.IngestTitle(std::move(*request), check_version);
                   });
}

}  // namespace stripecast
