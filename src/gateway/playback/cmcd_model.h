#pragma once

#include "client/viewer/experience_recorder.h"
#include "gateway/playback/cmcd.h"

namespace stripecast {

// Derives the waits of a player from the CMCD of its video requests.
//
// A request tells what has happened since the previous one, so the recorder's time stays at the latest request or
// response, unless the player is waiting for the gateway. Not thread-safe.
class CmcdModel {
 public:
  // `recorder` must outlive the model, and has `state` at `now`.
  CmcdModel(ExperienceRecorder& recorder, ViewingState state, TimePoint now)
      : recorder_(recorder), state_(state), time_(now) {}

  // The times are those of the requested segment. Returns how far the player has played since its previous request.
  Duration RecordRequest(const Cmcd& cmcd, Duration start_time, Duration end_time, TimePoint now);
  void RecordResponse(TimePoint now);
  // Call about once a second.
  void Advance(TimePoint now);

 private:
  struct Request {
    Duration start_time{};
    Duration end_time{};
    TimePoint time;
    TimePoint empty_time;  // When the player's buffer would run out without that segment.
    bool is_answered = false;
  };

  [[nodiscard]] bool IsWaiting() const { return state_ == ViewingState::kSeeking || state_ == ViewingState::kStalled; }
  // A `time` before that of the previous call counts as that one.
  void SetState(ViewingState state, TimePoint time);

  ExperienceRecorder& recorder_;
  ViewingState state_;
  TimePoint time_;
  TimePoint wait_end_time_;
  Duration position_{};
  std::optional<Request> request_;
};

}  // namespace stripecast
