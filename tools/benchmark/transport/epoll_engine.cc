#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
// Needs struct timespec from the headers above.
#include <linux/errqueue.h>

#include <filesystem>
#include <map>

#include "io/disk/file.h"
#include "tools/benchmark/transport/engine.h"

namespace stripecast {
namespace {

constexpr size_t kMinPayloadLength = 4096;

class EpollEngine final : public Engine {
 public:
  explicit EpollEngine(const ProbeOptions& options) : is_zerocopy_(options.engine == "zerocopy") {
    for (const int descriptor : OpenSockets(options)) {
      fcntl(descriptor, F_SETFL, O_NONBLOCK);
      const int enable = is_zerocopy_ ? 1 : 0;
      CheckSystemCall(setsockopt(descriptor, SOL_SOCKET, SO_ZEROCOPY, &enable, sizeof enable), "SO_ZEROCOPY");
      epoll_event event{(options.data_file.empty() ? EPOLLIN : EPOLLOUT) | EPOLLET, {.u64 = sockets_.size()}};
      epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event);
      sockets_.push_back({descriptor});
    }
    if (options.data_file.empty()) return;
    file_ = File::Open(options.data_file, O_RDONLY).value();
    if (options.engine != "sendfile") return;
    const size_t size = std::filesystem::file_size(options.data_file);
    void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file_->descriptor(), 0);
    mapping_ = Buffer({static_cast<uint8_t*>(address), [size](uint8_t* data) { munmap(data, size); }}, size);
  }

  void ReadUnit(uint64_t offset, size_t length, Callback<ChecksummedBuffer> done) override {
    Buffer buffer = mapping_.empty() ? Buffer::Allocate(length) : mapping_.Slice(offset, length);
    if (mapping_.empty()) file_->Read(offset, buffer.mutable_span()).value();
    tasks_.emplace_back([=, done = std::move(done)]() mutable { done({buffer, ComputeChecksum(buffer.span())}); });
  }

  void Send(size_t index, Buffer buffer, Callback<> done) override {
    Socket& socket = sockets_[index];
    socket.is_payload = buffer.size() >= kMinPayloadLength;
    socket.remainder = std::move(buffer);
    socket.done = std::move(done);
    ContinueTransfer(socket);
  }

  void Receive(size_t index, Buffer buffer, Callback<> done) override { Send(index, buffer, std::move(done)); }

  void Run() override {
    std::array<epoll_event, 128> events{};
    while (true) {
      const int count = epoll_wait(epoll_, events.data(), events.size(), tasks_.empty() ? -1 : 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if ((event.events & EPOLLERR) != 0) ReleasePinnedBuffers(sockets_[event.data.u64]);
        ContinueTransfer(sockets_[event.data.u64]);
      }
      for (Callback<>& task : std::exchange(tasks_, {})) task();
    }
  }

 private:
  struct Socket {
    int descriptor = -1;
    Buffer remainder;
    bool is_payload = false;
    Callback<> done;
    uint32_t zerocopy_count = 0;
    std::map<uint32_t, Buffer> pinned_buffers;
  };

  void ContinueTransfer(Socket& socket) {
    if (socket.remainder.empty()) return;
    const ssize_t count = TransferSome(socket);
    if (count < 0 && errno == EAGAIN) return;
    socket.remainder = RemovePrefix(socket.remainder, CheckSystemCall(count, "transfer"));
    if (!socket.remainder.empty()) return;
    socket.remainder = {};
    tasks_.push_back(std::move(socket.done));
  }

  ssize_t TransferSome(Socket& socket) {
    const MutableByteSpan bytes = socket.remainder.mutable_span();
    if (!file_) return recv(socket.descriptor, bytes.data(), bytes.size(), 0);
    if (socket.is_payload && !mapping_.empty()) {
      off_t offset = bytes.data() - mapping_.span().data();
      return sendfile(socket.descriptor, file_->descriptor(), &offset, bytes.size());
    }
    const bool is_pinned = socket.is_payload && is_zerocopy_;
    const ssize_t count = send(socket.descriptor, bytes.data(), bytes.size(), is_pinned ? MSG_ZEROCOPY : 0);
    if (is_pinned && count > 0) socket.pinned_buffers[socket.zerocopy_count++] = socket.remainder;
    return count;
  }

  static void ReleasePinnedBuffers(Socket& socket) {
    alignas(cmsghdr) std::array<char, 128> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    while (recvmsg(socket.descriptor, &message, MSG_ERRQUEUE) >= 0) {
      const auto* range = reinterpret_cast<const sock_extended_err*>(CMSG_DATA(CMSG_FIRSTHDR(&message)));
      auto& buffers = socket.pinned_buffers;
      buffers.erase(buffers.lower_bound(range->ee_info), buffers.upper_bound(range->ee_data));
    }
  }

  bool is_zerocopy_;
  int epoll_ = epoll_create1(0);
  std::vector<Socket> sockets_;
  std::shared_ptr<const File> file_;
  Buffer mapping_;
  std::vector<Callback<>> tasks_;
};

}  // namespace

std::unique_ptr<Engine> CreateEpollEngine(const ProbeOptions& options) {
  return std::make_unique<EpollEngine>(options);
}

}  // namespace stripecast
