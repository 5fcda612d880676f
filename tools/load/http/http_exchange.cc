#include "tools/load/http/http_exchange.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <boost/beast/http/basic_parser.hpp>

namespace stripecast {
namespace {

namespace http = boost::beast::http;

// Enough for two connections to each node of the largest group, and those to the gateways.
constexpr size_t kMaxIdleConnectionCount = 40;
// All exchanges of a thread read into one buffer, which stays in the CPU's cache.
constexpr size_t kReadLength = size_t{256} << 10;

// Passes on the body of a response in place, and stores only Stripecast's own header fields.
class ResponseParser final : public http::basic_parser<false> {
 public:
  // Without `on_body`, or if the status is not 2xx, body() collects the bytes.
  explicit ResponseParser(BodyHandler on_body) : on_body_(std::move(on_body)) {
    eager(true);
    body_limit(kMaxHttpResponseBodyLength);
  }

  [[nodiscard]] const HttpResponse& head() const { return head_; }
  [[nodiscard]] const std::string& body() const { return body_; }

 private:
  using Text = boost::beast::string_view;
  using ParseError = boost::beast::error_code;

  void on_response_impl(int status, Text /*reason*/, int /*version*/, ParseError& /*error*/) override {
    head_.status = status;
  }
  size_t on_body_impl(Text bytes, ParseError& /*error*/) override {
    const std::string_view text(bytes.data(), bytes.size());
    if (on_body_ && head_.status / 100 == 2) {
      on_body_(head_, AsBytes(text));
    } else {
      body_ += text;
    }
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t /*remaining_length*/, Text bytes, ParseError& error) override {
    return on_body_impl(bytes, error);
  }
  void on_request_impl(http::verb /*method*/, Text /*method_name*/, Text /*target*/, int /*version*/,
                       ParseError& /*error*/) override {}
  void on_field_impl(http::field /*field*/, Text name, Text value, ParseError& /*error*/) override {
    const absl::string_view key(name.data(), name.size());
    if (absl::StartsWithIgnoreCase(key, "stripecast-")) head_.headers[absl::AsciiStrToLower(key)] = std::string(value);
  }
  void on_header_impl(ParseError& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/, ParseError& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*length*/, Text /*extensions*/, ParseError& /*error*/) override {}
  void on_finish_impl(ParseError& /*error*/) override {}

  BodyHandler on_body_;
  HttpResponse head_;
  std::string body_;
};

std::string FormatRequest(const HttpServerAddress& server, const HttpRequest& request) {
  std::string text = fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n", request.method, request.target, server.address);
  for (const auto& [name, value] : request.headers) text += fmt::format("{}: {}\r\n", name, value);
  if (request.method != "POST") return text + "\r\n";
  return text + fmt::format("Content-Length: {}\r\n\r\n{}", request.body.size(), request.body);
}

class HttpExchangeImpl final : public HttpExchange {
 public:
  HttpExchangeImpl(ConnectionPool& pool, ServerHandle server, const HttpRequest& request, Duration idle_timeout,
                   BodyHandler on_body, Completion<HttpResponse> done)
      : pool_(pool),
        server_(std::move(server)),
        request_(FormatRequest(*server_, request)),
        idle_timeout_(idle_timeout),
        parser_(std::move(on_body)),
        done_(std::move(done)),
        progress_time_(pool.loop().Now()),
        timer_(pool.loop().CreateTimer([this] { CheckProgress(); })) {
    parser_.skip(request.method == "HEAD");
    timer_->StartAfter(idle_timeout);
    SendRequest(pool.TakeConnection(*server_));
  }

 private:
  void SendRequest(std::unique_ptr<Connection> idle_connection) {
    is_connection_reused_ = idle_connection != nullptr;
    connection_ = is_connection_reused_ ? std::move(idle_connection) : pool_.OpenConnection(*server_);
    WriteRequest(0);
  }

  // After a write error, the read reports the failure.
  void WriteRequest(size_t offset) {
    const Result<size_t> byte_count = connection_->Write(std::array{AsBytes(request_).subspan(offset)});
    if (!byte_count || offset + *byte_count == request_.size()) return WaitForResponse();
    connection_->WaitWritable([this, next_offset = offset + *byte_count] { WriteRequest(next_offset); });
  }

  void WaitForResponse() {
    connection_->WaitReadable([this] { ReadResponse(); });
  }

  void ReadResponse() {
    thread_local Buffer buffer = Buffer::Allocate(kReadLength);
    const Result<size_t> byte_count = connection_->Read(std::array{buffer.mutable_span()});
    if (!byte_count) {
      // Like a browser, repeat a request if the server may have closed the idle connection first.
      if (is_connection_reused_ && !parser_.got_some()) return SendRequest(nullptr);
      return Fail(ErrorCode::kUnavailable, byte_count.error().message);
    }
    if (*byte_count > 0) progress_time_ = pool_.loop().Now();
    if (const auto error = ParseInput(AsText(buffer.span().first(*byte_count)))) {
      return Fail(ErrorCode::kUnavailable, "invalid HTTP response: " + error.message());
    }
    if (!parser_.is_done()) return WaitForResponse();
    if (parser_.keep_alive() && unparsed_input_.empty()) pool_.ReturnConnection(*server_, std::move(connection_));
    Finish(HttpResponse{parser_.head().status, parser_.head().headers, Buffer::CopyFrom(AsBytes(parser_.body()))});
  }

  boost::beast::error_code ParseInput(std::string_view input) {
    if (!unparsed_input_.empty()) input = unparsed_input_.append(input);
    boost::beast::error_code error;
    while (!input.empty() && !error && !parser_.is_done()) {
      input.remove_prefix(parser_.put(boost::asio::buffer(input.data(), input.size()), error));
    }
    unparsed_input_ = std::string(input);
    return error == http::error::need_more ? boost::beast::error_code() : error;
  }

  void CheckProgress() {
    if (pool_.loop().Now() < progress_time_ + idle_timeout_) return timer_->StartAt(progress_time_ + idle_timeout_);
    Fail(ErrorCode::kTimeout, "idle timeout");
  }

  void Fail(ErrorCode code, std::string_view reason) {
    pool_.CloseConnections(*server_);
    Finish(MakeError(code, "{}", reason));
  }

  void Finish(Result<HttpResponse> result) {
    timer_->Cancel();
    connection_.reset();
    server_.reset();
    std::exchange(done_, nullptr)(std::move(result));
  }

  ConnectionPool& pool_;
  ServerHandle server_;
  std::string request_;
  Duration idle_timeout_;
  ResponseParser parser_;
  Completion<HttpResponse> done_;
  TimePoint progress_time_;
  std::string unparsed_input_;
  bool is_connection_reused_ = false;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace

std::vector<ServerHandle> CreateServers(const std::vector<std::string>& urls, bool is_gateway) {
  std::vector<ServerHandle> servers;
  for (const std::string& url : urls) {
    const auto address = absl::StripSuffix(absl::StripPrefix(absl::StripPrefix(url, "http://"), "https://"), "/");
    servers.push_back(std::make_shared<HttpServerAddress>(
        HttpServerAddress{std::string(address), url.starts_with("https://"), is_gateway}));
  }
  return servers;
}

std::unique_ptr<Connection> ConnectionPool::TakeConnection(const HttpServerAddress& server) {
  const auto entry = std::ranges::find(idle_connections_, &server, [](const auto& idle) { return idle.first; });
  if (entry == idle_connections_.end()) return nullptr;
  std::unique_ptr<Connection> connection = std::move(entry->second);
  idle_connections_.erase(entry);
  return connection;
}

std::unique_ptr<Connection> ConnectionPool::OpenConnection(const HttpServerAddress& server) const {
  Transport& transport = runtime_.transport;
  return server.is_https ? transport.ConnectWithTls(server.address) : transport.Connect(server.address);
}

void ConnectionPool::ReturnConnection(const HttpServerAddress& server, std::unique_ptr<Connection> connection) {
  idle_connections_.emplace_front(&server, std::move(connection));
  if (idle_connections_.size() > kMaxIdleConnectionCount) idle_connections_.pop_back();
}

void ConnectionPool::CloseConnections(const HttpServerAddress& server) {
  std::erase_if(idle_connections_, [&](const auto& idle) { return idle.first == &server; });
}

std::unique_ptr<HttpExchange> HttpExchange::Start(ConnectionPool& pool, ServerHandle server, const HttpRequest& request,
                                                  Duration idle_timeout, BodyHandler on_body,
                                                  Completion<HttpResponse> done) {
  return std::make_unique<HttpExchangeImpl>(pool, std::move(server), request, idle_timeout, std::move(on_body),
                                            std::move(done));
}

}  // namespace stripecast
