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
