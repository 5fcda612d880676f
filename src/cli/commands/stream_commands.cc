#include "cli/commands/commands.h"
#include "cli/commands/text_format.h"
#include "client/api/stream_api.h"
#include "protocol/proto_json.h"

namespace stripecast {
namespace {

struct StreamCommand {
  void AddOptions(CLI::App& app) { app.add_option("STREAM_ID", id_text, "16 hexadecimal digits")->required(); }
  [[nodiscard]] StreamId ParseStreamId() const { return GetValueOrThrow(ParseId<StreamId>(id_text)); }

  std::string id_text;
};

struct LookupCommand : StreamCommand {
  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kBackend);
    const auto stream = session.Await<proto::StreamInfo>(
        [&](auto done) { StreamApi(session.GetHeadends()).LookUpStream(ParseStreamId(), std::move(done)); });
    context.PrintResult(ConvertMessageToJson(stream),
                        FormatTable({{"STREAM", "STATE", "POSITION", "GROUP", "ACCOUNT", "TITLE"},
                                     {id_text, stream.state(), FormatDuration(stream.position_s()),
                                      std::to_string(stream.group()), stream.account(), stream.title()}}));
  }
};

struct RevokeCommand : StreamCommand {
  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kBackend);
    session.Await([&](auto done) { StreamApi(session.GetHeadends()).RevokeStream(ParseStreamId(), std::move(done)); });
    context.PrintResult({{"stream_id", id_text}}, "Revoked stream " + id_text);
  }
};

}  // namespace

void AddStreamCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "streams", "Look up or revoke a stream");
  AddCommand<LookupCommand>(group, context, "lookup", "Show a stream's title, state and position");
  AddCommand<RevokeCommand>(group, context, "revoke", "End a stream and reject its later resumes");
}

}  // namespace stripecast
