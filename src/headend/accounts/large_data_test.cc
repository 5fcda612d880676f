// Each test stores more bytes of one kind of record than an RPC message may have. Long account references reach that
// with few records.
#include "headend/accounts/record_transfer.h"
#include "headend/accounts/shard_entry.h"
#include "headend/streams/stream_test_fixture.h"
#include "protocol/viewing_meter.h"
#include "rpc/rpc_limits.h"

namespace stripecast {
namespace {

constexpr size_t kRecordCount = 2200;
constexpr size_t kAccountLength = kRpcLimits.max_message_length / 2000;
constexpr int kBatchSize = 100;

class LargeDataTest : public StreamServiceTest {
 protected:
  LargeDataTest() { group_size = 5; }

  static std::string MakeAccount(size_t index) { return fmt::format("{:0{}}", index, kAccountLength); }

  template <typename Response>
  Response CallSlot(GroupIndex group, SlotIndex slot, const google::protobuf::MessageLite& request) {
    const std::string address = configs[group].slots(static_cast<int>(slot)).internal_address();
    return world
        .Await<Response>([&](auto done) { headends[0]->rpc_client->Call<Response>(address, request, 10s, done); })
        .value();
  }

  // Stores kRecordCount records on the nodes of `group`.
  void StoreRecords(GroupIndex group, const std::function<proto::StreamRecord(size_t)>& make_record) {
    proto::AccessShards request;
    request.set_group_id(configs[group].group_id());
    request.set_durability(proto::AccessShards::IMPORTED);
    for (size_t index = 0; index < kRecordCount; ++index) {
      *request.add_records() = make_record(index);
      if (request.records_size() < kBatchSize) continue;
      for (SlotIndex slot = 0; slot < group_size; ++slot) CallSlot<proto::StreamPage>(group, slot, request);
      request.clear_records();
    }
  }

  // Returns the number of one node's records that have a long account reference.
  size_t CountRecords(GroupIndex group, SlotIndex slot) {
    proto::ScanStreams request;
    request.set_group_id(configs[group].group_id());
    request.set_max_age_ms(kPositionRetention / 1ms);
    std::set<StreamId> keys;
    do {
      const auto page = CallSlot<proto::StreamPage>(group, slot, request);
      for (const proto::StreamRecord& record : page.records()) {
        if (record.ticket().account().size() == kAccountLength) keys.insert(GetStreamId(record));
      }
      request.set_cursor(page.next_cursor());
    } while (request.cursor() != 0);
    return keys.size();
  }

  proto::StreamRecord MakeStream(proto::Ticket ticket, size_t index, const std::string& account) {
    proto::StreamRecord record;
    ticket.set_stream_id(MixHash(1, index) >> kHomeGroupBitCount << kHomeGroupBitCount);
    ticket.set_account(account);
    *record.mutable_ticket() = std::move(ticket);
    record.set_viewer_epoch(1);
    SetUpdateTime(client_process.loop().GetWallTime(), record);
    return record;
  }
};

TEST_F(LargeDataTest, AnEmptyNodeCopiesALargeAccountAndAReportCountsIt) {
  const proto::Ticket ticket = ReadTicket(AdmitStream().value());
  const auto make_copy = [&](size_t index) {
    proto::StreamRecord record = MakeStream(ticket, index, MakeAccount(0));
    const WallTime end_time = GetUpdateTime(record) - 2h;
    for (const Duration time : {0s, 1s})
      AddViewingSample(MakeViewingSample(proto::ViewingSample::PLAYING, end_time + time, time), 0s, record);
    record.set_released_epoch(ticket.resume_epoch());
    SetUpdateTime(end_time, record);
    return MakeShardEntry(record, GetStreamShard(GetStreamId(record)), /*is_final=*/true);
  };
  StoreRecords(0, make_copy);
  EXPECT_EQ(SendRequest({.target = "/v1/viewing-totals", .timeout = 60s}).value().at("totals").at(0).at("stream_count"),
            kRecordCount);

  RestartNodes(GetSlotBit(0), [](SlotIndex) { return SimulatedFileSystem(); });
  ASSERT_TRUE(world.RunUntil([&] { return nodes[0][0]->positions->HasCopiedRecords(); }, 60s));
  EXPECT_EQ(CountRecords(0, 0), kRecordCount);
}

TEST_F(LargeDataTest, ANewOwnerSpreadsAllRevocations) {
  StoreRecords(0, [&](size_t index) {
    const WallTime now = client_process.loop().GetWallTime();
    proto::StreamRecord revocation = MakeRevocation(/*link_id=*/0, MakeAccount(index), now.time_since_epoch() / 1ms);
    SetUpdateTime(now, revocation);
    return revocation;
  });
  SetOwner(0, 1);
  world.RunFor(10s);
  EXPECT_EQ(CountRecords(1, 0), kRecordCount);
  client = HeadendClient::Create(client_process.runtime(), {"headend-1:2"}, IssueToken(keys, Role::kAdmin));
  EXPECT_EQ(SendRequest({.target = "/v1/revocations"}).value().at("revocations").size(), kRecordCount);
}

TEST_F(LargeDataTest, ANewOwnerRecoversAllReservations) {
  const proto::Ticket ticket = ReadTicket(AdmitStream().value());
  StoreRecords(0, [&](size_t index) { return MakeStream(ticket, index, MakeAccount(index)); });
  SetOwner(0, 1);
  EXPECT_TRUE(world.RunUntil([&] { return CountReservations(1, 0) >= kRecordCount; }, 10s));
}

TEST_F(LargeDataTest, ANodeNamesThePeerWhosePositionsItCannotCopy) {
  for (SlotIndex slot = 1; slot < group_size; ++slot) nodes[0][slot].reset();
  RestartNodes(GetSlotBit(0), [](SlotIndex) { return SimulatedFileSystem(); });
  world.RunFor(30s);
  EXPECT_TRUE(nodes[0][0]->positions->DescribeCopyFailure().starts_with("cannot copy the positions of node-0-1: "));
  for (SlotIndex slot = 1; slot < group_size; ++slot) nodes[0][slot].emplace(world, keys, configs[0], slot);
  world.RunFor(15s);
  EXPECT_EQ(nodes[0][0]->positions->DescribeCopyFailure(), "");
}

}  // namespace
}  // namespace stripecast
