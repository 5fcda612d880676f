#include "io/net/threaded_connection.h"

#include <optional>

#include "io/net/connection_wrapper.h"

namespace stripecast {
namespace {

// A shorter write costs less than its transfer to another thread.
constexpr size_t kMinThreadedLength = size_t{96} << 10;

class ThreadedConnection final : public ConnectionWrapper {
 public:
  ThreadedConnection(IoThreads& threads, std::unique_ptr<Connection> connection)
      : ConnectionWrapper(std::move(connection)), threads_(threads) {}
  ~ThreadedConnection() override {
    state_->on_readable = nullptr;
    state_->on_writable = nullptr;
  }

  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    auto result = TakeThreadResult();
    return result ? std::move(*result) : inner()->Write(sources);
  }

  Result<size_t> WriteBuffers(std::span<const Buffer> sources) override {
    if (auto result = TakeThreadResult()) return std::move(*result);
    size_t length = 0;
    for (const Buffer& source : sources) length += source.size();
    if (length < kMinThreadedLength) return inner()->WriteBuffers(sources);
    if (Result<size_t> result; threads_.TryRunInline([&] { result = inner()->WriteBuffers(sources); })) return result;

    state_->is_writing = true;
    threads_.Submit(
        IoThreads::Queue::kTransfer,
        [state = state_, connection = inner(), buffers = std::vector(sources.begin(), sources.end())] {
          state->result = connection->WriteBuffers(buffers);
        },
        [state = state_] {
          state->is_writing = false;
          RunOnce(state->on_writable);
        });
    return 0;
  }

  void WaitReadable(Callback<> on_ready) override {
    state_->on_readable = std::move(on_ready);
    inner()->WaitReadable([state = state_.get()] { RunOnce(state->on_readable); });
  }

  void WaitWritable(Callback<> on_ready) override {
    state_->on_writable = std::move(on_ready);
    if (!state_->is_writing) inner()->WaitWritable([state = state_.get()] { RunOnce(state->on_writable); });
  }

 private:
  // A write in progress keeps it and the inner connection alive.
  struct State {
    Callback<> on_readable;
    Callback<> on_writable;
    bool is_writing = false;
    std::optional<Result<size_t>> result;  // Belongs to the other thread while is_writing.
  };

  // Returns the outcome of the write on another thread, or 0 while it runs. The caller has passed its bytes again.
  std::optional<Result<size_t>> TakeThreadResult() {
    if (state_->is_writing) return 0;
    return std::exchange(state_->result, std::nullopt);
  }

  static void RunOnce(Callback<>& callback) {
    if (callback) std::exchange(callback, nullptr)();
  }

  IoThreads& threads_;
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace

std::unique_ptr<Connection> CreateThreadedConnection(IoThreads& threads, std::unique_ptr<Connection> connection) {
  return std::make_unique<ThreadedConnection>(threads, std::move(connection));
}

}  // namespace stripecast
