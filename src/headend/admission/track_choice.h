#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "headend/catalog/title_record.h"
#include "protocol/position.pb.h"

// Which tracks a stream of a version with tracks covers and reserves: pure functions. A track is named by its index in
// TitleInfo.tracks. The *main* track is the one whose units set a stream's pace: its highest video, or its audio if it
// has no video. See Ticket.track_mask.
namespace stripecast {

using GroupLoads = std::map<GroupIndex, double>;

// Returns nullopt if `version` has none of the tracks of `ticket`.
std::optional<uint32_t> FindMainTrack(const proto::TitleInfo& version, const proto::Ticket& ticket);

// Removing a video lowers the indexes of the later renditions. If the rendition of `ticket` is that of its video, and
// `revision` still has that video, this sets its index there. It does not change the ticket's revision.
void UpdateRenditionIndex(const proto::TitleInfo& version, const proto::TrackRevision& revision, proto::Ticket& ticket);

// Fails with kNotFound unless `choice` is empty, or names an audio track of the current revision of `version`: by its
// id, its language or its name.
Result<> CheckAudioChoice(const proto::TitleInfo& version, std::string_view choice);

// Fails with kNotFound if the viewer of `ticket` plays a track that the current revision of `version` lacks.
Result<> CheckTracksRemain(const proto::TitleInfo& version, const proto::Ticket& ticket);

// Prepares the adaptive `ticket` for a move from its group, by dropping the tracks that must not prevent one. Its mask
// covers all that its player may request, of which it plays only a few. These are the tracks that no other copy has, if
// the group cannot serve the stream (`is_forced`) or they are neither video nor audio and were removed. Nothing changes
// if no video would remain.
void DropUnmovableTracks(const proto::TitleRecord& title, bool is_forced, proto::Ticket& ticket);

// Fails with kPermissionDenied unless `version` has video within the max_height of `ticket` that its viewer can play.
Result<> CheckMaxHeight(const proto::TitleInfo& version, const proto::Ticket& ticket);

// ListCandidateTickets for a current version with tracks. A ticket that has a track mask belongs to a viewer that
// continues, and keeps its revision and its main track.
std::vector<proto::Ticket> ListTrackCandidates(const proto::TitleRecord& title, const proto::StreamRecord& record,
                                               const GroupLoads& loads);

// For a new viewer that inherits the reservation of `record`: keeps the main track and the copy, and chooses the other
// tracks again.
void ReselectTracks(const proto::TitleRecord& title, proto::StreamRecord& record);

// Returns the replica of each track of `ticket` in its copy, in the order of the playlists; null where there is none.
std::vector<const proto::ReplicaRecord*> ListTrackReplicas(const proto::TitleRecord& title,
                                                           const proto::Ticket& ticket);

}  // namespace stripecast
