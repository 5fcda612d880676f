#pragma once

#include <functional>
#include <future>
#include <vector>

namespace stripecast {

// Runs `work` on each of `thread_count` threads, waits for all and rethrows the first exception.
inline void RunOnThreads(size_t thread_count, const std::function<void()>& work) {
  std::vector<std::future<void>> results(thread_count);
  for (std::future<void>& result : results) result = std::async(std::launch::async, work);
  for (std::future<void>& result : results) result.get();
}

}  // namespace stripecast
