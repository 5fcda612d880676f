#include "cli/backup/title_jobs.h"

#include <numeric>

#include "protocol/title_name.h"

namespace stripecast {
namespace {

class TitleQueue {
 public:
  TitleQueue(const LibraryJob& job, const std::vector<uint64_t>& sizes,
             const std::function<Task<>(size_t, ProgressObserver)>& move_title)
      : job_(job), sizes_(sizes), move_title_(move_title) {}

  Task<> MoveRemainingTitles() {
    while (next_index_ < sizes_.size()) {
      const size_t index = next_index_++;
      const Task<> move = move_title_(index, std::bind_front(&TitleQueue::UpdateProgress, this, index));
      Result<> result = co_await move;
      results_[index] = std::move(result);
      UpdateProgress(index, 1, 1);
    }
    co_return {};
  }

  std::vector<Result<>> TakeResults() { return std::move(results_); }

 private:
  void UpdateProgress(size_t index, uint64_t done_bytes, uint64_t total_bytes) {
    const double share = done_bytes < total_bytes ? static_cast<double>(done_bytes) / total_bytes : 1;
    const auto title_bytes = static_cast<uint64_t>(share * sizes_[index]);
    done_bytes_ += title_bytes - std::exchange(title_done_bytes_[index], title_bytes);
    job_.on_progress(done_bytes_, total_bytes_);
  }

  const LibraryJob& job_;
  const std::vector<uint64_t>& sizes_;
  const std::function<Task<>(size_t, ProgressObserver)>& move_title_;
  size_t next_index_ = 0;
  std::vector<Result<>> results_{sizes_.size()};
  std::vector<uint64_t> title_done_bytes_ = std::vector<uint64_t>(sizes_.size());
  uint64_t done_bytes_ = 0;
  uint64_t total_bytes_ = std::reduce(sizes_.begin(), sizes_.end());
};

}  // namespace

bool TryStep(const LibraryJob& job, const std::string& subject, const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const InterruptedError&) {
    throw;
  } catch (const std::exception& error) {
    job.on_failure(subject, error.what());
    return false;
  }
}

std::map<std::string, proto::TitleInfo> FetchTitles(ClientSession& session, decltype(&CatalogApi::ListAllTitles) list) {
  CatalogApi catalog(session.GetHeadends());
  std::map<std::string, proto::TitleInfo> titles;
  for (proto::TitleInfo& title :
       session.Await<std::vector<proto::TitleInfo>>([&](auto done) { (catalog.*list)(std::move(done)); })) {
    titles[title.name()].Swap(&title);
  }
  return titles;
}

TitleLookup::TitleLookup(const std::map<std::string, proto::TitleInfo>& titles) : titles_(titles) {
  for (const auto& [name, title] : titles) titles_by_normalized_name_[NormalizeTitleName(name)] = &title;
}

const proto::TitleInfo* TitleLookup::FindTitle(const std::string& name) const {
  if (const auto exact = titles_.find(name); exact != titles_.end()) return &exact->second;
  const auto title = titles_by_normalized_name_.find(NormalizeTitleName(name));
  return title == titles_by_normalized_name_.end() ? nullptr : title->second;
}

std::vector<Result<>> MoveTitles(const LibraryJob& job, const std::vector<uint64_t>& sizes,
                                 const std::function<Task<>(size_t, ProgressObserver)>& move_title) {
  TitleQueue queue(job, sizes, move_title);
  TaskGroup workers;
  for (size_t count = 0; count < job.job_count; ++count) workers.AddTask(queue.MoveRemainingTitles());
  WaitForTask(job.session, workers.WaitForResult());
  return queue.TakeResults();
}

}  // namespace stripecast
