// What a backup and a restore of the library share.
#pragma once

#include <functional>

#include "base/task_completion.h"
#include "cli/backup/backup_store.h"
#include "cli/session/client_session.h"
#include "client/api/catalog_api.h"
#include "ingest/title_client.h"
#include "io/loop_tasks.h"

namespace stripecast {

struct LibraryJob {
  ClientSession& session;
  std::shared_ptr<BackupStore> store;
  size_t job_count = 1;  // Of the titles that move at once.
  ProgressObserver on_progress;
  // Receives each error that does not end the run. `subject` is a quoted title, "the positions" or the like.
  std::function<void(const std::string& subject, const std::string& message)> on_failure;
};

// Returns the value of `work()`, which blocks, may throw and must own its data.
template <typename T = void>
Task<T> RunBlocking(ClientSession& session, std::type_identity_t<std::function<T()>> work) {
  return ComputeOnWorker(session.GetRuntime().loop, [work = std::move(work)] { return CatchError(work); });
}

// Runs the event loop until `task` has finished.
template <typename T>
Result<T> WaitForResult(ClientSession& session, Task<T> task) {
  TaskGroup tasks;
  return session.AwaitResult<Result<T>>(
      [&](Completion<T> done) { tasks.AddTask(ReportCompletion(std::move(task), std::move(done))); });
}

// The same, but throws an error.
template <typename T>
T WaitForTask(ClientSession& session, Task<T> task) {
  return GetValueOrThrow(WaitForResult(session, std::move(task)));
}

// Returns whether `step` has succeeded. It reports an exception as a failure of `subject`, unless that is an
// interruption.
bool TryStep(const LibraryJob& job, const std::string& subject, const std::function<void()>& step);

// Returns the titles that `list` finds, by name.
std::map<std::string, proto::TitleInfo> FetchTitles(ClientSession& session, decltype(&CatalogApi::ListAllTitles) list);

// Finds titles by name in any Unicode normalization, as the catalog does.
class TitleLookup {
 public:
  // `titles` must outlive this object.
  explicit TitleLookup(const std::map<std::string, proto::TitleInfo>& titles);
  // Prefers an exact match. Returns null if there is none.
  [[nodiscard]] const proto::TitleInfo* FindTitle(const std::string& name) const;

 private:
  const std::map<std::string, proto::TitleInfo>& titles_;
  std::map<std::string, const proto::TitleInfo*> titles_by_normalized_name_;
};

// Runs `move_title` for each index of `sizes`, at most `job.job_count` at once, and returns their results. The function
// gets an observer for the progress of its title.
std::vector<Result<>> MoveTitles(const LibraryJob& job, const std::vector<uint64_t>& sizes,
                                 const std::function<Task<>(size_t index, ProgressObserver)>& move_title);

}  // namespace stripecast
