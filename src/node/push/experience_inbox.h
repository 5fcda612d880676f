#pragma once

#include <map>

#include "node/node_context.h"
#include "protocol/experience.h"

namespace stripecast {

// Exports the experience reports that viewers send to this node, and keeps the latest of each ticket until the group's
// owner has logged its viewer's end, also through an outage of the head-ends or a change of owner. Not thread-safe.
class ExperienceInbox {
 public:
  explicit ExperienceInbox(const NodeContext& context);

  void AddReport(const proto::Ticket& ticket, const proto::Experience& experience);

 private:
  struct Report {
    proto::StreamExperience stream;
    uint64_t collector_id = 0;  // The last one that took it.
  };

  proto::ExperienceList TakeReports(uint64_t collector_id);

  ExperienceMetrics metrics_;
  std::map<std::pair<uint64_t, uint64_t>, Report> reports_;  // By stream id and resume epoch.
  Lifetime lifetime_;
};

}  // namespace stripecast
