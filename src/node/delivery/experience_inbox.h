#pragma once

#include <map>

#include "node/node_context.h"
#include "protocol/experience.h"

namespace stripecast {

// Exports the experience reports that viewers send to this node, and keeps the latest of each ticket until the group's
// owner takes it, also through an outage of the head-ends. Not thread-safe.
class ExperienceInbox {
 public:
  explicit ExperienceInbox(const NodeContext& context);

  void AddReport(const proto::Ticket& ticket, const proto::Experience& experience);

 private:
  proto::ExperienceList TakeReports();

  ExperienceMetrics metrics_;
  std::map<std::pair<uint64_t, uint64_t>, proto::StreamExperience> reports_;  // By stream id and resume epoch.
  Lifetime lifetime_;
};

}  // namespace stripecast
