#include "cli/backup/revocation_backup.h"
#include "cli/commands/commands.h"
#include "cli/commands/output_stream.h"
#include "cli/commands/text_format.h"
#include "cli/config/files.h"
#include "ingest/backup/title_backup.h"

namespace stripecast {
namespace {

// Prints the streams that the request returns.
void PrintStreams(CommandContext& context, const std::string& method, const std::string& target) {
  const Json streams = context.OpenSession(Role::kBackend).CallApi({.method = method, .target = target}).at("streams");
  Table table = {{"STREAM", "STATE", "POSITION", "TITLE"}};
  for (const Json& stream : streams) {
    const std::string position = FormatDuration(stream.at("position_s")) + (stream.at("is_stale") ? " (stale)" : "");
    table.push_back({stream.at("stream_id"), stream.at("state"), position, stream.at("title")});
  }
  context.PrintResult(streams, FormatTable(std::move(table)));
}

struct AccountCommand {
  void AddOptions(CLI::App& app) { app.add_option("ACCOUNT", account, "The account reference")->required(); }
  [[nodiscard]] std::string GetPath() const { return "/v1/accounts/" + EncodeUrlComponent(account); }

  std::string account;
};

struct ListStreamsCommand : AccountCommand {
  void Run(CommandContext& context) const { PrintStreams(context, "GET", GetPath() + "/streams"); }
};

struct ListPositionsCommand : AccountCommand {
  void Run(CommandContext& context) const { PrintStreams(context, "GET", GetPath() + "/positions"); }
};

struct RevokeAccountCommand : AccountCommand {
  // The time is fixed before the first attempt, so that a delayed one revokes nothing that was issued since.
  void Run(CommandContext& context) const {
    const Json time = context.OpenSession(Role::kBackend).CallApi({.target = GetPath() + "/revocation-time"});
    PrintStreams(
        context, "DELETE",
        fmt::format("{}/streams?revocation_unix_ms={}", GetPath(), time.at("revocation_unix_ms").get<int64_t>()));
  }
};

struct RevokeUrlCommand {
  void AddOptions(CLI::App& app) { app.add_option("LINK_ID", link_id, "From `stripecast url --json`")->required(); }
  void Run(CommandContext& context) const {
    PrintStreams(context, "DELETE", "/v1/urls/" + EncodeUrlComponent(link_id));
  }

  std::string link_id;
};

struct ExportRevocationsCommand {
  void AddOptions(CLI::App& app) {
    app.add_option("-o,--output", path, "Replaced only when the export is complete; - is standard output")
        ->required()
        ->type_name("FILE")
        ->check(OutputStream::ValidatePath);
  }
  void Run(CommandContext& context) const {
    const proto::RevocationList list = GetValueOrThrow(FetchRevocations(context.OpenSession(Role::kIngest)));
    const std::string content = WriteBackupHeader(/*title=*/{}, list);
    if (OutputStream::IsStream(path)) return OutputStream(path).Write(AsBytes(content));
    AtomicFile file(path, kPublicFileMode);
    file.Write(content);
    file.Commit();
    const int count = list.revocations_size();
    context.PrintResult({{"revocation_count", count}},
                        fmt::format("Saved {} revocation{}", count, count == 1 ? "" : "s"));
  }

  std::string path;
};

}  // namespace

void AddAccountCommands(CLI::App& app, CommandContext& context) {
  CLI::App& group = AddCommandGroup(app, "accounts", "List or revoke an account's streams and URLs");
  AddCommand<ListStreamsCommand>(group, context, "streams", "List an account's active streams");
  AddCommand<ListPositionsCommand>(group, context, "positions", "List an account's position in each title");
  AddCommand<RevokeAccountCommand>(group, context, "revoke", "Revoke an account's streams and signed URLs");
  AddCommand<RevokeUrlCommand>(group, context, "revoke-url", "Revoke a signed URL and its streams");
  AddCommand<ExportRevocationsCommand>(group, context, "export-revocations",
                                       "Write all revocations as a file that `ingest` restores");
}

}  // namespace stripecast
