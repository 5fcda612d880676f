#include "rpc/channel.h"

#include <gtest/gtest.h>

#include "rpc/rpc.pb.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

using Frame = std::pair<std::string, std::string>;

class ChannelTest : public testing::TestWithParam<double>, public Channel::Handler {
 protected:
  ChannelTest() { client_.host().link_mbit = GetParam(); }

  void OnFrame(ByteSpan message, Buffer payload) override {
    proto::RpcRequest request;
    ASSERT_TRUE(ParseMessage(message, request));
    frames_.emplace_back(request.body(), AsText(payload.span()));
    if (request.body() == "destroy") receiver_.reset();
  }
  void OnClosed(const Error& error) override { error_ = error; }

  void Send(const Frame& frame) {
    proto::RpcRequest request;
    request.set_body(frame.first);
    sender_->Send(request, Buffer::CopyFrom(AsBytes(frame.second)));
  }

  std::string GenerateText(uint64_t max_length_log2) {
    std::string text(world_.random().DrawInteger(0, 1 << world_.random().DrawInteger(0, max_length_log2)), 0);
    for (char& character : text) character = static_cast<char>(world_.random().Generate());
    return text;
  }

  SimulatedWorld world_;
  SimulatedProcess server_{world_, "server"};
  SimulatedProcess client_{world_, "client"};
  std::optional<Channel> receiver_;
  Result<std::unique_ptr<Listener>> listener_ = server_.runtime().transport.Listen("server:1", [this](auto connection) {
    receiver_.emplace(server_.loop(), std::move(connection)).SetHandler(*this, {1 << 17, 1 << 18});
  });
  std::optional<Channel> sender_{std::in_place, client_.loop(), client_.runtime().transport.Connect("server:1")};
  std::vector<Frame> frames_;
  std::optional<Error> error_;
};

// The link rate sets the segment length, and so where frames are split.
INSTANTIATE_TEST_SUITE_P(LinkMbit, ChannelTest, testing::Values(0.7, 13, 10000));

TEST_P(ChannelTest, DeliversFramesInOrderBeforeTheClose) {
  std::vector<Frame> expected;
  for (int i = 0; i < 500; ++i) {
    expected.push_back({GenerateText(16), GenerateText(18)});
    Send(expected.back());
  }
  sender_->WaitUnblocked([this] { sender_.reset(); });
  ASSERT_TRUE(world_.RunUntil([&] { return error_.has_value(); }));
  EXPECT_TRUE(frames_ == expected);
}

TEST_P(ChannelTest, CoalescesAllButTheFirstOfCloseMessagesAndKeepsTheirOrder) {
  world_.RunFor(1s);
  proto::RpcRequest request;
  for (const std::string body : {"a", "b", "c", "e"}) {
    if (body == "e") Send({"d", ""});
    request.set_body(body);
    sender_->SendCoalesced(request);
    EXPECT_EQ(sender_->queued_byte_count() == 0, body == "a");
  }
  world_.RunFor(1s);
  EXPECT_EQ(frames_, (std::vector<Frame>{{"a", ""}, {"b", ""}, {"c", ""}, {"d", ""}, {"e", ""}}));
}

TEST_P(ChannelTest, BlocksWhileThePeerDoesNotRead) {
  server_.SetPaused(true);
  for (int i = 0; i < 20; ++i) Send({"", std::string(1 << 18, 'x')});
  world_.RunFor(100s);
  EXPECT_TRUE(sender_->IsBlocked());
  server_.SetPaused(false);
  EXPECT_TRUE(world_.RunUntil([&] { return frames_.size() == 20; }));
  EXPECT_EQ(sender_->queued_byte_count(), 0);
}

TEST_P(ChannelTest, ClosesOnFrameOverTheLimit) {
  Send({"", std::string((1 << 18) + 1, 'x')});
  world_.RunFor(1s);
  EXPECT_EQ(error_.value().code, ErrorCode::kInvalidArgument);
  EXPECT_TRUE(frames_.empty());
}

TEST_P(ChannelTest, HandlerMayDestroyTheChannel) {
  Send({"destroy", ""});
  Send({"dropped", ""});
  world_.RunFor(1s);
  EXPECT_EQ(frames_.size(), 1);
  EXPECT_FALSE(error_);
}

}  // namespace
}  // namespace stripecast
