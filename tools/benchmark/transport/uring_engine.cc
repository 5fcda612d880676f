#include <liburing.h>

#include "tools/benchmark/transport/engine.h"

namespace stripecast {
namespace {

class UringEngine final : public Engine {
 public:
  explicit UringEngine(const ProbeOptions& options)
      : sockets_(OpenSockets(options)), file_(open(options.data_file.c_str(), O_RDONLY)) {
    const int result =
        io_uring_queue_init(sockets_.size() + 64, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    if (result < 0) throw std::system_error(-result, std::generic_category(), "io_uring_queue_init");
  }

  void ReadUnit(uint64_t offset, size_t length, Callback<ChecksummedBuffer> done) override {
    Buffer buffer = Buffer::Allocate(length);
    auto* entry =
        AddOperation(buffer, [=, done = std::move(done)]() mutable { done({buffer, ComputeChecksum(buffer.span())}); });
    io_uring_prep_read(entry, file_, buffer.mutable_span().data(), length, offset);
  }

  void Send(size_t index, Buffer buffer, Callback<> done) override {
    io_uring_prep_send(AddOperation(buffer, std::move(done)), sockets_[index], buffer.span().data(), buffer.size(),
                       MSG_WAITALL);
  }

  void Receive(size_t index, Buffer buffer, Callback<> done) override {
    io_uring_prep_recv(AddOperation(buffer, std::move(done)), sockets_[index], buffer.mutable_span().data(),
                       buffer.size(), MSG_WAITALL);
  }

  void Run() override {
    while (true) {
      io_uring_submit_and_wait(&ring_, 1);
      for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; io_uring_cqe_seen(&ring_, entry)) {
        const std::unique_ptr<Operation> operation(static_cast<Operation*>(io_uring_cqe_get_data(entry)));
        if (std::cmp_not_equal(entry->res, operation->buffer.size())) {
          throw std::runtime_error(
              fmt::format("a transfer of {} bytes returned {}", operation->buffer.size(), entry->res));
        }
        operation->done();
      }
    }
  }

 private:
  struct Operation {
    Buffer buffer;
    Callback<> done;
  };

  io_uring_sqe* AddOperation(const Buffer& buffer, Callback<> done) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_sqe_set_data(entry, new Operation{buffer, std::move(done)});
    return entry;
  }

  std::vector<int> sockets_;
  int file_;
  io_uring ring_{};
};

}  // namespace

std::unique_ptr<Engine> CreateUringEngine(const ProbeOptions& options) {
  return std::make_unique<UringEngine>(options);
}

}  // namespace stripecast
