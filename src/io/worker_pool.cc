#include "io/worker_pool.h"

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/time.h"

namespace stripecast {
namespace {

constexpr Duration kIdleTimeout = 2s;

}  // namespace

struct WorkerPool::State {
  struct Sleeper {
    std::condition_variable wakeup;
    bool is_woken = false;
  };

  // Returns false if the calling thread should exit.
  bool WaitForJob(std::unique_lock<std::mutex>& lock, const std::shared_ptr<Sleeper>& sleeper) {
    while (jobs.empty() && !is_stopping) {
      sleeper->is_woken = false;
      sleepers.push_back(sleeper);
      sleeper->wakeup.wait_for(lock, kIdleTimeout, [&] { return sleeper->is_woken || is_stopping; });
      if (sleeper->is_woken) continue;
      std::erase(sleepers, sleeper);
      break;
    }
    return !jobs.empty();
  }

  std::mutex mutex;
  std::condition_variable thread_exited;
  std::deque<Callback<>> jobs;
  std::map<std::thread::id, std::jthread> threads;
  // The next thread that exits joins it, or else the pool's destructor does. The thread-local destructors of a detached
  // thread would race with OpenSSL's cleanup at process exit.
  std::jthread last_exited_thread;
  size_t running_job_count = 0;
  // The last one is woken first: its core's cache has the data of the previous jobs, and surplus threads can exit.
  std::vector<std::shared_ptr<Sleeper>> sleepers;
  bool is_stopping = false;
};

WorkerPool::WorkerPool(size_t max_thread_count, size_t jobs_per_thread)
    : max_thread_count_(max_thread_count), jobs_per_thread_(jobs_per_thread), state_(std::make_unique<State>()) {}

WorkerPool::~WorkerPool() {
  std::unique_lock lock(state_->mutex);
  state_->is_stopping = true;
  for (const auto& sleeper : state_->sleepers) sleeper->wakeup.notify_one();
  state_->thread_exited.wait(lock, [this] { return state_->threads.empty(); });
}

void WorkerPool::Submit(Callback<> job) {
  std::unique_lock lock(state_->mutex);
  state_->jobs.push_back(std::move(job));
  const size_t job_count = state_->running_job_count + state_->jobs.size();
  const size_t required_count = std::min((job_count + jobs_per_thread_ - 1) / jobs_per_thread_, max_thread_count_);
  if (state_->threads.size() - state_->sleepers.size() >= required_count) return;
  if (!state_->sleepers.empty()) {
    const auto sleeper = std::move(state_->sleepers.back());
    state_->sleepers.pop_back();
    sleeper->is_woken = true;
    lock.unlock();
    return sleeper->wakeup.notify_one();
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
  const auto sleeper = std::make_shared<State::Sleeper>();
  std::unique_lock lock(state.mutex);
  while (state.WaitForJob(lock, sleeper)) {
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
