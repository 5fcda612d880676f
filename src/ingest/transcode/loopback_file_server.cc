#include "ingest/transcode/loopback_file_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <random>
#include <regex>
#include <thread>

#include "base/exceptions.h"

namespace stripecast {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kMaxRequestSize = 4096;
constexpr size_t kChunkSize = 256 << 10;

// Answers one request. FFmpeg asks for the rest of the file, and opens another connection in order to seek.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(tcp::socket socket, InputFile file) : socket_(std::move(socket)), file_(std::move(file)) {}

  void ReadRequest(const std::string& path) {
    const auto answer = [self = shared_from_this(), path](error_code error, size_t /*size*/) {
      if (!error && self->text_.starts_with(fmt::format("GET {} ", path))) self->WriteHead();
    };
    asio::async_read_until(socket_, asio::dynamic_buffer(text_, kMaxRequestSize), "\r\n\r\n", answer);
  }

 private:
  void WriteHead() {
    static const std::regex kRangePattern(R"(\r\nRange: bytes=(\d{1,18})-)");
    if (std::smatch match; std::regex_search(text_, match, kRangePattern))
      offset_ = std::min<uint64_t>(std::stoull(match[1]), file_.size());
    text_ = fmt::format(
        "HTTP/1.1 206 Partial Content\r\nConnection: close\r\nContent-Length: {}\r\nContent-Range: bytes "
        "{}-{}/{}\r\n\r\n",
        file_.size() - offset_, offset_, file_.size() - 1, file_.size());
    WriteBytes(AsBytes(text_));
  }

  void WriteChunk() {
    chunk_ = file_.ReadRange(offset_, kChunkSize).value_or(Buffer());
    offset_ += chunk_.size();
    if (chunk_.size() > 0) WriteBytes(chunk_.span());
  }

  void WriteBytes(ByteSpan bytes) {
    const std::function<void(error_code, size_t)> write_next = [self = shared_from_this()](error_code error, size_t) {
      if (!error) self->WriteChunk();
    };
    asio::async_write(socket_, asio::buffer(bytes.data(), bytes.size()), write_next);
  }

  tcp::socket socket_;
  InputFile file_;
  std::string text_;  // The request, and then the head of the response.
  Buffer chunk_;
  uint64_t offset_ = 0;
};

}  // namespace

struct LoopbackFileServer::State {
  void AcceptConnection() {
    acceptor.async_accept([this](error_code error, tcp::socket socket) {
      if (!error) std::make_shared<Exchange>(std::move(socket), file)->ReadRequest(path);
      AcceptConnection();
    });
  }

  InputFile file;
  std::string path = "/";
  std::shared_ptr<std::FILE> url_file;
  asio::io_context context;
  tcp::acceptor acceptor{context, {asio::ip::address_v4::loopback(), 0}};
  std::jthread thread;
};

LoopbackFileServer::LoopbackFileServer(InputFile file) : state_(std::make_unique<State>()) {
  state_->file = std::move(file);
  std::random_device random;
  for (int count = 0; count < 4; ++count) state_->path += fmt::format("{:08x}", random());
  std::FILE* url_file = std::tmpfile();
  if (url_file == nullptr) ThrowSystemError("cannot create a temporary file");
  state_->url_file.reset(url_file, std::fclose);
  fmt::print(url_file, "http://127.0.0.1:{}{}\n", state_->acceptor.local_endpoint().port(), state_->path);
  if (std::fseek(url_file, 0, SEEK_SET) != 0) ThrowSystemError("cannot write a temporary file");
  state_->AcceptConnection();
  state_->thread = std::jthread([this] { state_->context.run(); });
}

int LoopbackFileServer::GetUrlDescriptor() const { return fileno(state_->url_file.get()); }

LoopbackFileServer::~LoopbackFileServer() { state_->context.stop(); }

}  // namespace stripecast
