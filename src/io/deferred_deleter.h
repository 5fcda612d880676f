#pragma once

#include <list>
#include <memory>

#include "io/event_loop.h"

namespace stripecast {

// Owns objects that must outlive the component that created them, but not its runtime. Not thread-safe.
class DeferredDeleter {
 public:
  explicit DeferredDeleter(EventLoop& loop) : loop_(loop) {}

  // Releases `object` after `delay`, or with this deleter.
  void DeleteAfter(Duration delay, std::shared_ptr<void> object) {
    const auto entry = entries_.insert(entries_.end(), {std::move(object)});
    entry->timer = loop_.CreateTimer([this, entry] { entries_.erase(entry); });
    entry->timer->StartAfter(delay);
  }

 private:
  struct Entry {
    std::shared_ptr<void> object;
    std::unique_ptr<Timer> timer;
  };

  EventLoop& loop_;
  std::list<Entry> entries_;
};

}  // namespace stripecast
