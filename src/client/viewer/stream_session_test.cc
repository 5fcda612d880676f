#include "client/viewer/stream_session.h"

#include <gtest/gtest.h>

#include <list>

#include "auth/credentials.h"
#include "erasure/reconstruction_plan.h"
#include "protocol/unit_plan.h"
#include "rpc/channel.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

constexpr UnitIndex kUnitCount = 20;
constexpr size_t kUnitLength = 100'000;

// Accepts subscriptions and answers probes, but sends units only when the test says so. All units are zeros.
struct FakeNode final : Channel::Handler {
  FakeNode(Runtime runtime, const std::string& address)
      : listener(runtime.transport
                     .Listen(address,
                             [this, runtime](std::unique_ptr<Connection> connection) {
                               ++connection_count;
                               if (is_refusing) return;
                               channel = std::make_unique<Channel>(runtime.loop, std::move(connection));
                               channel->SetHandler(*this, {});
                             })
                     .value()) {}

  void OnClosed(const Error& /*error*/) override {}
  void OnFrame(ByteSpan bytes, Buffer /*payload*/) override {
    proto::ViewerMessage message;
    ASSERT_TRUE(ParseMessage(bytes, message));
    schedule = message.schedule();
    probe_count += message.is_probe() ? 1 : 0;
    proto::NodeMessage reply;
    if (message.is_probe()) *reply.mutable_notice() = notice;
    if (message.has_subscribe()) {
      Timeline timeline;
      while (timeline.unit_count() < kUnitCount) timeline.AddUnit(2s, /*starts_on_keyframe=*/true);
      timeline.ToProto(*reply.mutable_subscribed()->mutable_timeline());
    }
    if (!is_silent && reply.body_case() != proto::NodeMessage::BODY_NOT_SET) channel->Send(reply);
  }

  void SendSlice(UnitIndex unit, size_t offset, size_t length, bool is_first = true) const {
    const Buffer data = Buffer::AllocateZeroed(kUnitLength);
    proto::NodeMessage message;
    proto::UnitSlice& slice = *message.mutable_slice();
    slice.set_generation(schedule.generation());
    slice.set_unit(unit);
    slice.set_offset(offset);
    slice.set_is_first(is_first);
    slice.set_unit_length(kUnitLength);
    slice.set_unit_checksum(ComputeChecksum(data.span()));
    slice.mutable_following_unit_lengths()->Resize(4, kUnitLength);
    channel->Send(message, data.Slice(offset, length));
  }

  void SendFailure(UnitIndex unit) const {
    proto::NodeMessage message;
    message.mutable_unit_failure()->set_generation(schedule.generation());
    message.mutable_unit_failure()->set_unit(unit);
    if (!schedule.requests().empty()) message.mutable_unit_failure()->set_epoch(schedule.requests(0).epoch());
    channel->Send(message);
  }

  bool is_silent = false;
  bool is_refusing = false;
  proto::DeliveryNotice notice;
  proto::Schedule schedule;
  int connection_count = 0;
  int probe_count = 0;
  std::unique_ptr<Channel> channel;
  std::unique_ptr<Listener> listener;
};

class StreamSessionTest : public testing::Test, private StreamObserver {
 protected:
  explicit StreamSessionTest(ErasureScheme scheme = ErasureScheme(4))
      : map_{.scheme = scheme, .seed = 1, .unit_count = kUnitCount} {
    for (SlotIndex slot = 0; slot < map_.scheme.group_size(); ++slot)
      nodes_.emplace_back(node_process_.runtime(), fmt::format("nodes:{}", slot + 1));
    OpenSession(/*connect_delay=*/0s, {});
  }

  void OpenSession(Duration connect_delay, const SessionOptions& options) {
    proto::Ticket ticket;
    ticket.set_replica_id(1);
    ticket.set_seed(map_.seed);
    ticket.set_connect_delay_ms(connect_delay / 1ms);
    const KeyRing keys{"test", 1, {{1, {std::string(32, 'k'), std::string(32, 'g')}}}};
    StreamGrant grant{.ticket = SignTicket(keys, ticket)};
    grant.group.set_parity_count(map_.scheme.parity_count());
    for (SlotIndex slot = 0; slot < map_.scheme.group_size(); ++slot)
      grant.group.add_slots()->set_viewer_address(fmt::format("nodes:{}", slot + 1));
    session_ = StreamSession::Open(viewer_process_.runtime(), grant, {}, options, *this);
    world_.RunFor(100ms);
  }

  // Delivers unit 0 in `transfer_time`, and starts to play it.
  void StartPlayback(Duration transfer_time = 10ms) {
    session_->Seek(0, /*needs_pre_roll=*/false);
    world_.RunFor(10ms);
    GetStoringNode(0).SendSlice(0, 0, 1);
    world_.RunFor(transfer_time);
    GetStoringNode(0).SendSlice(0, 1, kUnitLength - 1, /*is_first=*/false);
    ASSERT_TRUE(world_.RunUntil([this] { return received_count_ == 1; }));
    session_->SetPlayback(0s, PlaybackState::kPlaying);
  }

  FakeNode& GetStoringNode(UnitIndex unit) { return *std::next(nodes_.begin(), map_.GetSlot(PieceId::ForUnit(unit))); }

  // Returns the node that has a request for a reconstruction of unit 1, if any.
  FakeNode* FindReconstructingNode() {
    const auto node = std::ranges::find_if(nodes_, [this](const FakeNode& candidate) {
      return &candidate != &GetStoringNode(1) &&
             std::ranges::any_of(candidate.schedule.requests(), &proto::UnitRequest::is_reconstructed);
    });
    return node == nodes_.end() ? nullptr : &*node;
  }

  void OnUnitReceived(const ReceivedUnit& /*unit*/) override { ++received_count_; }
  void OnSlotExcluded(SlotIndex /*slot*/, std::string_view /*reason*/) override { ++exclusion_count_; }
  void OnBytesDiscarded(UnitIndex unit, size_t byte_count, bool /*is_corrupt*/) override {
    ADD_FAILURE() << byte_count << " bytes of unit " << unit << " were discarded";
  }
  void OnError(const Error& error) override { ADD_FAILURE() << error.message; }

  const StripeMap map_;
  SimulatedWorld world_{1};
  SimulatedProcess node_process_{world_, "nodes"};
  SimulatedProcess viewer_process_{world_, "viewer"};
  std::list<FakeNode> nodes_;
  std::unique_ptr<StreamSession> session_;
  int received_count_ = 0;
  int exclusion_count_ = 0;
};

TEST_F(StreamSessionTest, WaitsOnlyForTheRestOfTheConnectDelay) {
  OpenSession(/*connect_delay=*/5s, {.grant_age = 3s});
  world_.RunFor(1800ms);
  EXPECT_EQ(GetStoringNode(0).connection_count, 1);
  world_.RunFor(200ms);
  EXPECT_EQ(GetStoringNode(0).connection_count, 2);
  OpenSession(/*connect_delay=*/5s, {.grant_age = 1min});
  EXPECT_EQ(GetStoringNode(0).connection_count, 3);
}

TEST_F(StreamSessionTest, HedgesOnlyTheMissingSuffixAndKeepsTheConnection) {
  StartPlayback();
  FakeNode& sender = GetStoringNode(1);
  sender.SendSlice(1, 0, 60'000);
  sender.is_silent = true;
  world_.RunFor(600ms);

  const FakeNode* const hedge_sender = FindReconstructingNode();
  ASSERT_NE(hedge_sender, nullptr);
  EXPECT_EQ(hedge_sender->schedule.requests(1).offset(), 60'000);
  hedge_sender->SendSlice(1, 60'000, kUnitLength - 60'000);
  world_.RunFor(50ms);
  EXPECT_EQ(received_count_, 2);
  EXPECT_EQ(sender.schedule.next_unit(), 2);
  EXPECT_EQ(sender.connection_count, 1);
  EXPECT_EQ(exclusion_count_, 0);

  world_.RunFor(4s);
  EXPECT_EQ(exclusion_count_, 1);
}

TEST_F(StreamSessionTest, DoesNotHedgeWhileItsOwnPathIsDown) {
  StartPlayback();
  for (FakeNode& node : nodes_) node.is_silent = true;
  world_.RunFor(3s);
  EXPECT_EQ(GetStoringNode(1).probe_count, 1);
  EXPECT_EQ(FindReconstructingNode(), nullptr);
  EXPECT_EQ(exclusion_count_, 0);
}

TEST_F(StreamSessionTest, ADeferredStreamOnlyProbesOnceForEachDeferral) {
  StartPlayback();
  for (FakeNode& node : nodes_) node.notice.set_deferral_ms(2000);
  world_.RunFor(2s);
  session_->SetPlayback(2s, PlaybackState::kStalled);
  world_.RunFor(38s);
  for (const FakeNode& node : nodes_) {
    EXPECT_TRUE(node.schedule.requests().empty());
    EXPECT_EQ(node.connection_count, 1);
    EXPECT_LE(node.probe_count, 20);
  }
  EXPECT_EQ(exclusion_count_, 0);
}

TEST_F(StreamSessionTest, RetriesAFailedUnitFromItsOtherSourceAtOnceAndThenWithBackoff) {
  StartPlayback();
  GetStoringNode(1).SendFailure(1);
  world_.RunFor(10ms);
  ASSERT_NE(FindReconstructingNode(), nullptr);
  FindReconstructingNode()->SendFailure(1);
  world_.RunFor(200ms);
  EXPECT_TRUE(GetStoringNode(1).schedule.requests(0).is_reconstructed());
  world_.RunFor(300ms);
  EXPECT_FALSE(GetStoringNode(1).schedule.requests(0).is_reconstructed());
}

TEST_F(StreamSessionTest, ASlowDownlinkGetsOneUnitAtATimeAndDropsItAtASeek) {
  StartPlayback(/*transfer_time=*/1s);
  GetStoringNode(1).SendSlice(1, 0, 1000);
  world_.RunFor(10ms);
  EXPECT_TRUE(GetStoringNode(2).schedule.is_ramping_up());
  EXPECT_LE(GetStoringNode(2).schedule.startup_end_unit(), 2);

  session_->Seek(10, /*needs_pre_roll=*/false);
  world_.RunFor(10ms);
  EXPECT_EQ(GetStoringNode(1).connection_count, 2);
  EXPECT_EQ(exclusion_count_, 0);
}

TEST_F(StreamSessionTest, ReconnectsWithBackoff) {
  for (FakeNode& node : nodes_) {
    node.is_refusing = true;
    node.channel.reset();
  }
  world_.RunFor(30s);
  for (const FakeNode& node : nodes_) EXPECT_NEAR(node.connection_count, 23, 7);
}

class DualParityStreamSessionTest : public StreamSessionTest {
 protected:
  DualParityStreamSessionTest() : StreamSessionTest(ErasureScheme(9, 2)) {}
};

TEST_F(DualParityStreamSessionTest, BypassesASilentAlternateSenderAfterTheStoringSlotHasFailedTheUnit) {
  StartPlayback();
  const SlotIndex first_slot = ChooseAlternateSender(map_, 1, /*avoided_slots=*/0);
  const SlotIndex second_slot = ChooseAlternateSender(map_, 1, GetSlotBit(first_slot));
  FakeNode& first_alternate = *std::next(nodes_.begin(), first_slot);
  const FakeNode& second_alternate = *std::next(nodes_.begin(), second_slot);
  first_alternate.is_silent = true;
  GetStoringNode(1).SendFailure(1);
  ASSERT_TRUE(world_.RunUntil([&] { return first_alternate.schedule.requests_size() == 2; }, 1s));

  const proto::UnitRequest hedge = first_alternate.schedule.requests(1);
  ASSERT_TRUE(hedge.is_reconstructed());
  EXPECT_EQ(hedge.avoided_slots(), GetSlotBit(first_slot));
  world_.RunFor(10ms);
  second_alternate.SendSlice(1, 0, kUnitLength);
  world_.RunFor(50ms);
  EXPECT_EQ(received_count_, 2);
}

}  // namespace
}  // namespace stripecast
