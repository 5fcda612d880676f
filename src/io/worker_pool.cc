#include "io/worker_pool.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace stripecast {
namespace {

constexpr Duration kIdleTimeout = 2s;

}  // namespace

struct WorkerPool::State {
  // Returns false if the calling thread should exit.
  bool WaitForJob(std::unique_lock<std::mutex>& lock) {
    for (bool was_woken = true; jobs.empty() && was_woken;) {
      ++sleeping_thread_count;
      job_added.wait_for(lock, kIdleTimeout, [this] { return wakeup_count > 0 || is_stopping; });
      was_woken = wakeup_count > 0;
      --(was_woken ? wakeup_count : sleeping_thread_count);
    }
    return !jobs.empty();
  }

  std::mutex mutex;
  std::condition_variable job_added;
  std::condition_variable thread_exited;
  std::deque<Callback<>> jobs;
  std::map<std::thread::id, std::jthread> threads;
  // The next thread that exits joins it, or else the pool's destructor does. The thread-local destructors of a detached
  // thread would race with OpenSSL's cleanup at process exit.
  std::jthread last_exited_thread;
  size_t running_job_count = 0;
  size_t sleeping_thread_count = 0;
  size_t wakeup_count = 0;  // Of threads that were notified, and no longer count as sleeping.
  bool is_stopping = false;
};

WorkerPool::WorkerPool(size_t max_thread_count, size_t jobs_per_thread)
    : max_thread_count_(max_thread_count), jobs_per_thread_(jobs_per_thread), state_(std::make_unique<State>()) {}

WorkerPool::~WorkerPool() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->job_added.notify_all();
  state_->thread_exited.wait(lock, [this] { return state_->threads.empty(); });
}

void WorkerPool::Submit(Callback<> job) {
  std::unique_lock lock(state_->mutex);
  state_->jobs.push_back(std::move(job));
  const size_t job_count = state_->running_job_count + state_->jobs.size();
  const size_t required_count = std::min((job_count + jobs_per_thread_ - 1) / jobs_per_thread_, max_thread_count_);
  if (state_->threads.size() - state_->sleeping_thread_count >= required_count) return;
  if (state_->sleeping_thread_count > 0) {
    --state_->sleeping_thread_count;
    ++state_->wakeup_count;
    lock.unlock();
    return state_->job_added.notify_one();
  }
  try {
    std::jthread thread([&state = *state_] { RunJobs(state); });
    const std::thread::id id = thread.get_id();
    state_->threads[id] = std::move(thread);
  } catch (const std::system_error&) {
    if (state_->threads.empty()) throw;  // Otherwise the job waits for an existing thread.
  }
}

void WorkerPool::RunJobs(State& state) {
  std::jthread previous_thread;  // Joined after `lock` is released.
  std::unique_lock lock(state.mutex);
  while (state.WaitForJob(lock)) {
    Callback<> job = std::move(state.jobs.front());
    state.jobs.pop_front();
    ++state.running_job_count;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    --state.running_job_count;
  }
  auto entry = state.threads.extract(std::this_thread::get_id());
  previous_thread = std::exchange(state.last_exited_thread, std::move(entry.mapped()));
  state.thread_exited.notify_all();
}

}  // namespace stripecast
