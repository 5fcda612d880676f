#include <absl/cleanup/cleanup.h>

#include "cli/commands/commands.h"
#include "cli/commands/output_stream.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/revocation_backup.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_format.h"
#include "ingest/backup/title_backup.h"
#include "ingest/title_client.h"
#include "media/media_description.pb.h"

namespace stripecast {
namespace {

// Returns what the units of one rendition lack of the title.
std::vector<std::string> ListExportOmissions(const proto::TitleInfo& title, uint32_t rendition,
                                             const Manifest& manifest) {
  proto::MediaDescription description;
  description.ParseFromString(manifest.media_description);
  const bool is_unchanged = title.renditions(static_cast<int>(rendition)).source_sha256() == manifest.sha256;
  const auto subtitle_count = std::ranges::count_if(description.subtitles(), [&](const proto::SubtitleTrack& track) {
    return !is_unchanged || !track.source_sha256().empty();
  });
  std::vector<std::string> omissions;
  if (title.renditions_size() > 1)
    omissions.push_back(fmt::format("{} of {} renditions", title.renditions_size() - 1, title.renditions_size()));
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
    app.add_flag("--backup", request_.includes_all_renditions,
                 "Write all renditions and subtitles, and the cluster's revocations, as a file that `ingest` restores")
        ->excludes(rendition);
    app.add_flag("--orphaned", request_.is_orphaned, "Read the title from the nodes of an abandoned group");
  }

  void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(request_.is_orphaned ? Role::kAdmin : Role::kIngest);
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
  proto::TitleInfo ExportTitle(ClientSession& session, std::function<void(ByteSpan)> write_unit) {
    // A title must be salvageable from a cluster that cannot read its revocations, or has no group left.
    const Result<proto::RevocationList> revocations =
        request_.includes_all_renditions && !request_.is_orphaned ? FetchRevocations(session) : proto::RevocationList();
    ProgressBar progress_bar("Exporting");
    request_.on_progress = std::bind_front(&ProgressBar::Update, &progress_bar);
    request_.sink = [write_unit = std::move(write_unit)](ByteSpan unit) {
      return CatchError([&] { write_unit(unit); });
    };
    std::vector<std::string> omissions;
    request_.on_manifest = [&](const proto::TitleInfo& title, uint32_t rendition, const Manifest& manifest) {
      if (request_.includes_all_renditions) {
        return (rendition == 0 ? WriteBackupHeader(title, revocations.value_or(proto::RevocationList())) : "") +
               WriteRenditionHeader(manifest);
      }
      omissions = ListExportOmissions(title, rendition, manifest);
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
    if (!omissions.empty()) {
      PrintDiagnostic(
          fmt::format("stripecast: warning: the export is one rendition's video and audio, and leaves out {}; --backup "
                      "writes the whole title",
                      fmt::join(omissions, " and ")));
    }
    return title;
  }

  ExportRequest request_;
  std::string path_;
};

}  // namespace

void AddExportCommand(CLI::App& app, CommandContext& context) {
  AddCommand<ExportCommand>(app, context, "export",
                            "Write a rendition or a backup of a title, as fast as idle capacity allows");
}

}  // namespace stripecast
