#include "io/http.h"
#include "protocol/rpc.h"
#include "protocol/rpc.pb.h"
#include "protocol/rpc_limits.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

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

// Sends `input` in small segments to an HTTP server, and to an RPC server with and without a valid handshake.
void TestInput(ByteSpan input) {
  static const KeyRing kKeys = KeyRing::Generate();
  SimulatedWorld world;
  SimulatedProcess process(world, "host");
  process.host().link_mbit = 1;

  const auto http_server = HttpServer::Listen(process.runtime(), "host:1").value();
  http_server->AddRoute("POST", "/titles/{name}", [](HttpRequest request, HttpResponder respond) {
    respond({200, std::move(request.parameters), Buffer::CopyFrom(AsBytes(request.body))});
  });
  SendBytes(process, "host:1", input);

  const auto rpc_server = RpcServer::Listen(process.runtime(), "host:2", kKeys).value();
  rpc_server->AddMethodWithPayload<proto::Ticket>(
      Role::kServer, [](auto request, auto payload, auto responder) { responder.Reply(request, payload); });
  SendBytes(process, "host:2", input);
  SendBytes(process, "host:2", AsBytes(EncodeHelloFrame(kKeys).append(AsText(input))));
}

}  // namespace stripecast
