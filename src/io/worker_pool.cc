#include "io/worker_pool.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace stripecast {
namespace {

constexpr Duration kIdleTimeout = 2s;

}  // namespace

struct WorkerPool::State {
  std::mutex mutex;
  std::condition_variable job_added;
  std::condition_variable thread_exited;
  std::deque<Callback<>> jobs;
  size_t thread_count = 0;
  size_t running_job_count = 0;
  bool is_stopping = false;
};

WorkerPool::WorkerPool(size_t max_thread_count)
    : max_thread_count_(max_thread_count), state_(std::make_shared<State>()) {}

WorkerPool::~WorkerPool() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->job_added.notify_all();
  state_->thread_exited.wait(lock, [this] { return state_->thread_count == 0; });
}

void WorkerPool::Submit(Callback<> job) {
  std::unique_lock lock(state_->mutex);
  state_->jobs.push_back(std::move(job));
  if (state_->thread_count < std::min(state_->running_job_count + state_->jobs.size(), max_thread_count_)) {
    try {
      std::thread([state = state_] { RunJobs(*state); }).detach();
      ++state_->thread_count;
    } catch (const std::system_error&) {
      if (state_->thread_count == 0) throw;  // Otherwise the job waits for an existing thread.
    }
  }
  lock.unlock();
  state_->job_added.notify_one();
}

void WorkerPool::RunJobs(State& state) {
  std::unique_lock lock(state.mutex);
  while (true) {
    state.job_added.wait_for(lock, kIdleTimeout, [&] { return !state.jobs.empty() || state.is_stopping; });
    if (state.jobs.empty()) break;
    Callback<> job = std::move(state.jobs.front());
    state.jobs.pop_front();
    ++state.running_job_count;
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    --state.running_job_count;
  }
  --state.thread_count;
  state.thread_exited.notify_all();
}

}  // namespace stripecast
