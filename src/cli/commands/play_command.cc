#include "cli/commands/commands.h"
#include "cli/commands/playback.h"
#include "cli/commands/text_format.h"
#include "client/api/stream_api.h"

namespace stripecast {
namespace {

void PrintJsonEvent(const Json& event) { PrintDiagnostic(SerializeJson(event)); }

void PrintTextEvent(const Json& event) {
  if (event["event"] == "admitted") {
    PrintDiagnostic("Playing; to continue later, use --resume " + event["stream_id"].get<std::string>());
  } else if (event["event"] == "stall") {
    PrintDiagnostic("stripecast: stalled: the next unit has not arrived");
  }
}

class PlayCommand {
 public:
  void AddOptions(CLI::App& app) {
    auto* title = AddTitleArgument(app, request_.title);
    app.add_option("-o,--output", output_path_, "- is standard output, as in `stripecast play TITLE -o - | ffplay -`")
        ->required()
        ->type_name("FILE")
        ->check(OutputStream::ValidatePath);
    auto* start = app.add_option("--from", start_s_, "Start with the unit that contains this time [0]")
                      ->type_name("SECONDS")
                      ->check(MakeRangeValidator(0, 1e6));
    auto* rendition = app.add_option("--rendition", request_.rendition, "The index of the encode [0]");
    app.add_option("--audio", request_.adaptivity.audio,
                   "The language, name or id of the audio track [the default one]")
        ->type_name("TRACK");
    auto* account = app.add_option("--account", request_.account, "An account reference to store with the stream");
    app.add_option("--max-streams", request_.max_streams, "Revoke the account's oldest streams beyond this number")
        ->needs(account);
    auto* resume = app.add_option("--resume", resumed_stream_id_, "Continue a stream at its stored position")
                       ->type_name("STREAM_ID")
                       ->excludes(title, start, rendition, account);
    app.add_flag("--allow-stale-position", request_.adaptivity.allows_stale_position,
                 "Accept an earlier position if the stream's group is unavailable")
        ->needs(resume);
  }

  void Run(CommandContext& context) {
    if (request_.title.empty() && resumed_stream_id_.empty()) throw CLI::RequiredError("TITLE or --resume");
    ClientSession& session = context.OpenSession(Role::kBackend);
    const StreamGrant grant = RequestGrant(session);
    const auto print_event = context.is_json() ? PrintJsonEvent : PrintTextEvent;
    print_event({{"event", "admitted"}, {"stream_id", FormatId(grant.stream_id)}});
    const GrantRenewer renew_grant = [&session](const GrantRequest& request, Completion<StreamGrant> done) {
      session.ReloadToken();
      StreamApi(session.GetHeadends()).CreateGrantRenewer()(request, std::move(done));
    };
    std::optional<Playback> playback;
    session.Await([&](Completion<> done) {
      playback.emplace(session.GetRuntime(), grant, renew_grant, output_path_, print_event, std::move(done));
    });
  }

 private:
  Admission RequestGrant(ClientSession& session) {
    StreamApi streams(session.GetHeadends());
    request_.start_time = FromSeconds(start_s_);
    auto admission = session.AwaitResult<AdmissionResult>([&](auto done) {
      if (resumed_stream_id_.empty()) return streams.AdmitStream(request_, std::move(done));
      streams.ResumeStreamAs(GetValueOrThrow(ParseId<StreamId>(resumed_stream_id_)), request_.adaptivity,
                             std::move(done));
    });
    if (!admission) ThrowError("{}", admission.error().message);
    return std::move(*admission);
  }

  AdmissionRequest request_;
  double start_s_ = 0;
  std::string resumed_stream_id_;
  std::string output_path_;
};

}  // namespace

void AddPlayCommand(CLI::App& app, CommandContext& context) {
  AddCommand<PlayCommand>(app, context, "play", "Play a title in real time to a file or a pipe");
}

}  // namespace stripecast
