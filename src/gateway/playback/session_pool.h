#pragma once

#include <list>

#include "client/api/stream_api.h"
#include "gateway/playback/playback_context.h"
#include "gateway/playback/unit_feed.h"

namespace stripecast {

// The sessions of one adaptive ticket. Each receives one rendition at one position, so a player has several only while
// it changes quality or reads its tracks from different units. One stays open in each group of the ticket, which holds
// the reservation there and learns of a revocation. Not thread-safe.
class SessionPool {
 public:
  struct Session final : StreamObserver {
    Session(SessionPool& owner, RenditionIndex rendition_index, GroupIndex group_index, uint32_t session_index)
        : pool(owner), rendition(rendition_index), group(group_index), index(session_index) {}

    void OnOpened() override { pool.HandleOpened(*this); }
    void OnUnitReceived(const ReceivedUnit& unit) override { pool.observer_.OnUnitReceived(*this, unit); }
    void OnPositionDurable() override {
      if (pool.position_writer_ == this) pool.observer_.OnPositionDurable();
    }
    void OnUnitLost(const Error& error) override { pool.observer_.OnUnitLost(*this, error); }
    void OnCrowded() override { pool.observer_.OnCrowded(*this); }
    void OnError(const Error& error) override { pool.observer_.OnError(error); }

    SessionPool& pool;
    RenditionIndex rendition;
    GroupIndex group;
    uint32_t index;
    std::unique_ptr<StreamSession> stream;
    bool is_open = false;
    // The pool's user sets the remaining fields.
    std::optional<UnitFeed> feed;
    UnitIndex awaited_end_unit = 0;  // Not 0 while a request needs the session.
    TimePoint use_time;
  };

  // No method may destroy the pool.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnSessionOpened() = 0;
    virtual void OnUnitReceived(Session& session, const ReceivedUnit& unit) = 0;
    virtual void OnPositionDurable() = 0;
    virtual void OnUnitLost(Session& session, const Error& error) = 0;
    virtual void OnCrowded(Session& session) = 0;
    // Nodes have rejected the ticket. The sessions wait for CompleteRenewal.
    virtual void OnRenewalNeeded() = 0;
    virtual void OnError(const Error& error) = 0;
  };

  // Starts to load `renditions`, of which `admission` covers at least one. The presentation has an uncovered one only
  // if it is cached. `observer` must outlive the pool.
  // After a takeover, the granted position may be outdated, so the sessions do not store it again.
  SessionPool(PlaybackContext context, TitleVersion title, RenditionMask renditions, Admission admission,
              bool is_takeover, Observer& observer);

  // Returns null until all renditions are loaded.
  [[nodiscard]] const Presentation* GetPresentation() const { return unloaded_ == 0 ? &presentation_ : nullptr; }
  [[nodiscard]] std::list<Session>& sessions() { return sessions_; }
  [[nodiscard]] const Admission& admission() const { return admission_; }
  // Returns false if a renewal has dropped `rendition`, which then gets no session.
  [[nodiscard]] bool CoversRendition(RenditionIndex rendition) const;
  [[nodiscard]] bool is_takeover() const { return is_takeover_; }
  [[nodiscard]] proto::DownloadState download_state() const { return download_state_; }

  // Returns a session of `rendition` that no request needs, other than `excluded`. It may be new and not yet open.
  // Returns null if the group's limit of sessions prevents that.
  Session* AcquireSession(RenditionIndex rendition, const Session* excluded);
  void CloseIdleSessions(TimePoint now);
  // Stores the position as soon as a session is open. With `is_durable`, OnPositionDurable follows; until then, later
  // calls must set it too. Requires a presentation.
  void StorePosition(Duration presentation_time, std::optional<PositionVersion> version, bool is_paused,
                     bool is_durable);
  // Returns the index of the unit that would be stored for `presentation_time`. Requires a presentation.
  [[nodiscard]] UnitIndex FindUnit(Duration presentation_time) const;
  // Makes a quorum store that the ticket is used, and keeps the position. OnPositionDurable follows.
  void StoreUse();
  // Stores the state of a player without reports, and keeps the stored position. Requires a presentation.
  void StoreInferredState(bool is_paused, proto::DownloadState download_state);
  // `admission` has the same resume epoch as the present one. Closes the sessions of the renditions that it lacks.
  void CompleteRenewal(const Result<Admission>& admission);
  // Ends the reservations.
  void CloseStream();

 private:
  struct Report {
    std::optional<Duration> presentation_time;  // Absent if only the player's state has changed.
    std::optional<PositionVersion> version;
    bool is_durable = false;
  };

  [[nodiscard]] StreamGrant MakeGrant(RenditionIndex rendition) const;
  [[nodiscard]] Session* FindLatestSession(GroupIndex group);
  // Makes room in the group if needed.
  Session* OpenSession(RenditionIndex rendition, const Session* excluded);
  // Opens a session in each group of the ticket that has none.
  void ConnectGroups();
  void LoadRenditions();
  void HandleOpened(Session& session);
  void WritePosition();

  PlaybackContext context_;
  TitleVersion title_;
  Admission admission_;
  TimePoint admission_time_ = context_.runtime.loop.Now();
  bool is_takeover_;
  Observer& observer_;
  Presentation presentation_;
  RenditionMask unloaded_;
  std::list<Session> sessions_;
  std::vector<std::pair<RenditionIndex, Completion<StreamGrant>>> renewals_;

  std::optional<Report> unwritten_report_;
  bool is_player_paused_ = false;
  proto::DownloadState download_state_ = admission_.download_state;
  Session* position_writer_ = nullptr;  // It stays open.
  uint32_t position_term_ = 0;
  Lifetime lifetime_;
};

}  // namespace stripecast
