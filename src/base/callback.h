#pragma once

#include <functional>
#include <memory>
#include <utility>

#include "base/result.h"

namespace stripecast {

template <typename... Args>
using Callback = std::move_only_function<void(Args...)>;

// The completion of an asynchronous operation. It runs at most once, on the caller's event loop, and never inside the
// call that started the operation.
template <typename T = void>
using Completion = Callback<Result<T>>;

// Disables callbacks when their owner is destroyed. Declare it as a member and wrap each callback that captures `this`.
// Not thread-safe.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <typename Function>
  [[nodiscard]] auto Bind(Function function) const {
    return [token = GetToken(), function = std::move(function)]<typename... Args>(Args&&... args) mutable {
      if (!token.expired()) function(std::forward<Args>(args)...);
    };
  }

  // Disables every callback that was bound so far.
  void Reset() { token_ = std::make_shared<char>(); }

  // Returns a token that expires on destruction or Reset(); check it after a call that may destroy the owner.
  [[nodiscard]] std::weak_ptr<void> GetToken() const { return token_; }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace stripecast
