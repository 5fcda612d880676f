#include "auth/track_mask.h"
#include "headend/streams/stream_test_fixture.h"

namespace stripecast {
namespace {

using Tracks = std::vector<uint32_t>;

constexpr uint64_t kDurationSeconds = 6000;

// Group 0 has a copy with video of 4 and 1 Mbit/s, English and German audio, and subtitles.
class TrackAdmissionTest : public StreamServiceTest {
 protected:
  void SetUp() override {
    StreamServiceTest::SetUp();
    catalog.title.clear_replicas();
    version().set_name("film");
    version().add_track_revisions()->set_revision(1);
    *version().add_renditions() = version().renditions(0);
    for (const int rendition : {0, 1}) {
      version().mutable_renditions(rendition)->add_export_tracks(
          AddTrack(proto::TrackInfo::VIDEO, rendition == 0 ? 4'000'000 : 1'000'000));
    }
    AddTrack(proto::TrackInfo::AUDIO, 128'000, "en");
    AddTrack(proto::TrackInfo::AUDIO, 384'000, "de-CH");
    AddTrack(proto::TrackInfo::SUBTITLES, 100, "fr");
  }

  proto::TitleInfo& version() { return *catalog.title.mutable_versions(0); }

  // Adds the track to the last revision, and its replica, whose id is 100 plus its index, to group 0.
  uint32_t AddTrack(proto::TrackInfo::Kind kind, uint64_t bits_per_second, const std::string& language = "") {
    const auto index = static_cast<uint32_t>(version().tracks_size());
    proto::TrackInfo& track = *version().add_tracks();
    track.set_track_id(0xA0 + index);
    track.set_kind(kind);
    track.set_language(language);
    track.mutable_storage()->set_duration_us(kDurationSeconds * 1'000'000);
    track.mutable_storage()->set_unit_count(kDurationSeconds / 2);
    track.mutable_storage()->set_data_bytes(bits_per_second * kDurationSeconds / 8);
    version().mutable_track_revisions()->rbegin()->add_tracks(index);
    proto::ReplicaRecord& replica = *catalog.title.add_replicas();
    replica.set_version(1);
    replica.set_state(proto::REPLICA_STATE_SERVING);
    replica.mutable_info()->set_replica_id(100 + index);
    replica.mutable_info()->set_track(index);
    replica.mutable_info()->set_seed(7);
    return index;
  }

  proto::TrackRevision& BeginRevision() {
    const proto::TrackRevision previous = GetCurrentRevision(version());
    proto::TrackRevision& revision = *version().add_track_revisions() = previous;
    revision.set_revision(previous.revision() + 1);
    return revision;
  }

  Result<Admission> Admit(const Adaptivity& adaptivity, uint32_t rendition = 0) {
    const AdmissionRequest request{
        .title = "film", .rendition = rendition, .start_time = next_start_time += 20s, .adaptivity = adaptivity};
    return world.Await<Admission>([&](auto done) { api.AdmitStream(request, done); });
  }
  Result<Admission> Resume(const Admission& admission, const Adaptivity& adaptivity) {
    return world.Await<Admission>([&](auto done) { api.ResumeStreamAs(admission.stream_id, adaptivity, done); });
  }
  void CloseStream(const Admission& admission) {
    ReportPosition(admission, {.media_time = 8s, .is_closed = true});
    world.RunFor(2s);
  }
  Tracks ListGrantedTracks(const Result<Admission>& admission) {
    return ListCoveredTracks(ReadTicket(admission.value()));
  }
};

TEST_F(TrackAdmissionTest, ALibraryViewerReservesOneVideoAndOneAudioTrack) {
  const Admission admission = Admit({}, /*rendition=*/1).value();
  EXPECT_EQ(ListGrantedTracks(admission), (Tracks{1, 2}));
  const proto::Ticket ticket = ReadTicket(admission);
  EXPECT_EQ(ticket.replica_id(), 101);
  EXPECT_EQ(ticket.audio_replica_id(), 102);
  EXPECT_EQ(ticket.track_revision(), 1);
  EXPECT_EQ(admission.bits_per_second, 1'128'000);
}

TEST_F(TrackAdmissionTest, TheAudioIsChosenByLanguageOrId) {
  for (const char* choice : {"de", "DE-ch", "ger", "deu", "00000000000000a3"})
    EXPECT_EQ(ListGrantedTracks(Admit({.audio = choice})), (Tracks{0, 3})) << choice;
  const Error error = Admit({.audio = "fr"}).error();
  EXPECT_EQ(error.code, ErrorCode::kNotFound);
  EXPECT_TRUE(error.message.ends_with("00000000000000a2 (en), 00000000000000a3 (de-CH)")) << error.message;
  version().mutable_tracks(3)->set_is_default(true);
  EXPECT_EQ(ListGrantedTracks(Admit({})), (Tracks{0, 3}));
}

TEST_F(TrackAdmissionTest, AResumeKeepsOrChangesTheAudio) {
  const Admission admission = Admit({.audio = "de"}).value();
  EXPECT_EQ(Resume(admission, {.audio = "fr"}).error().code, ErrorCode::kNotFound);
  EXPECT_TRUE(AttachViewer(admission));
  CloseStream(admission);
  EXPECT_EQ(ListGrantedTracks(Resume(admission, {})), (Tracks{0, 3}));
  FillGroup();
  EXPECT_EQ(ListGrantedTracks(Resume(admission, {.audio = "en"})), (Tracks{0, 2}));
  EXPECT_EQ(ListGrantedTracks(Resume(admission, {.is_adaptive = true})), (Tracks{0, 1, 2, 3, 4}));
}

TEST_F(TrackAdmissionTest, APlaybackCoversAllTracksButHigherVideo) {
  const Admission admission = Admit({.is_adaptive = true}).value();
  EXPECT_EQ(admission.tracks.size(), 5);
  EXPECT_EQ(admission.renditions.size(), 2);
  EXPECT_EQ(admission.bits_per_second, 4'384'000);
  version().mutable_tracks(0)->mutable_storage()->set_max_unit_length(1'000'000'000);  // The group refuses it.
  const Result<Admission> downgraded = Admit({.is_adaptive = true});
  EXPECT_EQ(ListGrantedTracks(downgraded), (Tracks{1, 2, 3, 4}));
  EXPECT_EQ(ReadTicket(*downgraded).rendition(), 1);
  EXPECT_EQ(downgraded->bits_per_second, 1'384'000);
}

class MirrorPricingTest : public TrackAdmissionTest {
 protected:
  static constexpr double kVideoRate = 4e6;
  static constexpr double kAudioRate = 384e3;

  // Admits the stream of a loader. Later calls of GetLinkRate are relative to this price.
  Admission AdmitLoader() {
    const Admission admission = Admit({.is_adaptive = true, .is_direct = true}).value();
    utilization_per_rate_ = headends[0]->get_status(0).utilization() / (1.75 * (kVideoRate + kAudioRate));
    return admission;
  }
  double GetLinkRate(size_t headend = 0) {
    return headends[headend]->get_status(0).utilization() / utilization_per_rate_;
  }
  uint32_t GetPinnedLevel(uint32_t track, size_t headend = 0) {
    return headends[headend]->streams->GetReplicaPins(0, ReplicaId{100 + track}).value().max_mirror_level;
  }
  void SetLevels(int track, uint32_t mirror_level, uint32_t retained_level = 0) {
    catalog.title.mutable_replicas(track)->mutable_info()->set_mirror_level(mirror_level);
    catalog.title.mutable_replicas(track)->set_retained_mirror_level(retained_level);
    catalog.title.set_revision(catalog.title.revision() + 1);
    world.RunFor(2s);
  }

 private:
  double utilization_per_rate_ = 0;
};

TEST_F(MirrorPricingTest, ALoaderCostsItsCostliestVideoAndAudio) {
  version().mutable_tracks(1)->mutable_storage()->set_data_bytes(3'000'000 * kDurationSeconds / 8);
  AdmitLoader();
  SetLevels(0, 6);
  EXPECT_NEAR(GetLinkRate(), 1.75 * (3e6 + kAudioRate), 1);
  SetLevels(1, 6);
  EXPECT_NEAR(GetLinkRate(), kVideoRate + (1.75 * kAudioRate), 1);
  SetLevels(3, 6);
  EXPECT_NEAR(GetLinkRate(), kVideoRate + kAudioRate, 1);
}

TEST_F(MirrorPricingTest, ALoadersReadsAreThoseOfItsLeastMirroredVideoAndAudio) {
  for (SlotView& slot : headends[0]->groups.at(0).slots) slot.properties.set_disk_iops(2);
  ASSERT_TRUE(Admit({.is_adaptive = true, .is_direct = true}));
  const auto get_utilization = [this] { return headends[0]->get_status(0).utilization(); };
  const double full_chain_utilization = get_utilization();
  EXPECT_EQ(headends[0]->get_status(0).limiting_resource(), "disk");
  SetLevels(0, 6);
  SetLevels(3, 6);
  EXPECT_NEAR(get_utilization() / full_chain_utilization, 1, 0.01);
  SetLevels(1, 6);
  const double mirrored_count = GetDegradedCost(ErasureScheme(8), 6, ViewerXor::kNone).read_count;
  EXPECT_NEAR(get_utilization() / full_chain_utilization, (mirrored_count + 1.75) / (2 * 1.75), 0.01);
  SetLevels(2, 6);
  EXPECT_NEAR(get_utilization() / full_chain_utilization, mirrored_count / 1.75, 0.01);
}

TEST_F(MirrorPricingTest, WithdrawnLayersStayPinnedThroughAResumeAndAChangeOfOwner) {
  const Admission admission = AdmitLoader();
  for (const int track : {0, 3}) SetLevels(track, 6);
  for (const int track : {0, 3}) SetLevels(track, 0, /*retained_level=*/6);
  ASSERT_TRUE(Resume(admission, {.is_adaptive = true, .is_direct = true}));
  EXPECT_NEAR(GetLinkRate(), kVideoRate + kAudioRate, 1);
  SetOwner(0, 1);
  EXPECT_NEAR(GetLinkRate(1), kVideoRate + kAudioRate, 1);
  EXPECT_EQ(GetPinnedLevel(0, 1), 6);
  EXPECT_EQ(GetPinnedLevel(3, 1), 6);
  SetLevels(0, 0);  // The previous owner has released them.
  EXPECT_NEAR(GetLinkRate(1), (1.75 * kVideoRate) + kAudioRate, 1);
}

TEST_F(MirrorPricingTest, ANewLoaderPinsNoWithdrawnLayer) {
  SetLevels(0, 1, /*retained_level=*/6);
  AdmitLoader();
  SetLevels(2, 1);
  EXPECT_EQ(GetPinnedLevel(0), 1);
}

TEST_F(MirrorPricingTest, ALibraryViewerIsNotRepricedBeforeItUsesALayer) {
  ASSERT_TRUE(Admit({}));
  SetLevels(0, 6);
  EXPECT_EQ(GetPinnedLevel(0), 0);
}

TEST_F(MirrorPricingTest, EachVideoAndAudioTrackHasAPartOfTheDemand) {
  AddTrack(proto::TrackInfo::VIDEO, 3'000'000);
  AdmitLoader();
  const proto::GroupDemand demand = headends[0]->streams->GetGroupDemand(0).value();
  std::map<uint64_t, double> rates;
  for (const auto& replica : demand.replicas()) rates[replica.replica_id()] = replica.admitted_bits_per_second();
  EXPECT_EQ(rates.size(), 5);
  EXPECT_NEAR(rates[100] + rates[105] + rates[101], kVideoRate, 1);
  EXPECT_GT(rates[100] / 4e6, rates[105] / 3e6);
  EXPECT_GT(rates[105] / 3e6, rates[101] / 1e6);
  EXPECT_NEAR(rates[102], kAudioRate / 4, 1);
  EXPECT_NEAR(rates[103], kAudioRate * 3 / 4, 1);
  EXPECT_EQ(demand.requested_share(), 1);
}

TEST_F(TrackAdmissionTest, OnlyANewViewerGetsAnAddedTrack) {
  const Admission admission = Admit({.is_adaptive = true}).value();
  BeginRevision();
  const uint32_t dub = AddTrack(proto::TrackInfo::AUDIO, 128'000, "es");
  CloseStream(admission);
  const proto::Ticket renewed = ReadTicket(RenewTicket(admission).value());
  EXPECT_EQ(renewed.track_revision(), 1);
  EXPECT_FALSE(CoversTrack(renewed, dub));
  const proto::Ticket resumed = ReadTicket(Resume(admission, {.is_adaptive = true}).value());
  EXPECT_EQ(resumed.track_revision(), 2);
  EXPECT_TRUE(CoversTrack(resumed, dub));
}

TEST_F(TrackAdmissionTest, ACopyThatIsFetchingATrackServesTheEarlierRevision) {
  BeginRevision();
  const uint32_t dub = AddTrack(proto::TrackInfo::AUDIO, 128'000, "es");
  catalog.title.mutable_replicas(static_cast<int>(dub))->set_state(proto::REPLICA_STATE_WRITING);
  EXPECT_EQ(ReadTicket(Admit({.is_adaptive = true}).value()).track_revision(), 1);
  EXPECT_EQ(ListGrantedTracks(Admit({})), (Tracks{0, 2}));
  EXPECT_EQ(Admit({.audio = "es"}).error().code, ErrorCode::kUnavailable);
}

TEST_F(TrackAdmissionTest, ARemovedTrackStaysWithItsViewerUntilThatLosesItsReservation) {
  const Admission admission = Admit({.audio = "de"}).value();
  auto& tracks = *BeginRevision().mutable_tracks();
  tracks.erase(tracks.begin() + 3);
  catalog.title.mutable_replicas(3)->set_state(proto::REPLICA_STATE_RETIRING);
  SetOwner(0, 1);
  EXPECT_EQ(ListCoveredTracks(ReadTicket(RenewTicket(admission).value())), (Tracks{0, 3}));
  EXPECT_EQ(headends[1]->streams->GetReplicaPins(0, ReplicaId{103}).value().reservation_count, 1);
  CloseStream(admission);
  EXPECT_EQ(RenewTicket(admission).error().code, ErrorCode::kNotFound);
  const Result<Admission> resumed = Resume(admission, {});
  EXPECT_EQ(ListGrantedTracks(resumed), (Tracks{0, 2}));
  EXPECT_EQ(resumed->start_time, 8s);
  EXPECT_EQ(headends[1]->streams->GetReplicaPins(0, ReplicaId{103}).value().reservation_count, 0);
}

}  // namespace
}  // namespace stripecast
