#include "gateway/playback/session_pool.h"

#include <bit>

#include "auth/ticket_renditions.h"

namespace stripecast {
namespace {

// Longer than the longest segment.
constexpr Duration kIdleSessionTimeout = 15s;

}  // namespace

SessionPool::SessionPool(PlaybackContext context, TitleVersion title, RenditionMask renditions, Admission admission,
                         bool is_takeover, Observer& observer)
    : context_(context),
      title_(std::move(title)),
      admission_(std::move(admission)),
      is_takeover_(is_takeover),
      observer_(observer),
      unloaded_(renditions),
      is_player_paused_(admission_.is_paused) {
  presentation_.renditions.resize(std::bit_width(renditions));
  LoadRenditions();
  ConnectGroups();
}

void SessionPool::ConnectGroups() {
  for (const proto::RenditionGrant& grant : admission_.renditions) {
    if (std::ranges::count(sessions_, grant.group().group(), &Session::group) == 0) {
      OpenSession(grant.rendition(), nullptr);
    }
  }
}

void SessionPool::LoadRenditions() {
  for (RenditionIndex index = 0; index < presentation_.renditions.size(); ++index) {
    if ((unloaded_ & GetRenditionBit(index)) == 0) continue;
    presentation_.renditions[index] = context_.media.renditions[{title_, index}].lock();
    if (presentation_.renditions[index] || !CoversRendition(index)) {
      unloaded_ &= ~GetRenditionBit(index);
    } else if (std::ranges::count(sessions_, index, &Session::rendition) == 0) {
      OpenSession(index, nullptr);
    }
  }
}

void SessionPool::HandleOpened(Session& session) {
  std::shared_ptr<const Rendition> rendition = context_.media.renditions[{title_, session.rendition}].lock();
  if (!rendition && (unloaded_ & GetRenditionBit(session.rendition)) != 0) {
    auto created = Rendition::Create(session.stream->GetTimeline(), session.stream->GetMediaDescription());
    if (!created) return observer_.OnError(created.error());
    context_.media.renditions[{title_, session.rendition}] = rendition = std::move(*created);
  }
  session.is_open = true;
  // Posted, because loading another rendition may close this session.
  context_.runtime.loop.Post(lifetime_.Bind([this, rendition] {
    LoadRenditions();
    WritePosition();
    observer_.OnSessionOpened();
  }));
}

StreamGrant SessionPool::MakeGrant(RenditionIndex rendition) const {
  StreamGrant grant = admission_;  // NOLINT(cppcoreguidelines-slicing)
  const auto covered = std::ranges::find(admission_.renditions, rendition, &proto::RenditionGrant::rendition);
  grant.group = covered->group();
  grant.unavailable_slots = covered->unavailable_slots();
  if (covered != admission_.renditions.begin()) grant.deferrable_slots = 0;
  return grant;
}

bool SessionPool::CoversRendition(RenditionIndex rendition) const {
  return std::ranges::count(admission_.renditions, rendition, &proto::RenditionGrant::rendition) > 0;
}

SessionPool::Session* SessionPool::AcquireSession(RenditionIndex rendition, const Session* excluded) {
  if (!CoversRendition(rendition)) return nullptr;
  Session* oldest = nullptr;
  for (Session& session : sessions_) {
    if (session.rendition != rendition || session.awaited_end_unit != 0 || &session == excluded) continue;
    if (oldest == nullptr || session.use_time < oldest->use_time) oldest = &session;
  }
  return oldest != nullptr ? oldest : OpenSession(rendition, excluded);
}

SessionPool::Session* SessionPool::OpenSession(RenditionIndex rendition, const Session* excluded) {
  StreamGrant grant = MakeGrant(rendition);
  // Every node may have moved since the admission, and only a head-end could then name the new addresses.
  if (const Session* latest = FindLatestSession(grant.group.group())) latest->stream->CopyAddresses(grant.group);
  uint32_t used_indexes = 0;
  const Session* oldest = nullptr;
  for (const Session& session : sessions_) {
    if (session.group != grant.group.group()) continue;
    used_indexes |= 1U << session.index;
    const bool is_needed = session.awaited_end_unit != 0 || &session == excluded || &session == position_writer_ ||
                           (unloaded_ & GetRenditionBit(session.rendition)) != 0;
    if (!is_needed && (oldest == nullptr || session.use_time < oldest->use_time)) oldest = &session;
  }
  uint32_t index = std::countr_one(used_indexes);
  if (index == kMaxSessionCount) {
    if (oldest == nullptr) return nullptr;
    index = oldest->index;
    sessions_.remove_if([oldest](const Session& session) { return &session == oldest; });
  }

  Session& session = sessions_.emplace_back(*this, rendition, grant.group.group(), index);
  session.use_time = context_.runtime.loop.Now();
  const auto renew_grant = [this, rendition](const std::string& /*ticket*/, Completion<StreamGrant> done) {
    renewals_.emplace_back(rendition, std::move(done));
    observer_.OnRenewalNeeded();
  };
  const SessionOptions options{.needs_media_description = (unloaded_ & GetRenditionBit(rendition)) != 0,
                               .rendition = rendition,
                               .session_index = index,
                               .suspends_when_fenced = false,
                               .stores_granted_position = !is_takeover_,
                               .grant_age = context_.runtime.loop.Now() - admission_time_};
  session.stream = StreamSession::Open(context_.runtime, grant, renew_grant, options, session);
  // The schedule of one download says nothing about the player. Only the group with the position stores a pause.
  session.stream->SetPlayerPaused(is_player_paused_ && session.group == admission_.group.group());
  if (session.group == admission_.group.group()) session.stream->SetDownloadState(download_state_);
  return &session;
}

SessionPool::Session* SessionPool::FindLatestSession(GroupIndex group) {
  Session* latest = nullptr;
  for (Session& session : sessions_) {
    if (session.group == group && session.is_open && (latest == nullptr || session.use_time > latest->use_time)) {
      latest = &session;
    }
  }
  return latest;
}

void SessionPool::CloseIdleSessions(TimePoint now) {
  sessions_.remove_if([&](const Session& session) {
    if (session.awaited_end_unit != 0 || now < session.use_time + kIdleSessionTimeout) return false;
    const Session* latest = FindLatestSession(session.group);
    return latest != nullptr && &session != latest && &session != position_writer_;
  });
}

void SessionPool::StorePosition(Duration presentation_time, std::optional<PositionVersion> version, bool is_paused,
                                bool is_durable) {
  unwritten_report_ = {presentation_time, version, is_durable};
  is_player_paused_ = is_paused;
  download_state_ = proto::DOWNLOAD_STATE_NONE;
  WritePosition();
}

UnitIndex SessionPool::FindUnit(Duration presentation_time) const {
  const Rendition& rendition = *presentation_.renditions[presentation_.ListRenditions()[0]];
  return rendition.timeline.FindUnit(rendition.ConvertToMediaTime(presentation_time) + 1ms);
}

void SessionPool::StoreUse() {
  unwritten_report_ = {.is_durable = true};
  WritePosition();
}

void SessionPool::StoreInferredState(bool is_paused, proto::DownloadState download_state) {
  if (is_paused == is_player_paused_ && download_state == download_state_) return;
  // The write at the first segment spares the start a sync and the connections to the remaining nodes.
  const bool is_awaited = unwritten_report_ && unwritten_report_->is_durable;
  unwritten_report_ = {.is_durable = is_awaited || is_paused != is_player_paused_ ||
                                     download_state_ != proto::DOWNLOAD_STATE_NONE};
  is_player_paused_ = is_paused;
  download_state_ = download_state;
  WritePosition();
}

// The latest session writes, so that older ones can be closed.
void SessionPool::WritePosition() {
  Session* session = FindLatestSession(admission_.group.group());
  if (!unwritten_report_ || session == nullptr) return;
  if (std::exchange(position_writer_, session) != session) session->stream->ClaimPosition(++position_term_);
  // The session that holds the reservation may be of a rendition that the presentation does not list.
  const std::vector<RenditionIndex> listed = presentation_.ListRenditions();
  const RenditionIndex rendition = std::ranges::count(listed, session->rendition) > 0 ? session->rendition : listed[0];
  const Report report = *std::exchange(unwritten_report_, std::nullopt);
  const auto find_unit = [&](Duration presentation_time) {
    // The margin keeps a resumed position, which is the start of a unit, from being rounded into the unit before.
    const Duration media_time = presentation_.renditions[rendition]->ConvertToMediaTime(presentation_time) + 1ms;
    return session->stream->GetTimeline().FindUnit(media_time);
  };
  session->stream->SetPlayerPaused(is_player_paused_);
  session->stream->SetDownloadState(download_state_);
  session->stream->SetPositionVersion(report.version);
  session->stream->SetPosition(report.presentation_time.transform(find_unit), report.is_durable);
}

void SessionPool::CompleteRenewal(const Result<Admission>& admission) {
  if (admission) admission_ = *admission;
  std::erase_if(renewals_, [this](const auto& renewal) { return !CoversRendition(renewal.first); });
  sessions_.remove_if([this](const Session& session) { return !CoversRendition(session.rendition); });
  for (auto& [rendition, done] : std::exchange(renewals_, {})) {
    done(admission ? Result<StreamGrant>(MakeGrant(rendition)) : ForwardError(admission));
  }
  ConnectGroups();
}

void SessionPool::CloseStream() {
  for (const Session& session : sessions_) session.stream->Close();
}

}  // namespace stripecast
