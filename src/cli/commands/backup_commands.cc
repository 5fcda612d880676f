#include <fmt/chrono.h>

#include "cli/backup/library_backup.h"
#include "cli/backup/library_restore.h"
#include "cli/commands/commands.h"
#include "cli/commands/progress_bar.h"
#include "cli/commands/text_format.h"

namespace stripecast {
namespace {

// The arguments, the progress and the failures of `backup` and `restore`.
class LibraryCommand {
 protected:
  // `verb` completes "cannot ...".
  LibraryCommand(std::string progress_label, std::string verb)
      : progress_bar_(std::move(progress_label)), verb_(std::move(verb)) {}

  void AddLocationOptions(CLI::App& app) {
    app.add_option("LOCATION", location_, "A directory, or s3://BUCKET/PREFIX")->required();
    AddS3Option(app, s3_config_path_);
    app.add_option("-j,--jobs", job_count_, "Titles to copy at once [4]")->check(MakeRangeValidator(1, 64));
  }

  [[nodiscard]] std::shared_ptr<BackupStore> OpenStore() const { return OpenBackupStore(location_, s3_config_path_); }

  LibraryJob MakeJob(CommandContext& context) {
    std::shared_ptr<BackupStore> store = OpenStore();
    return {context.OpenSession(Role::kAdmin), std::move(store), job_count_,
            std::bind_front(&ProgressBar::Update, &progress_bar_), std::bind_front(&LibraryCommand::AddFailure, this)};
  }

  [[nodiscard]] bool HasFailed() const { return !failures_.empty(); }

  // Prints the result, and throws if anything has failed.
  void Finish(const CommandContext& context, Json result, const std::string& text, std::string_view consequence) {
    progress_bar_.Clear();
    result["failures"] = failures_;
    context.PrintResult(result, text);
    if (HasFailed())
      ThrowError("{} part{} failed; {}", failures_.size(), failures_.size() == 1 ? "" : "s", consequence);
  }

 private:
  void AddFailure(const std::string& subject, const std::string& message) {
    progress_bar_.Clear();
    failures_.push_back(fmt::format("cannot {} {}: {}", verb_, subject, message));
    PrintDiagnostic("stripecast: " + EscapeControlCharacters(failures_.back()));
  }

  std::string location_;
  std::string s3_config_path_;
  size_t job_count_ = 4;
  ProgressBar progress_bar_;
  std::string verb_;
  std::vector<std::string> failures_;
};

Json SummarizeSnapshot(uint32_t number, const Snapshot& snapshot) {
  uint64_t title_bytes = 0;
  for (const Snapshot::Title& title : snapshot.titles()) title_bytes += title.object().size();
  return {{"snapshot", number},
          {"creation_unix_s", snapshot.creation_unix_s()},
          {"title_count", snapshot.titles_size()},
          {"title_bytes", title_bytes},
          {"position_count", snapshot.position_count()},
          {"revocation_count", snapshot.revocation_count()}};
}

class LibraryBackupCommand : LibraryCommand {
 public:
  LibraryBackupCommand() : LibraryCommand("Backing up", "back up") {}

  void AddOptions(CLI::App& app) {
    AddLocationOptions(app);
    app.add_flag("--verify", options_.is_verifying,
                 "Also read what earlier runs have copied, and replace what is damaged");
    app.add_option("--keep", kept_count_, "Then delete all but this many snapshots, and what only those had [all]")
        ->check(MakeRangeValidator(1, 1'000'000));
    app.add_flag("--drop-missing", options_.drops_missing_titles,
                 "Leave out the titles that the cluster has lost or never had, like deleted ones, and ignore a damaged "
                 "snapshot");
    app.add_flag("--list", is_listing_, "Only list the snapshots; it needs no cluster")
        ->excludes("--verify", "--keep", "--drop-missing");
    app.add_flag("--prune-only", is_pruning_only_, "Only apply --keep, as on a full disk; it needs no cluster")
        ->needs("--keep")
        ->excludes("--verify", "--drop-missing");
  }

  void Run(CommandContext& context) {
    if (is_listing_) return ListSnapshots(context);
    if (is_pruning_only_) return PruneStore(context);
    const LibraryJob job = MakeJob(context);
    const BackupReport report = BackUpLibrary(job, options_);
    uint64_t deleted_bytes = 0;
    const bool may_prune = kept_count_ != 0 && !HasFailed();
    if (may_prune) {
      const auto prune = [store = job.store, count = kept_count_, objects = report.initial_objects,
                          has_added_snapshot = !report.is_unchanged] {
        return PruneSnapshots(*store, count, objects, has_added_snapshot);
      };
      TryStep(job, "with --keep",
              [&] { deleted_bytes = WaitForTask(job.session, RunBlocking<uint64_t>(job.session, prune)); });
    }
    Json result = SummarizeSnapshot(report.snapshot_number, report.snapshot);
    result.update({{"is_unchanged", report.is_unchanged},
                   {"copied_title_count", report.copied_title_count},
                   {"copied_bytes", report.copied_bytes},
                   {"deleted_bytes", deleted_bytes}});
    const std::string text =
        fmt::format("Snapshot {}{}: titles {}, positions {}, revocations {}; copied {}{}", report.snapshot_number,
                    report.is_unchanged ? " is current" : "", report.snapshot.titles_size(),
                    report.snapshot.position_count(), report.snapshot.revocation_count(),
                    FormatBytes(report.copied_bytes), may_prune ? ", deleted " + FormatBytes(deleted_bytes) : "");
    Finish(context, std::move(result), text, "the snapshot has the previous copy of each, if there was one");
  }

 private:
  void PruneStore(const CommandContext& context) const {
    const std::shared_ptr<BackupStore> store = OpenStore();
    store->BeginWriting();
    const uint64_t deleted_bytes =
        PruneSnapshots(*store, kept_count_, store->ListAllObjects(), /*has_added_snapshot=*/false);
    context.PrintResult({{"deleted_bytes", deleted_bytes}}, "Deleted " + FormatBytes(deleted_bytes));
  }

  void ListSnapshots(const CommandContext& context) const {
    const std::shared_ptr<BackupStore> store = OpenStore();
    Json summaries = Json::array();
    Table table = {{"SNAPSHOT", "TIME (UTC)", "TITLES", "SIZE", "POSITIONS", "REVOCATIONS"}};
    for (const auto& [number, key] : FindSnapshotKeys(store->ListObjects("snapshots"))) {
      const Result<Snapshot> snapshot = CatchError([&store, &key = key] { return ReadSnapshot(*store, key); });
      if (!snapshot) {
        PrintDiagnostic(EscapeControlCharacters("stripecast: warning: " + snapshot.error().message));
        continue;
      }
      const Json& summary = summaries.emplace_back(SummarizeSnapshot(number, *snapshot));
      table.push_back({std::to_string(number), fmt::format("{:%F %T}", fmt::gmtime(snapshot->creation_unix_s())),
                       summary["title_count"].dump(), FormatBytes(summary["title_bytes"]),
                       summary["position_count"].dump(), summary["revocation_count"].dump()});
    }
    context.PrintResult(summaries, FormatTable(std::move(table)));
  }

  BackupOptions options_;
  bool is_listing_ = false;
  bool is_pruning_only_ = false;
  size_t kept_count_ = 0;
};

class LibraryRestoreCommand : LibraryCommand {
 public:
  LibraryRestoreCommand() : LibraryCommand("Restoring", "restore") {}

  void AddOptions(CLI::App& app) {
    AddLocationOptions(app);
    app.add_option("--snapshot", options_.snapshot_number, "The snapshot's number [the last]")->type_name("UINT");
    app.add_option("--title", options_.title_name, "Restore only this title")->type_name("NAME");
    app.add_flag("--replace", options_.is_replacing, "Replace the content and settings that titles have");
  }

  void Run(CommandContext& context) {
    const RestoreReport report = RestoreLibrary(MakeJob(context), options_);
    Finish(context,
           {{"snapshot", report.snapshot_number},
            {"restored_title_count", report.restored_title_count},
            {"unchanged_title_count", report.unchanged_title_count},
            {"restored_bytes", report.restored_bytes},
            {"position_count", report.position_count},
            {"revocation_count", report.revocation_count}},
           fmt::format("Restored from snapshot {}: titles {} ({}; {} more were intact), positions {}, revocations {}",
                       report.snapshot_number, report.restored_title_count, FormatBytes(report.restored_bytes),
                       report.unchanged_title_count, report.position_count, report.revocation_count),
           "the rest is restored, and the same command continues");
  }

 private:
  RestoreOptions options_;
};

}  // namespace

void AddBackupCommands(CLI::App& app, CommandContext& context) {
  AddCommand<LibraryBackupCommand>(
      app, context, "backup",
      "Copy what has changed of the titles, positions and revocations to a directory or bucket");
  AddCommand<LibraryRestoreCommand>(app, context, "restore", "Restore what the cluster lacks from such a backup");
}

}  // namespace stripecast
