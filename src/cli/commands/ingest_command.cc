#include <sys/prctl.h>

#include <csignal>
#include <set>

#include "cli/backup/revocation_backup.h"
#include "cli/backup/title_jobs.h"
#include "cli/backup/title_settings.h"
#include "cli/commands/auxiliary_options.h"
#include "cli/commands/commands.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/remote_sources.h"
#include "cli/commands/text_format.h"
#include "cli/commands/title_encoder.h"
#include "cli/commands/title_format.h"
#include "cli/config/config_file.h"
#include "ingest/backup/title_backup.h"
#include "ingest/planner/former_sources.h"
#include "ingest/planner/ingest_plan.h"
#include "ingest/planner/rendition_descriptions.h"
#include "ingest/planner/title_replacement.h"
#include "ingest/tracks/added_tracks.h"
#include "ingest/upload/track_info.h"
#include "media/description_comparison.h"
#include "media/media_file.h"
#include "media/subtitles/subtitle_file.h"
#include "protocol/auxiliary_kinds.h"

namespace stripecast {
namespace {

std::vector<std::string> FindUnsavedSubtitles(const MediaInput& source, const proto::MediaDescription& saved) {
  std::vector<std::string> warnings;
  for (const TrackInput& input : source.subtitles) {
    const Result<std::string> digest = HashSubtitleInput(input);
    if (digest && std::ranges::count(saved.subtitles(), *digest, &proto::SubtitleTrack::source_sha256) > 0) continue;
    warnings.push_back(
        fmt::format("the subtitle file {} is left out: the title was saved without it; add it with `stripecast tracks "
                    "add` or --replace",
                    input.name));
  }
  return warnings;
}

// Returns whether `media` has every subtitle track of the serialized `other_description`.
bool HasSubtitlesOf(const proto::MediaDescription& media, const std::string& other_description) {
  proto::MediaDescription other_media;
  if (!other_media.ParseFromString(other_description)) return false;
  // Another version of ingest may convert one source to other cues. Embedded tracks have an empty hash.
  constexpr auto kGetSource = &proto::SubtitleTrack::source_sha256;
  return std::ranges::all_of(other_media.subtitles(), [&](const proto::SubtitleTrack& track) {
    return std::ranges::count(media.subtitles(), track.source_sha256(), kGetSource) >=
           std::ranges::count(other_media.subtitles(), track.source_sha256(), kGetSource);
  });
}

// Fails if the title, whose first rendition is `saved`, lacks subtitles of the interleaved backup at `path`.
Result<> CheckBackupIsSaved(const std::filesystem::path& path, const proto::MediaDescription& saved) {
  const auto backup = OpenBackupPart(path, /*position=*/0);
  if (!backup) return ForwardError(backup);
  if (HasSubtitlesOf(saved, (*backup)->GetSummary().media_description)) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "the title exists with the backup's video but without its subtitles; restore them with --replace");
}

Result<> CheckTracksAreSaved(const proto::TitleInfo& backup, const proto::TitleInfo& saved) {
  const auto missing_count = std::ranges::count_if(ListCurrentParts(backup), [&](uint32_t track) {
    return !FindTrackIndex(saved, GetCurrentRevision(saved),
                           GetTrackId(GetStorageInfo(backup, track).manifest_sha256()));
  });
  if (missing_count == 0) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "the title exists with the backup's video but without {} of its tracks; restore them with --replace",
                   missing_count);
}

// A rendition that 0.2.0 saved from a package, without a hash of its manifest.
struct UnhashedRendition {
  UnitSourceFactory open_source;
  std::string saved_description;
};

// Reads all segments. Returns a warning unless each source gives the saved labels and times.
std::optional<std::string> CompareUnhashedRenditions(std::span<const UnhashedRendition> renditions) {
  for (const auto& [open_source, saved_description] : renditions) {
    const auto source = open_source();
    const Result<bool> is_equal = source ? HasSavedLabelsAndTimes(**source, saved_description) : ForwardError(source);
    if (!is_equal) return "cannot compare the package with the saved title: " + is_equal.error().message;
    if (!*is_equal) {
      return "the saved title has other labels or times than this package gives, because its manifest has changed or "
             "an "
             "earlier version saved it wrongly; correct it with --replace";
    }
  }
  return std::nullopt;
}

// Compares what the source hashes of `title` do not cover with one rendition of `saved_title`, which is `saved`.
Result<> CompareRendition(const PlannedTitle& title, const TitleManifests& saved_title, size_t rendition,
                          const proto::MediaDescription& saved, std::vector<std::string>& warnings,
                          std::vector<UnhashedRendition>& unhashed) {
  if (rendition == 0 && title.first_backup) return CheckBackupIsSaved(*title.first_backup, saved);
  if (rendition >= title.inputs.size() || !title.inputs[rendition]) return {};
  const Result<MediaInput> input = title.inputs[rendition]();
  if (!input) return ForwardError(input);
  if (rendition == 0) std::ranges::move(FindUnsavedSubtitles(*input, saved), std::back_inserter(warnings));
  const std::string digest = HashManifest(*input);
  if (saved.manifest_sha256().empty() && !digest.empty() && !HasTracks(saved_title.title))
    unhashed.push_back({title.renditions[rendition], saved_title.parts[rendition].media_description});
  if (saved.manifest_sha256().empty() || digest.empty() || saved.manifest_sha256() == digest) return {};
  return MakeError(
      ErrorCode::kAlreadyExists,
      "the title exists with these segments, but was saved from a manifest with other labels or times; save "
      "this one with --replace");
}

// A title's source hashes cover only its video and audio. This compares the rest of `title` with `saved`. It blocks.
Result<> CompareWithSaved(const PlannedTitle& title, const TitleManifests& saved, std::vector<std::string>& warnings) {
  if (title.stored_tracks) return CheckTracksAreSaved(title.stored_tracks->title, saved.title);
  std::vector<UnhashedRendition> unhashed;
  for (size_t index = 0; const proto::MediaDescription& description : DescribeRenditions(saved)) {
    if (auto compared = CompareRendition(title, saved, index++, description, warnings, unhashed); !compared)
      return compared;
  }
  if (const auto warning = CompareUnhashedRenditions(unhashed)) warnings.push_back(*warning);
  return {};
}

// A failed title does not stop the others. A title that is already saved from the same files counts as a success, so
// repeating the command resumes it.
class IngestCommand {
 public:
  void AddOptions(CLI::App& app) {
    AddPathArguments(app, paths_, "Videos, HLS or DASH manifests, backups, directories of them, or URLs of files");
    AddS3Option(app, s3_config_path_);
    title_option_ = app.add_option("--title", "The title's name [the file's stem]; several files become its renditions")
                        ->type_name("NAME");
    app.add_flag("--replace", is_replacing_,
                 "Publish a new version of an existing title; its viewers keep the old one");
    app.add_flag("--as-tracks", stores_tracks_,
                 "Also store a single MPEG-TS or fragmented MP4 file as tracks, not unchanged");
    CLI::Option* encode =
        app.add_flag("--encode", is_encoding_, "Encode each file into a ladder of H.264 and AAC first");
    app.add_option("--profile", profile_path_, "A TOML file with the ladder's sizes and rates")
        ->type_name("FILE")
        ->needs(encode);
    auxiliary_.AddOptions(app);
    app.add_option("-j,--jobs", job_count_, "Titles to save at once [4]")->check(MakeRangeValidator(1, 64));
    // Hidden: only IngestProcess passes these.
    CLI::Option* worker = app.add_option("--worker-pid", worker_process_id_)->group("");
    app.add_option("--allowed-host", allowed_hosts_)->allow_extra_args(false)->needs(worker)->group("");
    app.add_option("--publish-query", publish_query_)->needs(worker)->group("");
    app.add_option("--published-version", published_version_)->needs(worker)->group("");
  }

  void Run(CommandContext& context) {
    if (worker_process_id_ == 0) return SaveTitles(context, std::nullopt);
    if (prctl(PR_SET_PDEATHSIG, SIGTERM) != 0 || getppid() != worker_process_id_) ThrowError("the worker has ended");
    ProgressBar::EnableEvents();
    try {
      published_version_ == 0 ? SaveTitles(context, allowed_hosts_) : CompletePublishedTitle(context);
    } catch (const InterruptedError&) {
      throw;
    } catch (const std::exception& error) {
      const bool is_temporary = has_failed_temporarily_ || remote_sources_.HasFailedTemporarily();
      PrintLine(SerializeJson({{"error", error.what()}, {"is_temporary", is_temporary}}));
      throw;
    }
  }

 private:
  void SaveTitles(CommandContext& context, const AllowedHosts& allowed_hosts) {
    const auto profile = profile_path_ ? ReadConfigFile<EncodeProfile>(*profile_path_) : EncodeProfile();
    auxiliary_.ReadFiles();
    stores_tracks_ |= auxiliary_.has_files() || auxiliary_.generates_thumbnails();
    remote_sources_.OpenUrls(paths_, s3_config_path_, allowed_hosts);
    plan_ = PlanIngest(paths_, *title_option_ ? std::optional(title_option_->results().front()) : std::nullopt,
                       stores_tracks_ ? TitleLayout::kTracks : TitleLayout::kDefault, auxiliary_.ListPaths());
    if (auxiliary_.has_files() && plan_.titles.size() != 1) {
      ThrowError(
          "--chapters, --poster and --metadata are for one title, but the files are of {}; pass --title, or one file",
          plan_.titles.size());
    }
    for (const auto& [path, reason] : plan_.skipped_files) {
      PrintDiagnostic(fmt::format("stripecast: skipping {}: {}", QuoteText(path.string()), reason));
      if (worker_process_id_ != 0 && !plan_.titles.empty())
        plan_.titles.front().warnings.push_back(fmt::format("{} is left out: {}", path.string(), reason));
    }
    for (const PlannedTitle& title : plan_.titles) total_bytes_ += title.source_bytes;
    results_.resize(plan_.titles.size());
    title_done_bytes_.resize(plan_.titles.size());
    is_json_ = context.is_json();

    ClientSession& session = context.OpenSession(plan_.backups.empty() ? Role::kIngest : Role::kAdmin);
    // No revoked URL must open a restored title.
    const size_t revocation_count = RestoreRevocations(session, plan_.backups);
    if (!is_json_ && (revocation_count > 0 || plan_.titles.empty())) {
      PrintLine(fmt::format("Restored {} revocation{} that the cluster lacked", revocation_count,
                            revocation_count == 1 ? "" : "s"));
    }
    const auto client =
        TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken(), publish_query_);
    std::optional<TitleEncoder> encoder;
    if (is_encoding_) {
      encoder.emplace(session, profile, is_replacing_);
      job_count_ = 1;  // One encode uses all cores.
    }
    size_t started_count = 0;
    for (size_t reported_count = 0; reported_count < plan_.titles.size(); ++reported_count) {
      while (started_count < std::min(reported_count + job_count_, plan_.titles.size())) {
        StartTitle(session, *client, encoder, started_count++);
      }
      if (finished_.empty()) session.Await([&](Completion<> done) { on_finished_ = std::move(done); });
      auto finished = finished_.extract(finished_.begin());
      Result<IngestResult>& result = finished.mapped();
      const PlannedTitle& title = plan_.titles[finished.key()];
      if (result && result->was_already_saved && title.first_backup) {
        const Result<> restored = WaitForResult(session, RestoreBackupWindow(session, title));
        if (!restored) result = ForwardError(restored);
      }
      if (result) {
        result->warnings.insert(result->warnings.begin(), title.warnings.begin(), title.warnings.end());
        ReportWarningsToWorker(result->warnings);
        result = CompleteTitle(session, *client, title, std::move(*result));
      }
      ReportResult(finished.key(), result);
    }
    context.PrintResult(results_, "");
    if (failure_count_ > 0) ThrowError("{} of {} titles were not saved", failure_count_, plan_.titles.size());
  }

  // It must not precede the upload, whose failure would leave the present content with a narrower window.
  [[nodiscard]] Task<> RestoreBackupWindow(ClientSession& session, const PlannedTitle& title) const {
    return RestoreWindow(session.GetHeadends(), title.name, title.first_backup.value_or(""), is_replacing_);
  }

  // An earlier attempt of the job has published the video. Saving it again would undo what has happened to the title
  // since, so this only waits until the nodes have stored the publication, and adds the thumbnails.
  void CompletePublishedTitle(CommandContext& context) {
    has_failed_temporarily_ = true;  // No source is read, so only the cluster or FFmpeg can fail.
    ClientSession& session = context.OpenSession(Role::kIngest);
    const auto client =
        TitleClient::Create(session.GetRuntime(), session.GetHeadends(), session.GetToken(), publish_query_);
    const std::string name = title_option_->results().front();
    const auto title =
        session.AwaitResult<Result<proto::TitleInfo>>([&](auto done) { client->ConfirmTitle(name, std::move(done)); });
    if (!title && title.error().code != ErrorCode::kNotFound) ThrowError("{}", title.error().message);
    const std::string rights_path = fmt::format("/v1/titles/{}/rights", EncodeUrlComponent(name));
    if (title ? title->version() > published_version_
              : session.CallApi({.target = rights_path}).value("is_deleted", false))
      return ReportWarningsToWorker({"the title has been deleted or replaced since the job published it"});
    if (!title || title->version() != published_version_) {
      has_failed_temporarily_ = false;
      ThrowError("version {} has been lost with its group; queue the job again", published_version_);
    }
    ReportWarningsToWorker(GetValueOrThrow(CompleteTitle(session, *client, {}, {.title = *title})).warnings);
  }

  // Each report replaces the previous one.
  void ReportWarningsToWorker(std::vector<std::string> warnings) const {
    constexpr size_t kMaxCount = 100;  // The worker sends them in one request.
    warnings.resize(std::min(warnings.size(), kMaxCount));
    if (worker_process_id_ != 0) PrintLine(SerializeJson({{"warnings", warnings}}));
  }

  void StartTitle(ClientSession& session, TitleClient& client, std::optional<TitleEncoder>& encoder, size_t index) {
    EventLoop& loop = session.GetRuntime().loop;
    PlannedTitle& title = plan_.titles[index];
    auto store_result = [this, index](Result<IngestResult> result) {
      UpdateProgress(index, 1);
      finished_.emplace(index, std::move(result));
      if (on_finished_) std::exchange(on_finished_, nullptr)({});
    };
    if (!title.validity) return store_result(ForwardError(title.validity));
    if (encoder) {
      const auto saved = encoder->EncodeTitle(title);
      if (!saved) return store_result(ForwardError(saved));
      if (*saved) return store_result(IngestResult{.title = **saved, .was_already_saved = true});
    }
    IngestRequest request = title.MakeRequest();
    request.replace = is_replacing_;
    if (title.first_backup)
      request.prepare_publication = [this, &session, &title] { return RestoreBackupWindow(session, title); };
    request.on_progress = [this, index](uint64_t done_bytes, uint64_t total_bytes) {
      UpdateProgress(index, done_bytes < total_bytes ? static_cast<double>(done_bytes) / total_bytes : 1);
    };
    request.keeps_subtitles = [](const Manifest& saved, const Manifest& uploaded) {
      return HasSubtitlesOf(ParseMediaDescription(uploaded), saved.media_description);
    };
    IngestAndCompareTracks(
        client, std::move(request), [this, &loop, &client, &title, store_result](Result<IngestResult> result) {
          if (!result && !is_replacing_) return FindFormerTitle(loop, client, title, result.error(), store_result);
          if (!result || !(result->was_already_saved || result->has_saved_manifest) ||
              (!title.has_unhashed_sources && !title.first_backup)) {
            return store_result(std::move(result));
          }
          const auto saved = std::make_shared<Result<IngestResult>>(std::move(result));
          client.FetchManifests(title.name, [&loop, &title, saved, store_result](Result<TitleManifests> fetched) {
            const auto compare = [title, saved, fetched = std::move(fetched)] {
              std::vector<std::string>& warnings = (*saved)->warnings;
              if (!fetched)
                return warnings.push_back("cannot check that the title has its subtitle files: " +
                                          fetched.error().message);
              if (const Result<> compared = CompareWithSaved(title, *fetched, warnings); !compared)
                *saved = ForwardError(compared);
            };
            loop.RunOnWorker(compare, [saved, store_result] { store_result(*saved); });
          });
        });
  }

  // Adds the auxiliary tracks to the title that `result` has saved or found. Thumbnails that it has already stay.
  Result<IngestResult> CompleteTitle(ClientSession& session, TitleClient& client, const PlannedTitle& title,
                                     IngestResult result) {
    AddTracksRequest request{.name = result.title.name(), .expected_version = result.title.version()};
    const bool generates_thumbnails =
        auxiliary_.generates_thumbnails() && !FindAuxiliaryTrack(result.title, proto::TrackInfo::IFRAMES);
    const bool takes_tiles = HasTracks(result.title) && !FindAuxiliaryTrack(result.title, proto::TrackInfo::THUMBNAILS);
    for (const IngestSource& source : title.sources) {
      if (source.has_tiles && takes_tiles) request.files.push_back(PlanAddedTiles(source.path));
    }
    try {
      auxiliary_.AppendFiles(session, client, generates_thumbnails, request);
      if (!request.files.empty()) {
        const auto change = session.Await<TrackChange>([&](auto done) { client.AddTracks(request, std::move(done)); });
        result.was_already_saved &=
            GetCurrentRevision(change.title).revision() == GetCurrentRevision(change.previous_title).revision();
        result.title = change.title;
        std::ranges::copy(change.warnings, std::back_inserter(result.warnings));
      }
    } catch (const InterruptedError&) {
      throw;
    } catch (const std::exception& error) {
      return MakeError(ErrorCode::kUnavailable, "the video is saved, but {}", error.what());
    }
    for (const proto::TrackInfo::Kind kind : result.previous_auxiliary_kinds) {
      if (FindAuxiliaryTrack(result.title, kind)) continue;
      result.warnings.push_back(fmt::format(
          "--replace has removed the {} track of the previous version; add one with `stripecast tracks add`",
          GetKindName(kind)));
    }
    return result;
  }

  void UpdateProgress(size_t index, double share) {
    const auto done_bytes = static_cast<uint64_t>(share * plan_.titles[index].source_bytes);
    done_bytes_ += done_bytes - std::exchange(title_done_bytes_[index], done_bytes);
    progress_bar_.Update(done_bytes_, total_bytes_);
  }

  void ReportResult(size_t index, Result<IngestResult> result) {
    progress_bar_.Clear();
    PlannedTitle& title = plan_.titles[index];
    title.renditions.clear();
    title.splitters.clear();
    title.inputs.clear();
    if (const Result<> read = remote_sources_.CloseFiles(title.files); !read && !result) result = ForwardError(read);
    const std::vector<std::string> files(title.files.begin(), title.files.end());
    const auto print_diagnostic = [&](const std::string& message) {
      PrintDiagnostic(EscapeControlCharacters(fmt::format("stripecast: {}: {}", fmt::join(files, ", "), message)));
    };
    if (!result) {
      using enum ErrorCode;
      has_failed_temporarily_ |=
          std::set{kUnavailable, kTimeout, kResourceExhausted, kFailedPrecondition}.contains(result.error().code);
      // A job lists its sources, and keeps only the start of its error.
      if (worker_process_id_ != 0 && files.size() > 1) ThrowError("{}", result.error().message);
      if (plan_.titles.size() == 1) ThrowError("{}: {}", fmt::join(files, ", "), result.error().message);
      ++failure_count_;
      results_[index] = {
          {"name", title.name}, {"files", files}, {"result", "failed"}, {"error", result.error().message}};
      return print_diagnostic(result.error().message);
    }
    std::vector<std::string>& warnings = result->warnings;
    // The demuxer does not know that the chapters are added afterwards.
    if (FindAuxiliaryTrack(result->title, proto::TrackInfo::CHAPTERS))
      std::erase_if(warnings, [](const std::string& text) { return text.contains("the chapter list is left out"); });
    for (const std::string& warning : warnings) print_diagnostic("warning: " + warning);
    ReportWarningsToWorker(warnings);
    Json& entry = results_[index] = ConvertTitleToJson(result->title);
    entry.update(
        {{"files", files}, {"warnings", warnings}, {"result", result->was_already_saved ? "already_saved" : "saved"}});
    if (is_json_) return;
    PrintLine(fmt::format("{} {}: {}, {}", result->was_already_saved ? "Already saved" : "Saved", QuoteText(title.name),
                          FormatDuration(entry["duration_s"]), FormatBytes(entry["total_bytes"])));
  }

  std::vector<std::string> paths_;
  std::string s3_config_path_;
  RemoteSources remote_sources_;
  CLI::Option* title_option_ = nullptr;
  bool is_replacing_ = false;
  bool is_encoding_ = false;
  std::optional<std::string> profile_path_;
  bool stores_tracks_ = false;
  AuxiliaryOptions auxiliary_;
  size_t job_count_ = 4;
  bool is_json_ = false;
  pid_t worker_process_id_ = 0;
  std::vector<std::string> allowed_hosts_;
  std::string publish_query_;
  uint64_t published_version_ = 0;

  IngestPlan plan_;
  std::map<size_t, Result<IngestResult>> finished_;  // By index in plan_.titles; not yet reported.
  Completion<> on_finished_;
  std::vector<Json> results_;
  size_t failure_count_ = 0;
  bool has_failed_temporarily_ = false;

  ProgressBar progress_bar_{"Saving"};
  std::vector<uint64_t> title_done_bytes_;
  uint64_t done_bytes_ = 0;
  uint64_t total_bytes_ = 0;
};

}  // namespace

void AddIngestCommand(CLI::App& app, CommandContext& context) {
  AddCommand<IngestCommand>(app, context, "ingest", "Save video files as titles; repeat the command to resume it");
}

}  // namespace stripecast
