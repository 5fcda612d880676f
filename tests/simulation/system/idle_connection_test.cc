#include <gtest/gtest.h>

#include "io/http/http.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

TEST(IdleConnectionTest, AnHttpClientWithSteadyRequestsClosesTheConnectionsOfABurst) {
  SimulatedWorld world;
  SimulatedProcess server_process(world, "server");
  SimulatedProcess client_process(world, "client");
  std::vector<std::unique_ptr<Connection>> connections;
  const auto listener = server_process.runtime().transport.Listen(
      "server:1", [&](std::unique_ptr<Connection> connection) { connections.push_back(std::move(connection)); });
  const auto serve_requests = [&] {
    world.RunFor(1s);
    std::erase_if(connections, [](const std::unique_ptr<Connection>& connection) {
      std::array<uint8_t, 4096> request{};
      const Result<size_t> length = connection->Read(std::array{MutableByteSpan(request)});
      constexpr std::string_view kResponse = "HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n";
      return !length || (*length > 0 && !connection->Write(std::array{AsBytes(kResponse)}));
    });
    world.RunFor(1s);
  };
  const auto client = HttpClient::Create(client_process.runtime());
  const auto send_request = [&client] {
    client->Send("server:1", {.target = "/"}, 5s, [](const Result<HttpResponse>& response) { EXPECT_TRUE(response); });
  };
  constexpr int kBurstCount = 8;
  for (int index = 0; index < kBurstCount; ++index) send_request();
  serve_requests();
  ASSERT_EQ(connections.size(), kBurstCount);
  for (Duration elapsed{}; elapsed < kHttpIdleTimeout; elapsed += 2s) {
    send_request();
    serve_requests();
  }
  EXPECT_EQ(connections.size(), 1);
}

}  // namespace
}  // namespace stripecast
