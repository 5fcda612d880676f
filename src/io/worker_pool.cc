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
  std::mutex mutex;
  std::condition_variable job_added;
  std::condition_variable thread_exited;
  std::deque<Callback<>> jobs;
  std::map<std::thread::id, std::jthread> threads;
  // The next thread that exits joins it, or else the pool's destructor does. The thread-local destructors of a detached
  // thread would race with OpenSSL's cleanup at process exit.
  std::jthread last_exited_thread;
  size_t running_job_count = 0;
  bool is_stopping = false;
};

WorkerPool::WorkerPool(size_t max_thread_count)
    : max_thread_count_(max_thread_count), state_(std::make_unique<State>()) {}

WorkerPool::~WorkerPool() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  state_->job_added.notify_all();
  state_->thread_exited.wait(lock, [this] { return state_->threads.empty(); });
}

void WorkerPool::Submit(Callback<> job) {
  std::unique_lock lock(state_->mutex);
  state_->jobs.push_back(std::move(job));
  if (state_->threads.size() < std::min(state_->running_job_count + state_->jobs.size(), max_thread_count_)) {
    try {
      std::jthread thread([&state = *state_] { RunJobs(state); });
      const std::thread::id id = thread.get_id();
      state_->threads[id] = std::move(thread);
    } catch (const std::system_error&) {
      if (state_->threads.empty()) throw;  // Otherwise the job waits for an existing thread.
    }
  }
  lock.unlock();
  state_->job_added.notify_one();
}

void WorkerPool::RunJobs(State& state) {
  std::jthread previous_thread;  // Joined after `lock` is released.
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
  auto entry = state.threads.extract(std::this_thread::get_id());
  previous_thread = std::exchange(state.last_exited_thread, std::move(entry.mapped()));
  state.thread_exited.notify_all();
}

}  // namespace stripecast
