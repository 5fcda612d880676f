#include "io/http/http.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "io/test_runtime.h"

namespace stripecast {
namespace {

using testing::HasSubstr;

class HttpTest : public SystemRuntimeTest {
 protected:
  void SetUp() override { Start(); }

  void Start(const std::string& address = "127.0.0.1:0") {
    server_.reset();
    server_ = HttpServer::Listen(runtime(), address).value();
    server_->SetAuthenticator([](const HttpRequest& request) {
      return request.headers.contains("authorization") ? std::optional<ClientKey>(1) : std::nullopt;
    });
    server_->AddRoute("POST", "/echo", [](const HttpRequest& request, HttpResponder respond) {
      respond({.body = Buffer::CopyFrom(AsBytes(request.body))});
    });
    server_->AddRoute("GET", "/titles/{name}", [](HttpRequest request, HttpResponder respond) {
      respond({200, {{"x-query", request.parameters["q"]}}, Buffer::CopyFrom(AsBytes(request.parameters["name"]))});
    });
    server_->AddRoute("GET", "/", [this](const HttpRequest& request, HttpResponder respond) {
      is_aborted_ = request.is_aborted;
      responder_ = std::move(respond);
    });
    if (!client_) client_ = HttpClient::Create(runtime());
    address_ = server_->GetAddress();
  }

  Result<HttpResponse> Send(const HttpRequest& request, Duration timeout = 15s) {
    return Await<HttpResponse>([&](auto done) { client_->Send(address_, request, timeout, done); });
  }

  // Returns what the server sends until it closes the connection.
  std::string SendRaw(std::string_view request) { return SendParts({std::string(request)}); }

  // Like SendRaw, but the server reads each part before the next one is sent.
  std::string SendParts(const std::vector<std::string>& parts) {
    const auto connection = runtime().transport.Connect(address_);
    std::string response;
    auto next_part = parts.begin();
    std::string_view request;
    int idle_count = 0;
    RunUntil([&] {
      if (request.empty() && next_part != parts.end() && ++idle_count % 5 == 0) request = *next_part++;
      request.remove_prefix(connection->Write(std::array{AsBytes(request)}).value_or(0));
      std::array<uint8_t, 4096> storage{};
      const auto count = connection->Read(std::array{MutableByteSpan(storage)});
      response += AsText(ByteSpan(storage).first(count.value_or(0)));
      return !count;
    });
    return response;
  }

  void ExpectEcho(size_t length) {
    std::string body(length, 0);
    for (size_t i = 0; i < length; ++i) body[i] = static_cast<char>(MixHash(length, i));
    const auto response =
        Send({.method = "POST", .target = "/echo", .headers = {{"authorization", "valid"}}, .body = body});
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_TRUE(AsText(response->body.span()) == body);
  }

  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<HttpClient> client_;
  std::string address_;
  HttpResponder responder_;
  std::shared_ptr<const std::atomic<bool>> is_aborted_;
};

TEST_F(HttpTest, EchoesBodiesUpToTheLimit) {
  for (const size_t length : {size_t{0}, size_t{1}, size_t{65536}, kMaxHttpRequestBodyLength}) ExpectEcho(length);
}

TEST_F(HttpTest, DecodesPlaceholdersAndQuery) {
  const std::string name = "../a b+\"映画\"\n%?";
  auto response = Send({.target = "/titles/" + EncodeUrlComponent(name) + "?q=x+y%2Bz&name=ignored"}).value();
  EXPECT_EQ(AsText(response.body.span()), name);
  EXPECT_EQ(response.headers["x-query"], "x y+z");
}

TEST_F(HttpTest, HeadHasLengthButNoBody) {
  auto response = Send({.method = "HEAD", .target = "/titles/dune"}).value();
  EXPECT_EQ(response.headers["content-length"], "4");
  EXPECT_TRUE(response.body.empty());
  ExpectEcho(10);
}

TEST_F(HttpTest, RejectsInvalidRequests) {
  EXPECT_EQ(Send({.target = "/missing"}).value().status, 404);
  EXPECT_EQ(Send({.target = "/echo"}).value().status, 405);
  EXPECT_EQ(Send({.target = "/titles/%zz"}).value().status, 400);
  EXPECT_THAT(SendRaw("not HTTP\r\n\r\n"), HasSubstr("HTTP/1.1 400"));
  EXPECT_THAT(SendRaw("POST /echo HTTP/1.1\r\ncontent-length: 999999999\r\n\r\n"), HasSubstr("HTTP/1.1 413"));
  EXPECT_EQ(Send({.target = "/", .headers = {{"x", std::string(kMaxHttpHeaderLength, 'x')}}}).value().status, 413);
}

TEST_F(HttpTest, RefusesALongAnonymousBodyBeforeItArrives) {
  for (const char* framing : {"content-length: 9000\r\n\r\n", "transfer-encoding: chunked\r\n\r\n9000\r\n"}) {
    EXPECT_THAT(SendRaw(std::string("POST /echo HTTP/1.1\r\n") + framing), HasSubstr("HTTP/1.1 413"));
  }
}

TEST_F(HttpTest, RefusesALongTrailerThatArrivesInTwoParts) {
  const std::string head = "POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\nx: ";
  EXPECT_THAT(SendParts({head + std::string(30'000, 'a'), std::string(40'000, 'a') + "\r\n\r\n"}),
              HasSubstr("HTTP/1.1 413"));
}

TEST_F(HttpTest, AppliesTheHeaderLimitToTheSumOfAllReads) {
  const std::string field = ": " + std::string(kMaxHttpHeaderLength / 3, 'a') + "\r\nx";
  EXPECT_THAT(SendParts({"GET /titles/a HTTP/1.0\r\nx", field, field, ": a\r\n\r\n"}), HasSubstr(" 200 OK"));
  EXPECT_THAT(SendParts({"GET /titles/a HTTP/1.0\r\nx", field, field, field, ": a\r\n\r\n"}), HasSubstr(" 413 "));
}

TEST_F(HttpTest, RefusesAHeaderWhoseFirstLineHasExactlyTheLimit) {
  const std::string_view end = " HTTP/1.0\r\n";
  std::string line = "GET /titles/";
  line.append(kMaxHttpHeaderLength - line.size() - end.size(), 'a').append(end);
  EXPECT_THAT(SendRaw(line + "x: a\r\n\r\n"), HasSubstr(" 413 "));
}

TEST_F(HttpTest, ReportsAnAbortedRequestToItsHandler) {
  client_->Send(address_, {.target = "/"}, 15s, [](const auto&) {});
  RunUntil([&] { return responder_ != nullptr; });
  EXPECT_FALSE(*is_aborted_);
  client_.reset();
  RunUntil([&] { return is_aborted_->load(); });
}

TEST_F(HttpTest, RefusesLineBreaksInHeaders) {
  EXPECT_EQ(Send({.target = "/titles/a?q=%0D%0Aset-cookie:1"}).value().status, 500);
  EXPECT_EQ(Send({.target = "/", .headers = {{"x", "a\r\nb: c"}}}).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(HttpTest, ServesPipelinedAndChunkedRequests) {
  EXPECT_THAT(SendRaw("POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\nfi\r\n3\r\nrst\r\n0\r\n\r\n"
                      "GET /titles/second HTTP/1.0\r\n\r\n"),
              testing::AllOf(HasSubstr("\r\nfirstHTTP/1.1 200"), testing::EndsWith("\r\nsecond")));
}

TEST_F(HttpTest, ReadsPipelinedRequestsNoFasterThanItServesThem) {
  size_t served_count = 0;
  server_->AddRoute("GET", "/count", [&](const HttpRequest&, HttpResponder respond) {
    ++served_count;
    respond({});
  });
  const std::string request = "GET /count HTTP/1.1\r\n\r\n";
  std::string requests;
  while (requests.size() < 1 << 20) requests += request;
  const auto connection = runtime().transport.Connect(address_);
  std::vector<uint8_t> responses(1 << 20);
  size_t written_length = 0;
  RunUntil([&] {
    const auto unwritten = AsBytes(requests).subspan(written_length % requests.size());
    written_length += connection->Write(std::array{unwritten}).value_or(0);
    std::ignore = connection->Read(std::array{MutableByteSpan(responses)});
    return served_count > 50'000;
  });
  EXPECT_LT(written_length - (served_count * request.size()), size_t{16} << 20);  // What sockets can hold.
}

TEST_F(HttpTest, RepeatsAGetButNoPostWhoseConnectionFails) {
  const auto send_and_restart = [this](const HttpRequest& request) {
    return Await<HttpResponse>([&](auto done) {
      client_->Send(address_, request, 15s, done);
      Start(address_);
    });
  };
  ExpectEcho(1);
  EXPECT_TRUE(send_and_restart({.target = "/titles/a"}));
  EXPECT_FALSE(send_and_restart({.method = "POST", .target = "/echo"}));
}

TEST_F(HttpTest, DiscardsAConnectionThatWasClosedWhileIdle) {
  ExpectEcho(1);
  Start(address_);
  ExpectEcho(1);
  server_.reset();
  EXPECT_THAT(Send({.target = "/"}).error().message, HasSubstr("refused"));
}

TEST_F(HttpTest, TimesOutAndAllowsLateResponse) {
  ExpectEcho(1);
  EXPECT_EQ(Send({.target = "/"}, 20ms).error().code, ErrorCode::kTimeout);
  RunUntil([&] { return responder_ != nullptr; });
  server_.reset();
  responder_({});
}

TEST_F(HttpTest, QueuesRequestsBeyondTheConnectionLimit) {
  constexpr int kRequestCount = 1500;
  int success_count = 0;
  for (int i = 0; i < kRequestCount; ++i) {
    client_->Send("http://" + address_, {.target = fmt::format("/titles/{}", i)}, 15s,
                  [&, i](Result<HttpResponse> response) {
                    if (AsText(response.value().body.span()) == std::to_string(i)) ++success_count;
                  });
  }
  RunUntil([&] { return success_count == kRequestCount; });
}

class HttpsTest : public HttpTest {
 protected:
  void SetUp() override {}

  void StartWithTls(const std::string& address) {
    system_ = SystemRuntime::Create(options_).value();
    Start(address);
  }

  TlsOptions options_ = CreateTestCertificate();
};

TEST_F(HttpsTest, EchoesBodies) {
  StartWithTls("127.0.0.1:0");
  for (const size_t length : {size_t{1}, size_t{16384}, size_t{65536}, kMaxHttpRequestBodyLength}) ExpectEcho(length);
}

TEST_F(HttpsTest, ResolvesAndVerifiesHostName) {
  StartWithTls("localhost:0");
  ExpectEcho(1);
}

TEST_F(HttpsTest, RefusesCertificateOfAnotherHost) {
  StartWithTls("127.0.0.2:0");
  EXPECT_THAT(Send({.target = "/"}).error().message, HasSubstr("IP address mismatch"));
}

TEST_F(HttpsTest, RefusesUntrustedCertificate) {
  options_.ca_file.clear();
  StartWithTls("127.0.0.1:0");
  EXPECT_THAT(Send({.target = "/"}).error().message, HasSubstr("self-signed certificate"));
}

TEST_F(HttpsTest, NeverSendsPlaintextToAnHttpsUrlOnLoopback) {
  Start();
  address_ = "https://" + address_;
  EXPECT_FALSE(Send({.target = "/"}, 500ms));
  EXPECT_EQ(responder_, nullptr);
}

TEST_F(HttpsTest, NamesTheInvalidSetting) {
  EXPECT_THAT(HttpServer::Listen(runtime(), "0.0.0.0:0").error().message, HasSubstr("tls.certificate_file"));
  EXPECT_THAT(SystemRuntime::Create({.mode = "on"}).error().message, HasSubstr("tls.mode"));
  options_.private_key_file += ".missing";
  EXPECT_THAT(SystemRuntime::Create(options_).error().message, HasSubstr("tls.private_key_file"));
}

}  // namespace
}  // namespace stripecast
