#include "io/system_loop.h"

#include <boost/asio/post.hpp>

namespace stripecast {
namespace {

// High enough that jobs which block, such as writes to a pipe, do not delay the others.
constexpr size_t kMaxWorkerCount = 256;

uint64_t GenerateSeed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

SystemLoop::SystemLoop(boost::asio::io_context& context)
    : context_(context),
      wakeup_timer_(context),
      timers_(*this, [this](TimePoint time) { SetWakeup(time); }),
      random_(GenerateSeed()),
      workers_(kMaxWorkerCount) {}

TimePoint SystemLoop::Now() const { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }

WallTime SystemLoop::GetWallTime() const { return std::chrono::floor<Duration>(std::chrono::system_clock::now()); }

void SystemLoop::Post(Callback<> task) { boost::asio::post(context_, std::move(task)); }

void SystemLoop::RunOnWorker(Callback<> work, Callback<> on_done) {
  workers_.Submit([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    Post(std::move(on_done));
  });
}

void SystemLoop::SetWakeup(TimePoint time) {
  wakeup_timer_.expires_at(time);
  wakeup_timer_.async_wait([this](const boost::system::error_code& error) {
    if (!error) timers_.RunExpired();
  });
}

}  // namespace stripecast
