#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "io/net/system_network.h"

namespace stripecast {
namespace {

using boost::asio::ip::make_address;
using boost::asio::ip::tcp;

class OutgoingConnectionTest : public testing::Test {
 protected:
  // Returns whether the listener accepts a connection to the name "storage.test".
  bool ConnectByName() {
    const int previous_count = accept_count_;
    const auto connection = OpenOutgoingConnection(network_, fmt::format("storage.test:{}", port_), false);
    const auto timeout = loop_.CreateTimer([this] { loop_.Stop(); });
    timeout->StartAfter(20s);
    loop_.Run();
    return accept_count_ > previous_count;
  }

  EndpointResolver::Lookup look_up_;
  SystemLoop loop_;
  TlsContext tls_ = TlsContext::Create({}).value();
  SocketOptions options_;
  SystemNetwork network_{loop_, tls_, options_, EndpointResolver(loop_, std::ref(look_up_))};
  int accept_count_ = 0;
  std::unique_ptr<Listener> listener_ = OpenTcpListener(network_, "127.0.0.1:0", [this](auto) {
                                          ++accept_count_;
                                          loop_.Stop();
                                        }).value();
  uint16_t port_ = ParseAddress(listener_->GetAddress()).value().port;
  Endpoint working_endpoint_{make_address("127.0.0.1"), port_};
};

TEST_F(OutgoingConnectionTest, ReconnectsWhileLookupsFail) {
  look_up_ = [this](const auto&) { return std::vector{working_endpoint_}; };
  ASSERT_TRUE(ConnectByName());
  look_up_ = [](const auto&) { return MakeError(ErrorCode::kUnavailable, "the nameserver is silent"); };
  EXPECT_TRUE(ConnectByName());
  std::this_thread::sleep_for(EndpointResolver::kRefreshInterval);
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(ConnectByName());
}

TEST_F(OutgoingConnectionTest, TriesTheNextAddressWhileTheFirstDropsPackets) {
  // A listener with a full backlog does not answer.
  boost::asio::io_context context;
  const Endpoint silent_endpoint(make_address("127.0.0.2"), port_);
  tcp::acceptor acceptor(context, silent_endpoint);
  acceptor.listen(0);
  tcp::socket queued_socket(context);
  queued_socket.connect(silent_endpoint);
  look_up_ = [&](const auto&) { return std::vector{silent_endpoint, working_endpoint_}; };
  EXPECT_TRUE(ConnectByName());
}

TEST_F(OutgoingConnectionTest, IsResetOnCloseIfThatWasEnabledBeforeItWasEstablished) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, Endpoint(make_address("127.0.0.1"), 0));
  auto connection =
      OpenOutgoingConnection(network_, fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port()), false);
  connection->EnableResetOnClose();
  connection->WaitWritable([this] { loop_.Stop(); });
  loop_.Run();
  tcp::socket peer = acceptor.accept();
  connection.reset();
  boost::system::error_code error;
  char byte = 0;
  peer.read_some(boost::asio::buffer(&byte, 1), error);
  EXPECT_EQ(error, boost::asio::error::connection_reset) << error.message();
}

}  // namespace
}  // namespace stripecast
