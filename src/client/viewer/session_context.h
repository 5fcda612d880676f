#pragma once

#include "client/viewer/arrival_predictor.h"
#include "client/viewer/schedule_reporter.h"

namespace stripecast {

// The parts of a stream session that its controllers share. The referents outlive them.
struct SessionContext {
  EventLoop& loop;
  StreamState& state;
  UnitAssembler& assembler;
  GroupLinks& links;
  ScheduleReporter& reporter;
  const ArrivalPredictor& predictor;
  StreamObserver& observer;
};

}  // namespace stripecast
