#include <random>

#include "base/checksum.h"
#include "io/http/http.h"
#include "io/net/connection_wrapper.h"
#include "rpc/rpc.h"
#include "rpc/rpc.pb.h"
#include "rpc/rpc_limits.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

constexpr size_t kMaxExpandedLength = size_t{256} << 10;
// Each input is expanded and split into reads this many times.
constexpr int kVariantCount = 32;

// Returns a length that is short, or close to a power of two from 8 to 128 KiB, where the limits and buffer sizes are.
size_t GenerateLength(std::mt19937_64& random) {
  if (random() % 3 == 0) return 1 + (random() % 16);
  return (size_t{8192} << (random() % 5)) - 64 + (random() % 128);
}

// Lets a short input cross the length limits: the bytes {0xff, N} become repetitions of the preceding N bytes.
std::string ExpandRepetitions(ByteSpan input, std::mt19937_64& random) {
  std::string output;
  for (size_t index = 0; index < input.size(); ++index) {
    if (input[index] != 0xff || index + 1 == input.size() || output.size() > kMaxExpandedLength) {
      output += static_cast<char>(input[index]);
    } else if (const size_t pattern_length = input[++index]; pattern_length > 0 && pattern_length <= output.size()) {
      const size_t start_index = output.size() - pattern_length;
      const size_t end_index = output.size() + (GenerateLength(random) / pattern_length * pattern_length);
      while (output.size() < end_index) output.append(output, start_index, end_index - output.size());
    }
  }
  return output;
}

// Delivers `input` in reads of pseudorandom lengths, from one byte to a full buffer, and discards its output.
class ScriptedConnection final : public ConnectionWrapper {
 public:
  ScriptedConnection(EventLoop& loop, ByteSpan input, std::mt19937_64& random)
      : ConnectionWrapper(nullptr), loop_(loop), input_(input), random_(random) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    if (input_.empty()) return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
    const size_t count = std::min({destinations[0].size(), input_.size(), GenerateLength(random_)});
    std::copy_n(input_.begin(), count, destinations[0].begin());
    input_ = input_.subspan(count);
    return count;
  }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    size_t count = 0;
    for (const ByteSpan source : sources) count += source.size();
    return count;
  }
  void WaitReadable(Callback<> on_ready) override { loop_.Post(lifetime_.Bind(std::move(on_ready))); }
  void MarkAuthenticated() override {}

 private:
  EventLoop& loop_;
  ByteSpan input_;
  std::mt19937_64& random_;
  Lifetime lifetime_;
};

// Gives each listener one ScriptedConnection, and answers each outgoing connection with another.
class ScriptedTransport final : public Transport {
 public:
  ScriptedTransport(EventLoop& loop, ByteSpan input, std::mt19937_64& random)
      : loop_(loop), input_(input), random_(random) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           Callback<std::unique_ptr<Connection>> on_accept) override {
    on_accept(Connect(address));
    return nullptr;
  }
  std::unique_ptr<Connection> Connect(const std::string& /*address*/) override {
    return std::make_unique<ScriptedConnection>(loop_, input_, random_);
  }

 private:
  EventLoop& loop_;
  ByteSpan input_;
  std::mt19937_64& random_;
};

// The header and the trailer have one limit each.
void CheckHeaderLength(const StringMap& headers) {
  size_t length = 0;
  for (const auto& [name, value] : headers) length += name.size() + value.size();
  CheckProperty(length <= 2 * kMaxHttpHeaderLength);
}

void TestHttp(SimulatedProcess& process, ByteSpan input, std::mt19937_64& random) {
  const std::string bytes = ExpandRepetitions(input, random);
  ScriptedTransport transport(process.loop(), AsBytes(bytes), random);
  const Runtime runtime{process.loop(), transport, process.runtime().metrics, process.runtime().deleter};
  const auto server = HttpServer::Listen(runtime, "host:1").value();
  server->SetAuthenticator([](const HttpRequest& request) {
    CheckHeaderLength(request.headers);
    return request.headers.contains("authorization") ? std::optional<ClientKey>(1) : std::nullopt;
  });
  server->AddRoute("POST", "/titles/{name}", [](HttpRequest request, HttpResponder respond) {
    CheckHeaderLength(request.headers);
    respond({200, std::move(request.parameters), Buffer::CopyFrom(AsBytes(request.body))});
  });
  const auto client = HttpClient::Create(runtime);
  client->Send("host:1", {.target = "/"}, 1s, [](Result<HttpResponse> response) {
    if (response) CheckHeaderLength(response->headers);
  });
  process.loop().world().RunFor(5s);
}

std::string EncodeHelloFrame(const KeyRing& keys) {
  proto::RpcHello hello;
  hello.set_protocol_version(kProtocolVersion);
  hello.set_token(IssueToken(keys, Role::kServer));
  return static_cast<char>(hello.ByteSizeLong()) + std::string(7, '\0') + hello.SerializeAsString();
}

void SendBytes(SimulatedProcess& process, const std::string& address, ByteSpan bytes) {
  const auto connection = process.runtime().transport.Connect(address);
  connection->WaitWritable([&] { CheckProperty(connection->Write(std::array{bytes}) == bytes.size()); });
  process.loop().world().RunFor(5s);
}

}  // namespace

// Sends `input` to an HTTP server and an HTTP client, and in small segments to an RPC server with and without a valid
// handshake.
void TestInput(ByteSpan input) {
  static const KeyRing kKeys = KeyRing::Generate();
  SimulatedWorld world;
  SimulatedProcess process(world, "host");
  process.host().link_mbit = 1;

  std::mt19937_64 random(ComputeChecksum(input));
  for (int i = 0; i < kVariantCount; ++i) TestHttp(process, input, random);

  const auto rpc_server = RpcServer::Listen(process.runtime(), "host:2", kKeys).value();
  rpc_server->AddMethodWithPayload<proto::Ticket>(
      Role::kServer, [](auto request, auto payload, auto responder) { responder.Reply(request, payload); });
  SendBytes(process, "host:2", input);
  SendBytes(process, "host:2", AsBytes(EncodeHelloFrame(kKeys).append(AsText(input))));
}

}  // namespace stripecast
