#include "io/http/client_connections.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(ClientConnectionsTest, FindsTheOldestConnectionOfTheClientWithTheMost) {
  ClientConnections connections;
  connections.AddConnection(1, /*client=*/7);
  for (uint64_t id = 2; id <= 4; ++id) connections.AddConnection(id, /*client=*/8);
  EXPECT_EQ(connections.FindExcessConnection(2), 2);
  EXPECT_EQ(connections.FindExcessConnection(3), std::nullopt);

  connections.AddConnection(2, /*client=*/7);
  connections.RemoveConnection(3);
  connections.RemoveConnection(99);
  EXPECT_EQ(connections.FindExcessConnection(1), 1);
}

}  // namespace
}  // namespace stripecast
