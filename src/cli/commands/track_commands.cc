#include "cli/commands/auxiliary_options.h"
#include "cli/commands/commands.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_format.h"
#include "client/api/catalog_api.h"
#include "ingest/tracks/added_tracks.h"
#include "media/demux/package/sidecar_label.h"
#include "media/track_roles.h"
#include "protocol/title_tracks.h"

namespace stripecast {
namespace {

enum class TrackId : uint64_t {};

std::unique_ptr<TitleClient> CreateTitleClient(ClientSession& session) {
  return TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken());
}

std::string FormatTrackTable(const Json& tracks) {
  Table table = {{"ID", "KIND", "LANGUAGE", "HEIGHT", "DURATION", "SIZE", "NAME"}};
  for (const Json& track : tracks) {
    // The only unit of chapters, a poster or metadata is a placeholder.
    const std::string size = track["bytes"] == 1 ? "" : FormatBytes(track["bytes"]);
    table.push_back({track["track_id"], track["kind"], track["language"],
                     track["height"] == 0 ? "" : track["height"].dump(), FormatDuration(track["duration_s"]), size,
                     track["name"]});
  }
  return FormatTable(std::move(table));
}

// Returns the entries of `title` that `other` lacks.
Json SubtractTracks(const proto::TitleInfo& title, const proto::TitleInfo& other) {
  const Json other_tracks = ConvertTracksToJson(other);
  Json tracks = Json::array();
  for (const Json& track : ConvertTracksToJson(title)) {
    const auto has_same_id = [&](const Json& entry) { return entry["track_id"] == track["track_id"]; };
    if (std::ranges::none_of(other_tracks, has_same_id)) tracks.push_back(track);
  }
  return tracks;
}

void PrintWarnings(const TrackChange& change, const std::string& prefix = "") {
  for (const std::string& warning : change.warnings)
    PrintDiagnostic(EscapeControlCharacters(fmt::format("stripecast: {}warning: {}", prefix, warning)));
}

// `verb` is "added" or "removed".
void PrintChange(CommandContext& context, const TrackChange& change, const std::string& verb, const Json& tracks) {
  PrintWarnings(change);
  Json result = ConvertTitleToJson(change.title);
  result.update({{verb + "_tracks", tracks}, {"warnings", change.warnings}});
  const std::string name = QuoteText(change.title.name());
  std::string text = tracks.empty()
                         ? fmt::format("No track was {}: {} already has this change", verb, name)
                         : fmt::format("{} {} {} track{}:\n{}", name, verb == "added" ? "has gained" : "has lost",
                                       tracks.size(), tracks.size() == 1 ? "" : "s", FormatTrackTable(tracks));
  if (tracks.empty() &&
      GetCurrentRevision(change.title).revision() != GetCurrentRevision(change.previous_title).revision())
    text = fmt::format("No track was {}, but the default of {} has changed", verb, name);
  if (const std::string& sha256 = change.title.renditions(0).sha256();
      sha256 != change.previous_title.renditions(0).sha256())
    text += "\nThe export has changed, and its sha256 is now " + sha256;
  context.PrintResult(result, text);
}

struct ListCommand {
  void AddOptions(CLI::App& app) { AddTitleArgument(app, name)->required(); }

  void Run(CommandContext& context) const {
    ClientSession& session = context.OpenSession(Role::kIngest);
    const auto location = session.Await<proto::TitleLocation>(
        [&](auto done) { CatalogApi(session.GetHeadends()).LocateTitle(name, std::move(done)); });
    if (!HasTracks(location.title())) {
      ThrowError("{} is stored interleaved, and has no separate tracks; run `stripecast titles convert` for it first",
                 QuoteText(name));
    }
    const Json tracks = ConvertTracksToJson(location.title());
    context.PrintResult(tracks, FormatTrackTable(tracks));
  }

  std::string name;
};

struct AddTracksCommand {
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, request.name)->required();
    AddPathArguments(app, paths, "Audio, subtitles, or videos or packages that become further renditions")
        ->required(false);
    auxiliary.AddOptions(app);
    app.add_option("--language", language, "Of the audio or subtitles, such as fr or pt-BR [from the file or its name]")
        ->check([](const std::string& text) {
          return ParseSidecarLabel(text).language().empty() ? QuoteText(text) + " is not a known language" : "";
        });
    app.add_option("--name", track_name, "The name that players show [from the file or its name]");
    app.add_option("--role", roles, "Such as dub, commentary or description, or forced-subtitle or caption")
        ->allow_extra_args(false)
        ->check([](const std::string& text) {
          return ParseRoles({text}).roles().empty() ? QuoteText(text) + " is not a known role" : "";
        });
    app.add_flag("--default", is_default, "Mark the track as one that players select by default");
  }

  static proto::TrackLabel ParseRoles(const std::vector<std::string>& names) {
    proto::TrackLabel label;
    for (const std::string& name : names) {
      for (const TrackKind kind : {TrackKind::kAudio, TrackKind::kSubtitles})
        AddNamedRole(kind, kDashRoleScheme, name, label);
    }
    return label;
  }

  void Run(CommandContext& context) {
    auxiliary.ReadFiles();
    if (paths.empty() && !auxiliary.has_files() && !auxiliary.generates_thumbnails()) throw CLI::RequiredError("FILE");
    proto::TrackLabel label = ParseRoles(roles);
    label.set_language(ParseSidecarLabel(language).language());
    label.set_name(track_name);
    label.set_is_default(is_default);
    for (const std::string& path : paths) request.files.push_back(PlanAddedFile(path, request.name, label));
    ProgressBar progress_bar("Adding");
    request.on_progress = std::bind_front(&ProgressBar::Update, &progress_bar);
    ClientSession& session = context.OpenSession(Role::kIngest);
    const auto client = CreateTitleClient(session);
    auxiliary.AppendFiles(session, *client, auxiliary.generates_thumbnails(), request);
    const auto change = session.Await<TrackChange>([&](auto done) { client->AddTracks(request, std::move(done)); });
    progress_bar.Clear();
    PrintChange(context, change, "added", SubtractTracks(change.title, change.previous_title));
  }

  AddTracksRequest request;
  AuxiliaryOptions auxiliary;
  std::vector<std::string> paths;
  std::string language;
  std::string track_name;
  std::vector<std::string> roles;
  bool is_default = false;
};

struct RemoveCommand {
  void AddOptions(CLI::App& app) {
    AddTitleArgument(app, name)->required();
    app.add_option("ID", ids, "As `tracks list` shows them")->required();
  }

  void Run(CommandContext& context) const {
    std::vector<uint64_t> track_ids;
    for (const std::string& id : ids) track_ids.push_back(std::to_underlying(GetValueOrThrow(ParseId<TrackId>(id))));
    ClientSession& session = context.OpenSession(Role::kAdmin);
    const auto client = CreateTitleClient(session);
    const auto change =
        session.Await<TrackChange>([&](auto done) { client->RemoveTracks(name, track_ids, std::move(done)); });
    PrintChange(context, change, "removed", SubtractTracks(change.previous_title, change.title));
  }

  std::string name;
  std::vector<std::string> ids;
};

// A failed title does not stop the others, and repeating the command resumes it.
struct ConvertCommand {
  void AddOptions(CLI::App& app) {
    CLI::Option* title = AddTitleArgument(app, selected_name);
    app.add_flag("--all", converts_all, "Convert every interleaved title")->excludes(title);
    app.add_flag("--allow-loss", allows_loss,
                 "Also convert a file with streams that only its export has, such as LATM audio");
  }

  void Run(CommandContext& context) const {
    if (selected_name.empty() && !converts_all) throw CLI::RequiredError("TITLE or --all");
    ClientSession& session = context.OpenSession(Role::kIngest);
    const std::vector<std::string> names = converts_all ? ListConvertibleTitles(session) : std::vector{selected_name};
    const auto client = CreateTitleClient(session);
    Json results = Json::array();
    size_t failure_count = 0;
    for (const std::string& name : names) {
      ProgressBar progress_bar("Converting");
      const ConvertRequest request{name, allows_loss, std::bind_front(&ProgressBar::Update, &progress_bar)};
      const auto change =
          session.AwaitResult<Result<TrackChange>>([&](auto done) { client->ConvertTitle(request, std::move(done)); });
      progress_bar.Clear();
      if (change) {
        if (!converts_all || !HasTracks(change->previous_title)) results.push_back(ReportConversion(context, *change));
        continue;
      }
      const std::string message = fmt::format("cannot convert {}: {}", QuoteText(name), change.error().message);
      if (!converts_all) ThrowError("{}", message);
      PrintDiagnostic("stripecast: " + EscapeControlCharacters(message));
      results.push_back({{"name", name}, {"result", "failed"}, {"error", change.error().message}});
      ++failure_count;
    }
    context.PrintResult(results, results.empty() ? "Every title is stored as tracks" : "");
    if (failure_count > 0) ThrowError("{} of {} titles were not converted", failure_count, results.size());
  }

  // A later version with tracks may be from a conversion that has failed before the nodes stored it, which the listing
  // does not show. Converting it again only confirms it.
  static std::vector<std::string> ListConvertibleTitles(ClientSession& session) {
    const auto titles = session.Await<std::vector<proto::TitleInfo>>(
        [&](auto done) { CatalogApi(session.GetHeadends()).ListAllTitles(std::move(done)); });
    std::vector<std::string> names;
    for (const proto::TitleInfo& title : titles) {
      if (!HasTracks(title) || title.version() > 1) names.push_back(title.name());
    }
    return names;
  }

  static Json ReportConversion(const CommandContext& context, const TrackChange& change) {
    const std::string name = QuoteText(change.title.name());
    const bool was_converted = !HasTracks(change.previous_title);
    PrintWarnings(change, name + ": ");
    Json result = ConvertTitleToJson(change.title);
    result.update({{"result", was_converted ? "converted" : "already_converted"}, {"warnings", change.warnings}});
    if (context.is_json()) return result;
    PrintLine(was_converted ? fmt::format("Converted {} to {} tracks; its sha256 is now {}", name,
                                          result["tracks"].size(), change.title.renditions(0).sha256())
                            : name + " is already stored as tracks");
    return result;
  }

  std::string selected_name;
  bool converts_all = false;
  bool allows_loss = false;
};

}  // namespace

void AddTrackCommands(CLI::App& app, CLI::App& titles, CommandContext& context) {
  AddCommand<ConvertCommand>(titles, context, "convert", "Store an interleaved title as tracks, while it plays");
  CLI::App& group =
      AddCommandGroup(app, "tracks", "List, add or remove a title's audio, subtitles, renditions and thumbnails");
  AddCommand<ListCommand>(group, context, "list", "Show the tracks of a title");
  AddCommand<AddTracksCommand>(group, context, "add", "Add tracks to a title, without its other sources");
  AddCommand<RemoveCommand>(group, context, "remove", "Remove tracks from a title; its viewers keep them");
}

}  // namespace stripecast
