#pragma once

#include "client/viewer/experience_recorder.h"
#include "io/runtime.h"
#include "protocol/viewer.pb.h"

namespace stripecast {

// Derives a viewer's experience from the schedules that it sends, and decides when to add a report. Not thread-safe.
class ExperienceReporter {
 public:
  explicit ExperienceReporter(EventLoop& loop)
      : loop_(loop), recorder_(loop.Now(), loop.GetWallTime()), report_time_(loop.Now()) {}

  // Returns whether a report is due. It should then go to exactly one node.
  bool ObserveSchedule(const proto::Schedule& schedule);
  proto::Experience TakeReport();

 private:
  EventLoop& loop_;
  ExperienceRecorder recorder_;
  TimePoint report_time_;
};

}  // namespace stripecast
