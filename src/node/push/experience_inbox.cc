#include "node/push/experience_inbox.h"

namespace stripecast {
namespace {

constexpr size_t kMaxReportLength = 1024;
constexpr size_t kMaxReportCount = 40'000;
constexpr int kMaxReportsPerResponse = 1000;

}  // namespace

ExperienceInbox::ExperienceInbox(const NodeContext& context) : metrics_(context.runtime.metrics) {
  context.rpc_server.AddMethod<proto::TakeExperiences>(
      Role::kServer, lifetime_.Bind([this](const proto::TakeExperiences& request, const RpcResponder& responder) {
        responder.Reply(TakeReports(request.collector_id()));
      }));
}

void ExperienceInbox::AddReport(const proto::Ticket& ticket, const proto::Experience& experience) {
  if (experience.ByteSizeLong() > kMaxReportLength) return;
  metrics_.AddReport(experience);
  const std::pair key(ticket.stream_id(), ticket.resume_epoch());
  if (reports_.size() == kMaxReportCount && !reports_.contains(key)) return;
  proto::StreamExperience& stream = (reports_[key] = {}).stream;
  stream.set_stream_id(ticket.stream_id());
  stream.set_account(ticket.account());
  stream.set_title_id(ticket.title_id());
  *stream.mutable_experience() = experience;
}

proto::ExperienceList ExperienceInbox::TakeReports(uint64_t collector_id) {
  std::erase_if(reports_,
                [](const auto& entry) { return entry.second.stream.poll_count() + 1 >= kMaxSilentPollCount; });
  proto::ExperienceList list;
  for (auto& [key, report] : reports_) {
    if (report.collector_id != 0) report.stream.set_poll_count(report.stream.poll_count() + 1);
    if (report.collector_id == collector_id || list.streams_size() == kMaxReportsPerResponse) continue;
    report.collector_id = collector_id;
    *list.add_streams() = report.stream;
  }
  return list;
}

}  // namespace stripecast
