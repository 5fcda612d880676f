#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <vector>

#include "base/callback.h"
#include "base/hash.h"
#include "base/time.h"

namespace stripecast {

// Pseudo-random values that depend only on the seed, not on the standard library's distributions.
class Random {
 public:
  explicit Random(uint64_t seed) : seed_(seed) {}

  uint64_t Generate() { return MixHash(seed_, counter_++); }
  // Both bounds are inclusive.
  uint64_t DrawInteger(uint64_t min, uint64_t max) { return min + (Generate() % (max - min + 1)); }
  Duration DrawDuration(Duration min, Duration max) { return min + Duration(DrawInteger(0, (max - min).count())); }
  bool DrawBoolean(double probability = 0.5) { return static_cast<double>(Generate()) < probability * 0x1p64; }
  auto& DrawElement(auto& elements) { return *std::next(elements.begin(), DrawInteger(0, elements.size() - 1)); }

 private:
  uint64_t seed_;
  uint64_t counter_ = 0;
};

// The true time and the event queue of a simulation. A run depends only on the seed. Callbacks take no time.
class Simulator {
 public:
  explicit Simulator(uint64_t seed = 1) : random_(MixHash(seed, 0)) {}

  [[nodiscard]] TimePoint Now() const { return now_; }
  Random& random() { return random_; }

  // Events with equal times run in scheduling order.
  void Schedule(Duration delay, Callback<> callback);

  void RunFor(Duration duration);
  // Checks `is_done` after each event. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout = 10min);

  // Calls `start` with a completion and runs until it has a result.
  template <typename T = void>
  Result<T> Await(auto start, Duration timeout = 10min) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    start([result](Result<T> value) { result->emplace(std::move(value)); });
    if (RunUntil([&] { return result->has_value(); }, timeout)) return std::move(**result);
    return MakeError(ErrorCode::kInternal, "the operation did not complete within {} s", ToSeconds(timeout));
  }

  // The trace hash covers the time of every event and every byte sent, so two runs that diverge differ in it.
  void AddToTrace(uint64_t value) { trace_hash_ = MixHash(trace_hash_, value); }
  [[nodiscard]] uint64_t trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence_number;
    size_t callback_index;
    auto operator<=>(const Event&) const = default;
  };

  Random random_;
  TimePoint now_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback<>> callbacks_;  // Outside the heap, whose elements are moved often.
  std::vector<size_t> free_callback_indexes_;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
};

}  // namespace stripecast
