#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <list>
#include <ranges>

#include "auth/credentials.h"
#include "client/api/stream_api.h"
#include "erasure/stripe_map.h"
#include "ingest/title_client.h"
#include "protocol/membership.pb.h"
#include "rpc/rpc.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/simulated_cluster.h"
#include "tests/simulation/system/synthetic_title.h"

namespace stripecast {
namespace {

constexpr UnitIndex kUnitCount = 14;
// A node's link sends a unit in about 0.2 s.
constexpr size_t kUnitLength = 250'000;
constexpr double kLinkMbit = 10;
const Adaptivity kDirect{.is_adaptive = true, .is_direct = true};

class UnitServiceTest : public testing::Test {
 protected:
  explicit UnitServiceTest(const HeadendOptions& headend = {})
      : cluster_(world_,
                 {.headend = headend,
                  .node = {.unit_listen = "0.0.0.0:7413", .public_url = "https://nodes", .link_mbit = kLinkMbit}}) {}

  static void SetUpTestSuite() { spdlog::set_level(spdlog::level::err); }

  void SetUp() override {
    world_.RunFor(5s);
    SyntheticTitle title{"film"};
    title.units.assign(kUnitCount, {Buffer::AllocateZeroed(kUnitLength), 2s});
    IngestTitle(title);
  }

  void IngestTitle(SyntheticTitle& title) {
    const auto client = TitleClient::Create(process_.runtime(), *headends_, cluster_.token());
    ASSERT_TRUE(world_.Await<IngestResult>(
        [&](auto done) { client->IngestTitle({title.name, {[&] { return title.CreateSource(); }}}, done); }));
  }

  StreamGrant AwaitGrant(auto start) {
    std::optional<AdmissionResult> result;
    start([&](AdmissionResult admission) { result = std::move(admission); });
    world_.RunUntil([&] { return result.has_value(); });
    EXPECT_TRUE(result.value()) << result.value().error().message;
    return result.value().value();
  }
  StreamGrant AdmitStream() {
    return AwaitGrant([&](auto done) { api_.AdmitStream({.title = "film", .adaptivity = kDirect}, done); });
  }
  // Admits a stream every 100 ms for 6 s, revokes it, and returns the number of refusals.
  int CountRefusals() {
    int refusal_count = 0;
    for (int index = 0; index < 60; ++index) {
      api_.AdmitStream({.title = "film", .start_time = 2s * (index % kUnitCount)}, [&](const AdmissionResult& result) {
        refusal_count += result ? 0 : 1;
        if (result) api_.RevokeStream(result->stream_id, [](const auto&) {});
      });
      world_.RunFor(100ms);
    }
    world_.RunFor(5s);
    return refusal_count;
  }

  static SlotIndex GetHolder(const StreamGrant& grant, UnitIndex unit) {
    const StripeMap map{ErasureScheme(8), ReadUnverifiedTicket(grant.ticket)->seed(), kUnitCount};
    return map.GetSlot(PieceId::ForUnit(unit));
  }
  SimulatedServer& GetNode(SlotIndex slot) { return *cluster_.ListSlotHolders(0).at(slot); }
  std::string GetAddress(SlotIndex slot) { return GetNode(slot).host().name + ":7413"; }
  Callback<> PartitionFromServers(SlotIndex slot) {
    std::vector<SimulatedHost*> servers = ListHosts(world_, "node");
    std::ranges::copy(ListHosts(world_, "headend"), std::back_inserter(servers));
    return PartitionHost(GetNode(slot).host(), servers, Direction::kBoth);
  }

  // Returns the function that aborts the request.
  Callback<> SendRequest(const StreamGrant& grant, SlotIndex slot, UnitIndex unit, std::string_view query,
                         Completion<HttpResponse> done) {
    return http_->Send(GetAddress(slot), {.target = fmt::format("/units/{}/0/{}?{}", grant.ticket, unit, query)}, 5min,
                       std::move(done));
  }
  unsigned FetchStatus(const StreamGrant& grant, UnitIndex unit, std::string_view query = "deadline_ms=4000") {
    const auto response =
        world_.Await<HttpResponse>([&](auto done) { SendRequest(grant, GetHolder(grant, unit), unit, query, done); });
    return response ? response->status : 0;
  }
  double MeasureFetchSeconds(const StreamGrant& grant, UnitIndex unit, std::string_view query) {
    const TimePoint start_time = world_.Now();
    EXPECT_EQ(FetchStatus(grant, unit, query), 200);
    return ToSeconds(world_.Now() - start_time);
  }

  void RequestInLoop(const StreamGrant& grant, SlotIndex slot, const std::string& query) {
    SendRequest(grant, slot, 0, query, [=, this](const Result<HttpResponse>& response) {
      looped_unit_count_ += response && response->status == 200 ? 1 : 0;
      RequestInLoop(grant, slot, query);
    });
  }

  // Sends `method` for unit 0 on a connection of its own, which reads nothing.
  Connection& OpenSilentReader(const StreamGrant& grant, std::string_view method = "GET") {
    Connection& connection =
        *connections_.emplace_back(process_.runtime().transport.Connect(GetAddress(GetHolder(grant, 0))));
    const std::string request = fmt::format("{} /units/{}/0/0 HTTP/1.1\r\n\r\n", method, grant.ticket);
    world_.RunFor(10ms);
    EXPECT_EQ(connection.Write(std::array{AsBytes(request)}), request.size());
    world_.RunFor(10ms);
    return connection;
  }
  // Reads for 5 s. Returns the byte count, or nullopt if the connection has ended.
  std::optional<size_t> DrainConnection(Connection& connection) {
    std::vector<uint8_t> buffer(kUnitLength);
    size_t length = 0;
    for (int index = 0; index < 500; ++index) {
      const auto count = connection.Read(std::array{MutableByteSpan(buffer)});
      if (!count) return std::nullopt;
      length += *count;
      world_.RunFor(10ms);
    }
    return length;
  }
  void ShrinkSocketBuffers(SlotIndex slot) {
    process_.host().receive_window = GetNode(slot).host().max_unsent_length = size_t{16} << 10;
  }

  SimulatedWorld world_;
  SimulatedCluster cluster_;
  SimulatedProcess process_{world_, "loader"};
  std::unique_ptr<HeadendClient> headends_ = cluster_.CreateClient(process_);
  StreamApi api_{*headends_};
  std::unique_ptr<HttpClient> http_ = HttpClient::Create(process_.runtime());
  std::list<std::unique_ptr<Connection>> connections_;
  int looped_unit_count_ = 0;
};

TEST_F(UnitServiceTest, RequestsKeepTheReservationUntilTheyStop) {
  const StreamGrant grant = AdmitStream();
  for (UnitIndex index = 0; index < 60; ++index) {
    // One byte, so that the owner's polls rarely coincide with a request.
    const UnitIndex unit = index % kUnitCount;
    const HttpRequest request{.target = fmt::format("/units/{}/0/{}", grant.ticket, unit),
                              .headers = {{"range", "bytes=0-0"}}};
    const auto response = world_.Await<HttpResponse>(
        [&](auto done) { http_->Send(GetAddress(GetHolder(grant, unit)), request, 1min, done); });
    ASSERT_EQ(response.value().status, 206) << index;
    world_.RunFor(2s);
  }
  world_.RunFor(60s);
  for (UnitIndex unit = 0; unit < kUnitCount; ++unit) EXPECT_EQ(FetchStatus(grant, unit), 409) << unit;
}

TEST_F(UnitServiceTest, ATicketOutlastsATakeoverButNotAResumeOrARevocation) {
  const auto expect_status_at_every_node = [&](const StreamGrant& grant, unsigned status) {
    world_.RunFor(1s);
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) EXPECT_EQ(FetchStatus(grant, unit), status) << unit;
  };
  const StreamGrant first = AdmitStream();
  const uint64_t epoch = ReadUnverifiedTicket(first.ticket)->resume_epoch();
  const StreamGrant takeover =
      AwaitGrant([&](auto done) { api_.RenewStream(first.stream_id, epoch, /*is_takeover=*/true, done); });
  ASSERT_GT(ReadUnverifiedTicket(takeover.ticket)->resume_epoch(), epoch);
  expect_status_at_every_node(first, 200);
  expect_status_at_every_node(takeover, 200);

  const StreamGrant resumed = AwaitGrant([&](auto done) { api_.ResumeStreamAs(first.stream_id, kDirect, done); });
  expect_status_at_every_node(first, 403);
  expect_status_at_every_node(takeover, 403);
  expect_status_at_every_node(resumed, 200);
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(first.stream_id, done); }));
  expect_status_at_every_node(resumed, 403);
}

TEST_F(UnitServiceTest, APartitionedNodeServesNoStreamThatMayBeRevoked) {
  const StreamGrant grant = AdmitStream();
  const StreamGrant other_grant = AdmitStream();
  Callback<> end_partition = PartitionFromServers(GetHolder(grant, 0));
  world_.RunFor(1s);
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  EXPECT_EQ(FetchStatus(grant, 0), 503);
  end_partition();
  world_.RunFor(5s);
  EXPECT_EQ(FetchStatus(grant, 0), 403);
  EXPECT_EQ(FetchStatus(other_grant, 0), 200);
}

TEST_F(UnitServiceTest, ARevocationHoldsAtANodeThatHasJustBeenPartitioned) {
  const StreamGrant grant = AdmitStream();
  PartitionFromServers(GetHolder(grant, 0));
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  EXPECT_EQ(FetchStatus(grant, 0), 503);
  const HttpRequest request{.method = "HEAD", .target = fmt::format("/units/{}/0/0", grant.ticket)};
  const auto response =
      world_.Await<HttpResponse>([&](auto done) { http_->Send(GetAddress(GetHolder(grant, 0)), request, 1min, done); });
  EXPECT_EQ(response.value().status, 503);
}

// The longer partition outlasts the peers' lists of revocations.
TEST_F(UnitServiceTest, ARevocationHoldsAtANodeThatHasJustRejoined) {
  for (const Duration partition_duration : {Duration(10s), Duration(5min)}) {
    const StreamGrant grant = AdmitStream();
    Callback<> end_partition = PartitionFromServers(GetHolder(grant, 0));
    world_.RunFor(3s);
    ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
    world_.RunFor(partition_duration);
    end_partition();
    unsigned status = 503;
    for (const TimePoint deadline = world_.Now() + 20s; status == 503 && world_.Now() < deadline;)
      status = FetchStatus(grant, 0);
    EXPECT_EQ(status, 403) << ToSeconds(partition_duration);
    world_.RunFor(10s);
    EXPECT_EQ(FetchStatus(AdmitStream(), 0), 200);
  }
}

TEST_F(UnitServiceTest, ARevocationReachesANodeThatOnlyItsPeersReach) {
  const StreamGrant grant = AdmitStream();
  PartitionHost(GetNode(GetHolder(grant, 0)).host(), ListHosts(world_, "headend"), Direction::kBoth);
  const TimePoint start_time = world_.Now();
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  EXPECT_LT(world_.Now() - start_time, 500ms);
  EXPECT_EQ(FetchStatus(grant, 0), 403);
}

TEST_F(UnitServiceTest, ARestartedNodeServesNoStreamBeforeItHasCaughtUp) {
  const StreamGrant grant = AdmitStream();
  SimulatedServer& holder = GetNode(GetHolder(grant, 0));
  holder.Kill();
  world_.RunFor(2s);
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  std::ranges::for_each(cluster_.ListServers(""), &SimulatedServer::Kill);
  holder.Start();
  world_.RunFor(5s);
  const HttpRequest request{.target = fmt::format("/units/{}/0/0", grant.ticket)};
  const auto response =
      world_.Await<HttpResponse>([&](auto done) { http_->Send(holder.host().name + ":7413", request, 1min, done); });
  EXPECT_EQ(response.value().status, 503);
}

TEST_F(UnitServiceTest, FalseDeadlinesEarnOnlyTheReservationAndSpareCapacity) {
  for (int stream_index = 0; stream_index < 4; ++stream_index) {
    const StreamGrant greedy = AdmitStream();
    for (int index = 0; index < 4; ++index) RequestInLoop(greedy, GetHolder(greedy, 0), "deadline_ms=0");
  }
  world_.RunFor(60s);  // Until their bursts are spent.
  looped_unit_count_ = 0;
  const StreamGrant grant = AdmitStream();
  // The 16 queued units would take 3.4 s, and only four of them are reserved in each 7 s.
  for (int index = 0; index < 6; ++index) {
    EXPECT_LT(MeasureFetchSeconds(grant, 0, index % 2 == 0 ? "deadline_ms=4000" : ""), 1.5) << index;
    world_.RunFor(10s);
  }
  EXPECT_GT(looped_unit_count_, 200);
  EXPECT_GT(MeasureFetchSeconds(grant, 0, "deadline_ms=60000"), 2);
}

TEST_F(UnitServiceTest, AFalseDeadlineDoesNotMakeTheNodeLate) {
  const StreamGrant greedy = AdmitStream();
  const SlotIndex holder = GetHolder(greedy, 0);
  for (int index = 0; index < 4; ++index) RequestInLoop(greedy, holder, "deadline_ms=0");
  world_.RunFor(10s);
  EXPECT_GT(looped_unit_count_, 30);
  EXPECT_EQ(GetNode(holder).ReadCounter("stripecast_missed_deadlines_total"), 0);
}

// The parameters are the number of streams, the requests that each has in progress, and their query.
class GreedyStreamTest : public UnitServiceTest,
                         public testing::WithParamInterface<std::tuple<int, int, const char*>> {};

TEST_P(GreedyStreamTest, LoopsOnOneNodeDoNotPauseAdmission) {
  const auto [stream_count, request_count, query] = GetParam();
  std::vector<StreamGrant> grants;
  for (int index = 0; index < stream_count; ++index) grants.push_back(AdmitStream());
  for (const StreamGrant& grant : grants) {
    for (int index = 0; index < request_count; ++index) RequestInLoop(grant, GetHolder(grant, 0), query);
  }
  EXPECT_EQ(CountRefusals(), 0);
  EXPECT_EQ(CountRefusals(), 0);
  EXPECT_GT(looped_unit_count_, 80);
}

INSTANTIATE_TEST_SUITE_P(Loads, GreedyStreamTest,
                         testing::Values(std::tuple(4, 1, "deadline_ms=0"), std::tuple(5, 1, "deadline_ms=0"),
                                         std::tuple(4, 4, "deadline_ms=0"), std::tuple(4, 4, "")));

// A stream seeks to unit 0, which it requests from the node that has the parity, while other seeks fill that node.
class QueuedSeekTest : public UnitServiceTest {
 protected:
  void AdmitStreams(int other_count) {
    grant_ = AdmitStream();
    const StripeMap map{ErasureScheme(8), ReadUnverifiedTicket(grant_.ticket)->seed(), kUnitCount};
    alternate_ = map.GetSlot(PieceId::ForParity(0));
    for (int index = 0; index < other_count; ++index) {
      other_grants_.push_back(AwaitGrant([&](auto done) {
        api_.AdmitStream({.title = "film", .start_time = 2s * (index % kUnitCount), .adaptivity = kDirect}, done);
      }));
      world_.RunFor(200ms);
    }
  }
  void QueueOtherSeeks(SlotIndex slot) {
    UnitIndex unit = 0;
    while (GetHolder(grant_, unit) != slot) ++unit;
    for (const StreamGrant& grant : other_grants_) SendRequest(grant, slot, unit, "", [](const auto&) {});
    world_.RunFor(300ms);  // The hops of a chain rank 200 ms before its request.
  }
  // Returns the status and the time until the response.
  std::pair<unsigned, Duration> FetchReconstruction(std::string_view deadline_query = "") {
    const TimePoint start_time = world_.Now();
    const std::string query = fmt::format("{}&avoid={}", deadline_query, GetSlotBit(GetHolder(grant_, 0)));
    const auto response =
        world_.Await<HttpResponse>([&](auto done) { SendRequest(grant_, alternate_, 0, query, done); });
    return {response.value().status, world_.Now() - start_time};
  }

  StreamGrant grant_;
  SlotIndex alternate_ = 0;
  std::vector<StreamGrant> other_grants_;
};

TEST_F(QueuedSeekTest, AChainWaitsForItsTurn) {
  AdmitStreams(34);
  QueueOtherSeeks(GetHolder(grant_, 1));
  const auto [status, wait] = FetchReconstruction();
  EXPECT_EQ(status, 200);
  EXPECT_GT(wait, 6s);
}

TEST_F(QueuedSeekTest, ASeekKeepsItsRankThroughRetries) {
  AdmitStreams(16);
  SimulatedServer& input = GetNode(GetHolder(grant_, 1));
  input.Kill();
  // That is more than the jumps that a stream may make at once.
  for (int index = 0; index < 4; ++index) ASSERT_EQ(FetchReconstruction().first, 503);
  input.Start();
  world_.RunFor(4s);
  QueueOtherSeeks(alternate_);
  const auto [status, wait] = FetchReconstruction();
  EXPECT_EQ(status, 200);
  EXPECT_LT(wait, 1s) << "the other seeks take 3 s";
}

TEST_F(QueuedSeekTest, AFailoverArrivesBeforeItsUnitPlays) {
  AdmitStreams(16);
  QueueOtherSeeks(alternate_);
  const auto [status, wait] = FetchReconstruction("deadline_ms=1400");
  EXPECT_EQ(status, 200);
  EXPECT_LT(wait, 1400ms);
}

TEST_F(QueuedSeekTest, TheUnitThatASeekHasDiscardedDoesNotDelayItsSecondUnit) {
  AdmitStreams(16);
  QueueOtherSeeks(GetHolder(grant_, 1));
  // Both requests are jumps at this node: the stream's first one, and one that does not follow it.
  ASSERT_EQ(FetchStatus(grant_, 1, "deadline_ms=1000"), 200);
  EXPECT_LT(MeasureFetchSeconds(grant_, 1, "deadline_ms=2000"), ToSeconds(750ms));
}

TEST_F(UnitServiceTest, OnlyATicketForDirectDeliveryIsServed) {
  for (const Adaptivity& adaptivity : {Adaptivity(), Adaptivity{.is_adaptive = true}}) {
    const StreamGrant grant =
        AwaitGrant([&](auto done) { api_.AdmitStream({.title = "film", .adaptivity = adaptivity}, done); });
    EXPECT_EQ(FetchStatus(grant, 0), 403);
    const StreamGrant resumed = AwaitGrant([&](auto done) { api_.ResumeStreamAs(grant.stream_id, kDirect, done); });
    EXPECT_FALSE(ReadUnverifiedTicket(resumed.ticket)->has_prefix_xor());
    EXPECT_EQ(FetchStatus(resumed, 0), 200);
  }
}

TEST_F(UnitServiceTest, ACrowdThatSeeksToOnePositionIsSpread) {
  std::vector<StreamGrant> grants;
  for (int index = 0; index < 24; ++index) {
    grants.push_back(AdmitStream());
    EXPECT_EQ(FetchStatus(grants.back(), 0, ""), 200);
    world_.RunFor(1s);
  }
  std::vector<int> delays_ms;
  for (const StreamGrant& grant : grants) {
    SendRequest(grant, GetHolder(grant, 0), 0, "", [&](Result<HttpResponse> response) {
      delays_ms.push_back(std::stoi("0" + response.value().headers["stripecast-start-delay-ms"]));
    });
  }
  world_.RunFor(10s);
  ASSERT_EQ(delays_ms.size(), grants.size());
  std::ranges::sort(delays_ms);
  EXPECT_EQ(delays_ms.front(), 0);
  // The node needs 4.8 s to send one unit to each stream, and may queue 1.75 s of that.
  EXPECT_GT(delays_ms.back(), 3000);
  EXPECT_LT(delays_ms.back(), 15'000);
}

TEST_F(UnitServiceTest, ANodeForecastsThePeakAheadOfARequestingStream) {
  SyntheticTitle title{"peak"};
  title.units.assign(100, {Buffer::AllocateZeroed(kUnitLength / 5), 2s});
  title.units.insert(title.units.end(), 20, {Buffer::AllocateZeroed(2 * kUnitLength), 2s});
  IngestTitle(title);
  world_.RunFor(1s);
  const StreamGrant grant =
      AwaitGrant([&](auto done) { api_.AdmitStream({.title = "peak", .adaptivity = kDirect}, done); });
  const auto rpc_client =
      RpcClient::Create(process_.runtime(), [&] { return IssueToken(cluster_.keys(), Role::kServer); });
  const auto poll_holder_after = [&](Duration delay) {
    world_.RunFor(delay);
    const proto::SlotAssignment& slot = cluster_.GetGroupConfig(0).slots(static_cast<int>(GetHolder(grant, 0)));
    proto::PollNode poll;
    poll.set_node_id(slot.node_id());
    const auto report = world_.Await<proto::NodeReport>(
        [&](auto done) { rpc_client->Call<proto::NodeReport>(slot.internal_address(), poll, 1s, done); });
    return report.value().status().delivery();
  };
  ASSERT_EQ(FetchStatus(grant, 0), 200);
  const proto::DeliveryStatus status = poll_holder_after(1s);
  EXPECT_EQ(status.requesting_stream_count(), 1);
  EXPECT_NEAR(status.excess_mbit(), 1.5, 0.01);  // The peak has 2 Mbit/s, and the title's mean is 0.5.
  EXPECT_GT(poll_holder_after(30s).excess_mbit(), 1.4);
  EXPECT_EQ(poll_holder_after(20s).excess_mbit(), 0);
}

TEST_F(UnitServiceTest, AReconstructionIsKeptForAStreamThatFollows) {
  const StreamGrant leader = AdmitStream();
  const StreamGrant follower = AdmitStream();
  const StripeMap map{ErasureScheme(8), ReadUnverifiedTicket(leader.ticket)->seed(), kUnitCount};
  constexpr UnitIndex kLostUnit = 8;
  const SlotIndex sender = map.GetSlot(PieceId::ForParity(map.GetStripe(kLostUnit)));
  UnitIndex earlier_unit = 0;
  while (GetHolder(follower, earlier_unit) != sender) ++earlier_unit;
  ASSERT_LT(earlier_unit, kLostUnit);
  ASSERT_EQ(FetchStatus(follower, earlier_unit), 200);
  const std::string query = fmt::format("deadline_ms=4000&avoid={}", GetSlotBit(GetHolder(leader, kLostUnit)));
  for (const StreamGrant& grant : {leader, follower}) {
    EXPECT_EQ(
        world_.Await<HttpResponse>([&](auto done) { SendRequest(grant, sender, kLostUnit, query, done); })->status,
        200);
    world_.RunFor(2s);
  }
  EXPECT_EQ(GetNode(sender).ReadCounter("stripecast_kept_reconstruction_hits_total"), 1);
}

// Only a preparation gets mirror layers, and they are withdrawn when it ends.
class WithdrawnLayerTest : public UnitServiceTest {
 protected:
  WithdrawnLayerTest() : UnitServiceTest({.catalog = {.max_storage_overhead = 1, .reclaim_delay = 1s}}) {}

  Json CallApi(const ApiRequest& request) {
    return world_.Await<Json>([&](auto done) { headends_->Call(request, done); }).value();
  }
  int FetchMirrorLevel() {
    return CallApi({"GET", "/v1/titles/film"})["replicas"][0]["replica"].value("mirror_level", 0);
  }
  void KeepReservation(const StreamGrant& grant) {
    for (UnitIndex unit = 0; unit < kUnitCount; ++unit) {
      ASSERT_EQ(FetchStatus(grant, unit), 200);
      world_.RunFor(2s);
    }
  }
  // Returns how many units the group sends in order to deliver unit 0 without its holder.
  int64_t CountTransfers(const StreamGrant& grant) {
    const auto count_bytes = [this] {
      double byte_count = 0;
      for (SimulatedServer* node : cluster_.ListSlotHolders(0))
        byte_count += node->ReadCounter("stripecast_egress_bytes_total");
      return byte_count;
    };
    const StripeMap map{ErasureScheme(8), ReadUnverifiedTicket(grant.ticket)->seed(), kUnitCount};
    const std::string query = fmt::format("deadline_ms=6000&avoid={}", GetSlotBit(GetHolder(grant, 0)));
    const double initial_byte_count = count_bytes();
    const auto response = world_.Await<HttpResponse>(
        [&](auto done) { SendRequest(grant, map.GetSlot(PieceId::ForParity(0)), 0, query, done); });
    EXPECT_EQ(response.value().status, 200);
    world_.RunFor(2s);
    return std::lround((count_bytes() - initial_byte_count) / kUnitLength);
  }
};

TEST_F(WithdrawnLayerTest, AStreamGainsNewLayersAndKeepsThemUntilItEnds) {
  const StreamGrant grant = AdmitStream();
  EXPECT_EQ(CountTransfers(grant), 7);
  CallApi({"PUT", "/v1/titles/film/preparation", {{"viewers", 1'000'000}}});
  KeepReservation(grant);
  ASSERT_EQ(FetchMirrorLevel(), 6);
  EXPECT_EQ(CountTransfers(grant), 1);

  CallApi({"DELETE", "/v1/titles/film/preparation"});
  KeepReservation(grant);
  ASSERT_EQ(FetchMirrorLevel(), 0);
  KeepReservation(grant);
  EXPECT_EQ(CountTransfers(grant), 1);

  world_.RunFor(2min);
  EXPECT_EQ(CountTransfers(AdmitStream()), 7);
}

TEST_F(UnitServiceTest, EveryOtherSlotReconstructsAnAvoidedUnit) {
  const StreamGrant grant = AdmitStream();
  const SlotIndex holder = GetHolder(grant, 0);
  const std::string query = fmt::format("deadline_ms=4000&avoid={}", GetSlotBit(holder));
  GetNode(holder).Kill();
  for (SlotIndex slot = 0; slot < 8; ++slot) {
    if (slot == holder) continue;
    const auto response = world_.Await<HttpResponse>([&](auto done) { SendRequest(grant, slot, 0, query, done); });
    EXPECT_EQ(response.value().status, 200) << slot;
    EXPECT_EQ(response.value().body.size(), kUnitLength) << slot;
  }
}

TEST_F(UnitServiceTest, AnAbortedRequestFreesItsWork) {
  const StreamGrant grant = AdmitStream();
  const SlotIndex holder = GetHolder(grant, 0);
  const double initial_byte_count = GetNode(holder).ReadCounter("stripecast_egress_bytes_total");
  for (int index = 0; index < 16; ++index) {
    // The first eight end during their transfer, and the others during their read.
    if (index == 8) GetNode(holder).host().disk_mib_s = 1;
    Callback<> abort = SendRequest(grant, holder, 0, "deadline_ms=4000", [](const auto&) { ADD_FAILURE(); });
    world_.RunFor(20ms);
    abort();
  }
  world_.RunFor(5s);
  const double sent_byte_count = GetNode(holder).ReadCounter("stripecast_egress_bytes_total") - initial_byte_count;
  EXPECT_GT(sent_byte_count, 0);
  EXPECT_LT(sent_byte_count, 2 * kUnitLength);
  EXPECT_EQ(FetchStatus(grant, 0), 200);
}

TEST_F(UnitServiceTest, ASlowReaderBlocksOnlyItsOwnStreamUntilItsTimeout) {
  const StreamGrant slow = AdmitStream();
  ShrinkSocketBuffers(GetHolder(slow, 0));
  for (int index = 0; index < 16; ++index) OpenSilentReader(slow);
  world_.RunFor(2s);
  EXPECT_EQ(FetchStatus(slow, 0), 503);
  EXPECT_LT(MeasureFetchSeconds(AdmitStream(), 0, "deadline_ms=4000"), 0.5);
  EXPECT_GT(DrainConnection(*connections_.front()), kUnitLength);

  world_.RunFor(kHttpIdleTimeout);
  EXPECT_LT(DrainConnection(*connections_.back()).value_or(0), kUnitLength / 2);
  EXPECT_EQ(FetchStatus(slow, 0), 200);
}

TEST_F(UnitServiceTest, ARevocationEndsAResponseInProgress) {
  const StreamGrant grant = AdmitStream();
  ShrinkSocketBuffers(GetHolder(grant, 0));
  Connection& connection = OpenSilentReader(grant);
  world_.RunFor(2s);
  ASSERT_TRUE(world_.Await([&](auto done) { api_.RevokeStream(grant.stream_id, done); }));
  world_.RunFor(500ms);
  EXPECT_LT(DrainConnection(connection).value_or(0), kUnitLength / 2);
}

TEST_F(UnitServiceTest, AStreamsFurtherConnectionDisplacesItsOldest) {
  Connection& other_stream = OpenSilentReader(AdmitStream(), "HEAD");
  const StreamGrant grant = AdmitStream();
  Connection& oldest = OpenSilentReader(grant, "HEAD");
  Connection& second = OpenSilentReader(grant, "HEAD");
  for (int count = 2; count < 33; ++count) OpenSilentReader(grant, "HEAD");
  EXPECT_EQ(DrainConnection(oldest), std::nullopt);
  EXPECT_GT(DrainConnection(second), 0);
  EXPECT_GT(DrainConnection(other_stream), 0);
}

// Eight links of 10 Gbit/s carry about 15,000 viewers of 4 Mbit/s.
TEST_F(UnitServiceTest, KeepsTwoConnectionsFromEachViewerOfAFullGroup) {
  constexpr size_t kConnectionCount = 30'000;
  const StreamGrant grant = AdmitStream();
  const std::string address = GetAddress(GetHolder(grant, 0));
  proto::Ticket ticket = *ReadUnverifiedTicket(grant.ticket);
  // The batches fit the node's link. A flood would cut it off from its peers, without whose leases it serves nothing.
  constexpr size_t kBatchSize = 100;
  while (connections_.size() < kConnectionCount) {
    for (size_t index = 0; index < kBatchSize; ++index)
      connections_.push_back(process_.runtime().transport.Connect(address));
    world_.RunFor(100ms);
    size_t index = connections_.size();
    for (const auto& connection : connections_ | std::views::reverse | std::views::take(kBatchSize)) {
      ticket.set_stream_id(1 + (--index / 2));
      const std::string request =
          fmt::format("HEAD /units/{}/0/0 HTTP/1.1\r\n\r\n", SignTicket(cluster_.keys(), ticket));
      ASSERT_EQ(connection->Write(std::array{AsBytes(request)}), request.size());
    }
  }
  world_.RunFor(10s);
  std::array<uint8_t, 1000> response{};
  for (const auto& connection : connections_) {
    ASSERT_GT(connection->Read(std::array{MutableByteSpan(response)}).value_or(0), 0);
    ASSERT_TRUE(AsText(response).starts_with("HTTP/1.1 200"));
    ASSERT_EQ(connection->Read(std::array{MutableByteSpan(response)}), 0) << "the connection has ended";
  }
}

TEST_F(UnitServiceTest, AConnectionGetsAtMostAHundredRefusalsASecond) {
  StreamGrant grant = AdmitStream();
  const SlotIndex holder = GetHolder(grant, 0);
  grant.ticket += "x";
  const TimePoint start_time = world_.Now();
  for (int index = 0; index <= 100; ++index) {
    ASSERT_EQ(world_.Await<HttpResponse>([&](auto done) { SendRequest(grant, holder, 0, "", done); })->status, 401);
  }
  EXPECT_GE(world_.Now() - start_time, 1s);
}

}  // namespace
}  // namespace stripecast
