#include "headend/streams/experience_collector.h"

namespace stripecast {
namespace {

constexpr Duration kPollTimeout = 5s;

}  // namespace

ExperienceCollector::ExperienceCollector(StreamContext context, GroupIndex group)
    : context_(context),
      group_(group),
      collector_id_(context.loop.GenerateRandom() | 1),
      timer_(context.loop.CreateTimer([this] { PollNodes(); })) {
  timer_->StartAfter(kExperiencePollInterval);
}

void ExperienceCollector::FillStatus(proto::AdmissionStatus& status) const {
  status.set_stalled_viewers(stalled_viewer_count_);
  status.set_recent_stall_count(recent_stalls_.GetCount(context_.loop.Now()));
}

void ExperienceCollector::ForgetStream(StreamId id) {
  for (auto entry = entries_.lower_bound({std::to_underlying(id), std::numeric_limits<int64_t>::min()});
       entry != entries_.end() && StreamId{entry->first.first} == id; ++entry) {
    entry->second.mutable_experience()->set_has_ended(true);
  }
}

void ExperienceCollector::PollNodes() {
  timer_->StartAfter(kExperiencePollInterval);
  if (!context_.catalog.IsLoaded()) return;
  stalled_viewer_count_ = 0;
  for (auto& [key, stream] : entries_) {
    stream.set_poll_count(stream.poll_count() + 1);
    stalled_viewer_count_ += IsStalled(stream.experience()) ? 1 : 0;
    if (stream.poll_count() >= kMaxSilentPollCount && !stream.experience().has_ended()) LogStream(stream);
  }
  std::erase_if(entries_, [](const auto& entry) { return entry.second.poll_count() >= kMaxSilentPollCount; });

  proto::TakeExperiences request;
  request.set_collector_id(collector_id_);
  for (const proto::SlotAssignment& node : context_.cluster.FindGroup(group_)->config.slots()) {
    auto add_reports = lifetime_.Bind([this](Result<proto::ExperienceList> list) {
      if (!list) return;
      for (proto::StreamExperience& stream : *list->mutable_streams()) AddReport(std::move(stream));
    });
    context_.rpc_client.Call<proto::ExperienceList>(node.internal_address(), request, kPollTimeout,
                                                    std::move(add_reports));
  }
}

void ExperienceCollector::AddReport(proto::StreamExperience stream) {
  const proto::Experience& report = stream.experience();
  proto::StreamExperience& entry = entries_[{stream.stream_id(), report.start_unix_us()}];
  const proto::Experience& previous = entry.experience();
  if (previous.has_ended() || report.sequence() <= previous.sequence()) return;
  // The totals in the first report that this owner sees may be hours old.
  const uint32_t new_stall_count =
      previous.sequence() == 0 ? report.new_stall_count() : report.stall_count() - previous.stall_count();
  if (stream.poll_count() == 0) {  // Otherwise an earlier owner has counted and logged it.
    recent_stalls_.Increment(context_.loop.Now(), std::min<uint32_t>(new_stall_count, kMaxListedWaitCount));
    if (report.has_ended()) LogStream(stream);
  }
  entry = std::move(stream);
}

void ExperienceCollector::LogStream(const proto::StreamExperience& stream) const {
  const proto::TitleRecord* title = context_.catalog.FindById(TitleId{stream.title_id()});
  LogEndedStream(stream, title == nullptr ? std::string_view() : title->name());
}

}  // namespace stripecast
