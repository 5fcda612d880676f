#include "node/delivery/experience_inbox.h"

namespace stripecast {
namespace {

constexpr size_t kMaxReportLength = 1024;
constexpr size_t kMaxReportCount = 20'000;
constexpr int kMaxReportsPerResponse = 1000;

}  // namespace

ExperienceInbox::ExperienceInbox(const NodeContext& context) : metrics_(context.runtime.metrics) {
  context.rpc_server.AddMethod<proto::TakeExperiences>(
      Role::kServer, lifetime_.Bind([this](const proto::TakeExperiences&, const RpcResponder& responder) {
        responder.Reply(TakeReports());
      }));
}

void ExperienceInbox::AddReport(const proto::Ticket& ticket, const proto::Experience& experience) {
  if (experience.ByteSizeLong() > kMaxReportLength) return;
  metrics_.AddReport(experience);
  const std::pair key(ticket.stream_id(), ticket.resume_epoch());
  if (reports_.size() == kMaxReportCount && !reports_.contains(key)) return;
  proto::StreamExperience& stream = reports_[key];
  stream.set_stream_id(ticket.stream_id());
  stream.set_account(ticket.account());
  stream.set_title_id(ticket.title_id());
  *stream.mutable_experience() = experience;
}

proto::ExperienceList ExperienceInbox::TakeReports() {
  proto::ExperienceList list;
  while (!reports_.empty() && list.streams_size() < kMaxReportsPerResponse) {
    *list.add_streams() = std::move(reports_.extract(reports_.begin()).mapped());
  }
  return list;
}

}  // namespace stripecast
