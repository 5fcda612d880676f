#pragma once

#include <vector>

#include "base/time.h"
#include "headend/admission/track_choice.h"
#include "headend/catalog/title_record.h"
#include "protocol/position.pb.h"
#include "protocol/rendition_info.h"

// The order in which a stream tries the replicas of its title: pure functions.
namespace stripecast {

// Returns the indexes of the renditions of `version`, from the highest mean bitrate down.
std::vector<uint32_t> RankRenditions(const proto::TitleInfo& version);

// Returns the position of `record`, or the end of the shortest rendition of the current version of `title` if that is
// earlier. A record of a later version than `title` has is not limited.
Duration LimitToCurrentVersion(const proto::TitleRecord& title, const proto::StreamRecord& record);
// Returns `position`, but at most the end of `rendition`. That is unknown for the stub that a restore may leave.
Duration LimitToRendition(const proto::RenditionInfo& rendition, Duration position);

// Returns true if the title of `ticket` was deleted, and another film was then saved under its name.
bool IsOfDeletedFilm(const proto::TitleRecord& title, const proto::Ticket& ticket);

// Returns a copy of the ticket of `record` for each group of `loads` that serves its rendition, from the lowest load
// up. For an adaptive ticket, the same follows for each lower rendition. Each copy then covers the renditions below its
// own that its group serves, and groups that serve more of them come first. The ticket must name a rendition of the
// current version of `title`.
std::vector<proto::Ticket> ListCandidateTickets(const proto::TitleRecord& title, const proto::StreamRecord& record,
                                                const GroupLoads& loads);

}  // namespace stripecast
