#include "io/net/threaded_connection.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "io/net/connection_wrapper.h"
#include "io/test_runtime.h"

namespace stripecast {
namespace {

struct WriteLog {
  std::binary_semaphore may_write{0};
  std::string bytes;
  bool is_closed = false;
};

class BlockingConnection final : public ConnectionWrapper {
 public:
  explicit BlockingConnection(WriteLog& log) : ConnectionWrapper(nullptr), log_(log) {}
  ~BlockingConnection() override { log_.is_closed = true; }

  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    log_.may_write.acquire();
    log_.bytes += AsText(sources[0]);
    return sources[0].size();
  }

 private:
  WriteLog& log_;
};

// Starts with a write that is in progress on another thread.
class ThreadedConnectionTest : public SystemRuntimeTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(connection_->WriteBuffers({&data_, 1}), 0U);
    connection_->WaitWritable([this] { is_writable_ = true; });
  }

  WriteLog log_;
  Buffer data_ = Buffer::AllocateZeroed(1 << 20);
  bool is_writable_ = false;
  IoThreads threads_{runtime().loop, /*inline_burst=*/0s};
  std::unique_ptr<Connection> connection_ =
      CreateThreadedConnection(threads_, std::make_unique<BlockingConnection>(log_));
};

TEST_F(ThreadedConnectionTest, IsBlockedUntilTheWriteEndsAndWritesOnce) {
  EXPECT_EQ(connection_->WriteBuffers({&data_, 1}), 0U);
  log_.may_write.release();
  RunUntil([this] { return is_writable_; });
  EXPECT_EQ(connection_->WriteBuffers({&data_, 1}), data_.size());
  EXPECT_EQ(log_.bytes.size(), data_.size());
}

TEST_F(ThreadedConnectionTest, WriteAlsoWaitsForTheOtherThread) {
  EXPECT_EQ(connection_->Write(std::array{data_.span()}), 0U);
  log_.may_write.release();
  RunUntil([this] { return is_writable_; });
  EXPECT_EQ(connection_->Write(std::array{data_.span()}), data_.size());
  EXPECT_EQ(log_.bytes.size(), data_.size());
}

TEST_F(ThreadedConnectionTest, DestructionDropsCallbacksAndClosesAfterTheWrite) {
  connection_.reset();
  data_ = {};
  EXPECT_FALSE(log_.is_closed);
  log_.may_write.release();
  RunUntil([this] { return log_.is_closed; });
  EXPECT_FALSE(is_writable_);
}

}  // namespace
}  // namespace stripecast
