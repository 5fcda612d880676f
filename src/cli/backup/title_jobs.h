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

// Runs the event loop until `task` has finished, and returns its value or throws its error.
template <typename T>
T WaitForTask(ClientSession& session, Task<T> task) {
  TaskGroup tasks;
  return session.Await<T>(
      [&](Completion<T> done) { tasks.AddTask(ReportCompletion(std::move(task), std::move(done))); });
}

// Returns whether `step` has succeeded. It reports an exception as a failure of `subject`, unless that is an
// interruption.
bool TryStep(const LibraryJob& job, const std::string& subject, const std::function<void()>& step);

// Returns the titles that `list` finds, by name.
std::map<std::string, proto::TitleInfo> FetchTitles(ClientSession& session, decltype(&CatalogApi::ListAllTitles) list);

// Runs `move_title` for each index of `sizes`, at most `job.job_count` at once, and returns their results. The function
// gets an observer for the progress of its title.
std::vector<Result<>> MoveTitles(const LibraryJob& job, const std::vector<uint64_t>& sizes,
                                 const std::function<Task<>(size_t index, ProgressObserver)>& move_title);

}  // namespace stripecast
