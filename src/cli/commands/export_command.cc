#include <absl/cleanup/cleanup.h>

#include "cli/commands/commands.h"
#include "cli/commands/output_stream.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_format.h"
#include "client/ingest/title_client.h"

namespace stripecast {
namespace {

class ExportCommand {
 public:
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, request_.name)->required();
    app.add_option("-o,--output", path_, "Replaced only when the export is complete; - is standard output")
        ->required()
        ->type_name("FILE")
        ->check(OutputStream::ValidatePath);
    app.add_option("--rendition", request_.rendition, "The index of the encode [0]");
  }

  void Run(CommandContext& context) {
    ClientSession& session = context.OpenSession(Role::kIngest);
    if (path_ == "-" || std::filesystem::is_other(path_)) {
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
    ProgressBar progress_bar("Exporting");
    request_.on_progress = std::bind_front(&ProgressBar::Update, &progress_bar);
    request_.sink = [write_unit = std::move(write_unit)](ByteSpan unit) {
      return CatchError([&] { write_unit(unit); });
    };
    const auto client = TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
    return session.Await<proto::TitleInfo>(
        [&](auto done) { client->ExportTitle(std::move(request_), std::move(done)); });
  }

  ExportRequest request_;
  std::string path_;
};

}  // namespace

void AddExportCommand(CLI::App& app, CommandContext& context) {
  AddCommand<ExportCommand>(app, context, "export", "Write a whole title, as fast as idle capacity allows");
}

}  // namespace stripecast
