#include <gmock/gmock.h>

#include "client/api/stream_api.h"
#include "client/viewer/viewer.h"
#include "protocol/group_config.h"
#include "tests/simulation/system/catalog_cluster.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/simulated_store.h"

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr UnitIndex kUnitCount = 18;
constexpr UnitIndex kLostUnit = 7;
constexpr size_t kUnitLength = 20'000;
// The viewer reaches kLostUnit and gets its error within this time.
constexpr Duration kErrorDelay = (kLostUnit * 2s) + kLostUnitTimeout + 6s;

struct PlaybackRecord final : ViewerObserver {
  void OnUnitPlaying(const ReceivedUnit& unit) override { played_units.push_back(unit.index); }
  void OnStall(UnitIndex /*unit*/) override { has_stalled = true; }
  void OnEnded() override { has_ended = true; }
  void OnError(const Error& stream_error) override { error = stream_error; }

  std::vector<UnitIndex> played_units;
  bool has_stalled = false;
  bool has_ended = false;
  Error error{ErrorCode::kInternal, "none"};
};

// The title "film" is in group 0, which has four slots, and the cluster has a spare.
class LostUnitTest : public testing::Test, protected CatalogCluster {
 protected:
  explicit LostUnitTest(uint32_t group_count = 1)
      : CatalogCluster(group_count, /*headend_count=*/1, /*spare_count=*/1, /*group_size=*/4) {
    // A rebuild fills a lost piece with zeros, which would restore a unit of zeros.
    const std::string content(kUnitLength, 'x');
    first_content.units.assign(kUnitCount, {Buffer::CopyFrom(AsBytes(content)), 2s, /*starts_on_keyframe=*/true});
    EXPECT_TRUE(IngestFilm(first_content, 0));
    replica_ = LocateFilm().value().replicas(0).replica();
    map_ = {GetErasureScheme(replica_), replica_.seed(), kUnitCount};
  }

  SimulatedServer& GetHolder(PieceId piece) { return *cluster.ListSlotHolders(0).at(map_.GetSlot(piece)); }
  SimulatedServer& GetUnitHolder() { return GetHolder(PieceId::ForUnit(kLostUnit)); }

  std::string GetPath(SlotIndex slot, std::string_view suffix) const {
    return fmt::format("replicas/0-{}-{:016x}.{}", slot, replica_.replica_id(), suffix);
  }

  void CorruptPiece(PieceId piece) {
    GetHolder(piece).host().file_system.CorruptByte(GetPath(map_.GetSlot(piece), "layer0"),
                                                    map_.GetStripe(kLostUnit) * kUnitLength);
  }
  void CorruptParity() { CorruptPiece(PieceId::ForParity(map_.GetStripe(kLostUnit))); }

  // The spare rebuilds the slot of kLostUnit beside a corrupt parity. Returns the dead former holder.
  SimulatedServer& LoseUnitInRebuild() {
    CorruptParity();
    SimulatedServer& holder = GetUnitHolder();
    holder.Kill();
    EXPECT_TRUE(CallApi("POST", fmt::format("/v1/nodes/{}/replace", holder.host().name), {{"force", true}}));
    world.RunFor(20s);
    return holder;
  }

  void WipeDisks(std::initializer_list<SlotIndex> slots) {
    const std::vector<SimulatedServer*> holders = cluster.ListSlotHolders(0);
    for (const SlotIndex slot : slots) holders[slot]->Kill();
    for (const SlotIndex slot : slots) {
      for (const char* suffix : {"layer0", "manifest"})
        EXPECT_TRUE(holders[slot]->host().file_system.Remove(GetPath(slot, suffix)));
      holders[slot]->Start();
    }
    world.RunFor(20s);
  }

  void StartViewer() {
    StreamApi(*headends).AdmitStream({.title = "film"}, [this](const AdmissionResult& grant) {
      viewer_ = Viewer::Start(process.runtime(), grant.value(), StreamApi(*headends).CreateGrantRenewer(), {}, record_);
    });
    EXPECT_TRUE(world.RunUntil([this] { return viewer_ != nullptr; }));
  }

  Json GetStatus() { return CallApi("GET", "/v1/status").value(); }

  void ExpectDamage() {
    const Json status = GetStatus();
    EXPECT_EQ(status.at("groups").at(0).at("redundancy"), "damaged");
    EXPECT_EQ(status.at("groups").at(0).value("damaged_replica_count", 0), 1);
    EXPECT_EQ(status.value("damaged_titles", Json()), Json::array({"film"}));
  }

  void ExpectDataLoss() {
    world.RunFor(kErrorDelay);
    EXPECT_EQ(record_.error.code, ErrorCode::kDataLoss) << record_.error.message;
    EXPECT_FALSE(record_.has_ended);
  }

  void ExpectCompletePlayback() {
    EXPECT_TRUE(world.RunUntil([this] { return record_.has_ended; }, 2min)) << record_.error.message;
    EXPECT_THAT(record_.played_units, testing::SizeIs(kUnitCount));
  }

  proto::ReplicaInfo replica_;
  StripeMap map_;
  PlaybackRecord record_;
  std::unique_ptr<Viewer> viewer_;
};

TEST_F(LostUnitTest, ALossInARebuildIsInTheStatusAndEndsTheStreamAtThatUnit) {
  LoseUnitInRebuild();
  ExpectDamage();
  StartViewer();
  ExpectDataLoss();
  EXPECT_THAT(record_.played_units, ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_THAT(record_.error.message, HasSubstr("unit 7 at 14.0 s"));
  EXPECT_EQ(GetStatus().at("groups").at(0).at("admitted_viewers"), 0);
}

TEST_F(LostUnitTest, ALossThatAViewerFindsIsReportedToo) {
  CorruptParity();
  CorruptPiece(PieceId::ForUnit(kLostUnit));
  StartViewer();
  ExpectDataLoss();
  ExpectDamage();
}

TEST_F(LostUnitTest, LostAudioOnAnotherSlotThanItsVideoEndsTheStream) {
  // Audio unit 1 starts during video unit 2. Both are in stripe 0, and so on different slots.
  second_content.units = first_content.units;
  second_content.AddAudioTrack(/*has_equal_boundaries=*/true, world.random());
  second_content.audio_units.resize(8);
  for (SourceUnit& unit : second_content.audio_units) unit.duration = 4500ms;
  IngestRequest request = second_content.MakeIngestRequest();
  request.replace = true;
  ASSERT_TRUE(world.Await<IngestResult>([&](auto done) { titles->IngestTitle(std::move(request), done); }));
  const proto::TitleLocation location = LocateFilm().value();
  for (const proto::ReplicaLocation& entry : location.replicas()) {
    if (entry.replica().track() == 1) replica_ = entry.replica();
  }
  ASSERT_EQ(replica_.track(), 1);
  map_.seed = replica_.seed();
  for (const PieceId piece : {PieceId::ForUnit(1), PieceId::ForParity(0)})
    GetHolder(piece).host().file_system.CorruptByte(GetPath(map_.GetSlot(piece), "layer0"), 0);
  StartViewer();
  ExpectDataLoss();
  EXPECT_THAT(record_.played_units, ElementsAre(0, 1));
}

TEST_F(LostUnitTest, TheStatusNamesTheTitleWhileEtcdIsDown) {
  CorruptParity();
  CorruptPiece(PieceId::ForUnit(kLostUnit));
  StartViewer();
  const Callback<> heal =
      PartitionHost(world.GetHost(kMetadataHostName), ListHosts(world, "headend"), Direction::kBoth);
  ExpectDataLoss();
  ExpectDamage();
}

TEST_F(LostUnitTest, ASecondIngestRestoresFullRedundancy) {
  LoseUnitInRebuild();
  ASSERT_TRUE(IngestFilm(first_content, 0));
  const Json status = GetStatus();
  EXPECT_EQ(status.at("groups").at(0).at("redundancy"), "full");
  EXPECT_EQ(status.at("damaged_title_count"), 0);
}

TEST_F(LostUnitTest, ATitleWithoutAnyManifestEndsItsStream) {
  const std::vector<SimulatedServer*> holders = cluster.ListSlotHolders(0);
  for (SlotIndex slot = 0; slot < holders.size(); ++slot) {
    holders[slot]->Kill();
    holders[slot]->host().file_system.CorruptByte(GetPath(slot, "manifest"), 30);
    holders[slot]->Start();
  }
  world.RunFor(20s);
  ExpectDamage();
  StartViewer();
  ExpectDataLoss();
}

TEST_F(LostUnitTest, AStalledStreamContinuesWhenTheFormerHolderReturns) {
  SimulatedServer& former_holder = LoseUnitInRebuild();
  StartViewer();
  ASSERT_TRUE(world.RunUntil([this] { return record_.has_stalled; }));
  world.RunFor(kLostUnitTimeout / 2);
  former_holder.Start();
  ExpectCompletePlayback();
  EXPECT_EQ(GetStatus().at("groups").at(0).at("redundancy"), "full");
}

TEST_F(LostUnitTest, AStreamWaitsForADeadNodeThatStillHoldsItsSlot) {
  cluster.ListServers("node-4").front()->Kill();
  for (const PieceId corrupt_piece : {PieceId::ForUnit(kLostUnit), PieceId::ForParity(map_.GetStripe(kLostUnit))}) {
    CorruptPiece(corrupt_piece);
    SimulatedServer& dead_node =
        corrupt_piece.is_parity() ? GetUnitHolder() : GetHolder(PieceId::ForParity(map_.GetStripe(kLostUnit)));
    dead_node.Kill();
    viewer_.reset();
    record_ = {};
    StartViewer();
    world.RunFor(5min);
    ASSERT_TRUE(record_.has_stalled);
    dead_node.Start();
    ExpectCompletePlayback();
    world.RunFor(30s);
  }
}

TEST_F(LostUnitTest, AViewerThatIsPausedBeforeTheUnitCanSeekPastIt) {
  LoseUnitInRebuild();
  StartViewer();
  ASSERT_TRUE(world.RunUntil([this] { return record_.played_units.size() == kLostUnit; }));
  viewer_->Pause();
  world.RunFor(3 * kLostUnitTimeout);
  viewer_->Seek((kLostUnit + 1) * 2s);
  viewer_->Unpause();
  EXPECT_TRUE(world.RunUntil([this] { return record_.has_ended; }, 2min)) << record_.error.message;
  EXPECT_THAT(record_.played_units, testing::SizeIs(kUnitCount - 1));
}

class LostDisksTest : public LostUnitTest, public testing::WithParamInterface<std::pair<SlotIndex, SlotIndex>> {};

// Some pairs include the slots that the viewer asks for the timeline.
TEST_P(LostDisksTest, TwoEmptyDisksEndTheStream) {
  WipeDisks({GetParam().first, GetParam().second});
  ExpectDamage();
  StartViewer();
  ExpectDataLoss();
}

INSTANTIATE_TEST_SUITE_P(AllPairs, LostDisksTest,
                         testing::Values(std::pair(0, 1), std::pair(0, 2), std::pair(0, 3), std::pair(1, 2),
                                         std::pair(1, 3), std::pair(2, 3)));

class LostUnitWithCopyTest : public LostUnitTest {
 protected:
  LostUnitWithCopyTest() : LostUnitTest(/*group_count=*/2) {}
};

TEST_F(LostUnitWithCopyTest, AStreamWaitsForTheGroupOfAnotherReplica) {
  ASSERT_TRUE(CallApi("PUT", "/v1/titles/film/preparation", {{"viewers", 10'000'000}}));
  world.RunFor(30s);
  ASSERT_EQ(LocateFilm().value().replicas_size(), 2);
  const std::vector<SimulatedServer*> other_group = cluster.ListSlotHolders(1);
  KillGroup(1);
  world.RunFor(5s);
  // The mirror layers of the preparation are on the parity's slot, and could replace either piece.
  CorruptPiece(PieceId::ForUnit(kLostUnit));
  const PieceId parity = PieceId::ForParity(map_.GetStripe(kLostUnit));
  CorruptParity();
  for (const char* suffix : {"layer1", "layer2"})
    std::ignore = GetHolder(parity).host().file_system.Remove(GetPath(map_.GetSlot(parity), suffix));
  StartViewer();
  world.RunFor(3min);
  ASSERT_TRUE(record_.has_stalled);
  std::ranges::for_each(other_group, &SimulatedServer::Start);
  ExpectCompletePlayback();
}

}  // namespace
}  // namespace stripecast
