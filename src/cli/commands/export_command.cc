#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "cli/backup/revocation_backup.h"
#include "cli/backup/title_jobs.h"
#include "cli/backup/title_settings.h"
#include "cli/commands/auxiliary_options.h"
#include "cli/commands/commands.h"
#include "cli/commands/output_stream.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_format.h"
#include "ingest/backup/title_backup.h"
#include "ingest/upload/track_info.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

// Returns what the export that `request` selects lacks of the title. `manifest` is that of its first part.
std::vector<std::string> ListExportOmissions(const proto::TitleInfo& title, const ExportRequest& request,
                                             const Manifest& manifest) {
  std::vector<std::string> omissions;
  for (const proto::TrackInfo::Kind kind : ListAuxiliaryKinds(title)) omissions.push_back("the " + GetKindName(kind));
  if (HasTracks(title) && request.scope == ExportScope::kAllTracks) return omissions;
  const proto::RenditionInfo& rendition = title.renditions(static_cast<int>(request.rendition));
  const bool is_unchanged = rendition.source_sha256() == manifest.sha256;
  const auto count_tracks = [&](proto::TrackInfo::Kind kind) {
    return std::ssize(ListTracks(title, GetCurrentRevision(title), kind));
  };
  const auto subtitle_count =
      count_tracks(proto::TrackInfo::SUBTITLES) +
      std::ranges::count_if(ParseMediaDescription(manifest).subtitles(), [&](const proto::SubtitleTrack& track) {
        return !is_unchanged || !track.source_sha256().empty();
      });
  if (title.renditions_size() > 1)
    omissions.push_back(fmt::format("{} of {} renditions", title.renditions_size() - 1, title.renditions_size()));
  // The audio of other renditions counts with them.
  std::vector<uint32_t> added_audio = ListTracks(title, GetCurrentRevision(title), proto::TrackInfo::AUDIO);
  for (const proto::RenditionInfo& other : title.renditions()) {
    for (const uint32_t track : other.export_tracks()) std::erase(added_audio, track);
  }
  if (const size_t audio_count = added_audio.size(); audio_count > 0)
    omissions.push_back(fmt::format("{} audio track{}", audio_count, audio_count == 1 ? "" : "s"));
  if (subtitle_count > 0)
    omissions.push_back(fmt::format("{} subtitle track{}", subtitle_count, subtitle_count == 1 ? "" : "s"));
  return omissions;
}

class ExportCommand {
 public:
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, request_.name)->required();
    app.add_option("-o,--output", path_, "Replaced only when the export is complete; - is standard output")
        ->required()
        ->type_name("FILE")
        ->check(OutputStream::ValidatePath);
    CLI::Option* rendition = app.add_option("--rendition", request_.rendition, "The index of the encode [0]");
    CLI::Option* all_tracks = app.add_flag_callback(
        "--all-tracks", [this] { request_.scope = ExportScope::kAllTracks; },
        "Also write the title's other audio, renditions and subtitles, as tracks of the same file");
    CLI::Option* backup =
        app.add_flag_callback(
               "--backup", [this] { request_.scope = ExportScope::kStoredParts; },
               "Write all tracks and renditions, and the cluster's revocations, as a file that `ingest` restores")
            ->excludes(rendition, all_tracks);
    CLI::Option* orphaned =
        app.add_flag("--orphaned", request_.is_orphaned, "Read the title from the nodes of an abandoned group");
    app.add_option("--only", auxiliary_name_, "Write only this file, as `tracks add` takes it")
        ->check(CLI::IsMember({"chapters", "poster", "metadata"}))
        ->excludes(rendition, all_tracks, backup, orphaned);
  }

  void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(request_.is_orphaned ? Role::kAdmin : Role::kIngest);
    if (!auxiliary_name_.empty()) return WriteAuxiliaryFile(session);
    if (OutputStream::IsStream(path_)) {
      ExportTitle(session, [stream = std::make_shared<OutputStream>(path_)](ByteSpan unit) { stream->Write(unit); });
      return;
    }
    const auto file = std::make_shared<AtomicFile>(path_, kPublicFileMode);
    const absl::Cleanup discard_file = [&] { file->Discard(); };  // A worker may still share the ownership.
    const proto::TitleInfo title = ExportTitle(session, [file](ByteSpan unit) { file->Write(AsText(unit)); });
    file->Commit();
    context.PrintResult(ConvertTitleToJson(title), "");
  }

 private:
  void WriteAuxiliaryFile(ClientSession& session) const {
    proto::TrackInfo::Kind kind{};
    proto::TrackInfo::Kind_Parse(absl::AsciiStrToUpper(auxiliary_name_), &kind);
    const std::string content = ExportAuxiliaryFile(session, request_.name, kind);
    if (OutputStream::IsStream(path_)) return OutputStream(path_).Write(AsBytes(content));
    AtomicFile file(path_, kPublicFileMode);
    file.Write(content);
    file.Commit();
  }

  proto::TitleInfo ExportTitle(ClientSession& session, std::function<void(ByteSpan)> write_unit) {
    const bool is_backup = request_.scope == ExportScope::kStoredParts;
    // A title must be salvageable from a cluster that cannot read its revocations, or has no group left.
    const Result<proto::RevocationList> revocations =
        is_backup && !request_.is_orphaned ? FetchRevocations(session) : proto::RevocationList();
    Result<std::optional<proto::TitleRights>> window;
    if (is_backup && !request_.is_orphaned)
      window = WaitForResult(session, FetchWindow(session.GetHeadends(), request_.name));
    ProgressBar progress_bar("Exporting");
    request_.on_progress = std::bind_front(&ProgressBar::Update, &progress_bar);
    request_.sink = [write_unit = std::move(write_unit)](ByteSpan unit) {
      return CatchError([&] { write_unit(unit); });
    };
    std::vector<std::string> omissions;
    request_.on_manifest = [&](const proto::TitleInfo& title, uint32_t part, const Manifest& manifest) {
      if (is_backup) {
        return (part == ListCurrentParts(title).front()
                    ? WriteBackupHeader(title, revocations.value_or(proto::RevocationList()),
                                        window.value_or(std::nullopt))
                    : "") +
               WritePartHeader(manifest);
      }
      omissions = ListExportOmissions(title, request_, manifest);
      return std::string();
    };
    const auto client = TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
    auto title = session.Await<proto::TitleInfo>([&](auto done) { client->ExportTitle(request_, std::move(done)); });
    progress_bar.Clear();
    if (!revocations) {
      PrintDiagnostic(
          fmt::format("stripecast: warning: the backup has no revocations: {}; save them later with "
                      "`accounts export-revocations`",
                      revocations.error().message));
    }
    if (!window) {
      PrintDiagnostic(fmt::format("stripecast: warning: the backup lacks the title's window, if it has one: {}",
                                  window.error().message));
    }
    if (!omissions.empty()) {
      PrintDiagnostic(fmt::format(
          "stripecast: warning: the export {}leaves out {}; "
          "--backup{} writes the whole title",
          HasTracks(title) && request_.scope == ExportScope::kAllTracks ? ""
                                                                        : "is one rendition's video and audio, and ",
          fmt::join(omissions, " and "),
          HasTracks(title) && ListAuxiliaryKinds(title).empty() ? " or --all-tracks" : ""));
    }
    return title;
  }

  ExportRequest request_;
  std::string path_;
  std::string auxiliary_name_;
};

}  // namespace

void AddExportCommand(CLI::App& app, CommandContext& context) {
  AddCommand<ExportCommand>(app, context, "export",
                            "Write a rendition or a backup of a title, as fast as idle capacity allows");
}

}  // namespace stripecast
