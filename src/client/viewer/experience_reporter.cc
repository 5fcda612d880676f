#include "client/viewer/experience_reporter.h"

#include "protocol/experience.h"

namespace stripecast {
namespace {

ViewingState GetViewingState(proto::Schedule::State state) {
  switch (state) {
    case proto::Schedule::PLAYING:
      return ViewingState::kPlaying;
    case proto::Schedule::PAUSED:
      return ViewingState::kPaused;
    case proto::Schedule::STALLED:
      return ViewingState::kStalled;
    case proto::Schedule::CLOSED:
      return ViewingState::kEnded;
    default:
      return ViewingState::kSeeking;
  }
}

}  // namespace

bool ExperienceReporter::ObserveSchedule(const proto::Schedule& schedule) {
  recorder_.SetState(GetViewingState(schedule.state()), Duration(schedule.playhead_us()), loop_.Now());
  // With the margin, each keepalive of a viewer that sends nothing else has a report.
  return recorder_.HasNewEvents() || loop_.Now() - report_time_ >= kExperienceInterval - 1s;
}

proto::Experience ExperienceReporter::TakeReport() {
  report_time_ = loop_.Now();
  return recorder_.TakeReport();
}

}  // namespace stripecast
