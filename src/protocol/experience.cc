#include "protocol/experience.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/ids.h"
#include "protocol/api_error.h"

namespace stripecast {
namespace {

constexpr uint32_t kMaxNormalWaitMs = 5000;
constexpr std::array kCauseNames{"start", "seek", "stall"};

double ConvertToSeconds(uint64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

auto ListValidWaits(const google::protobuf::RepeatedPtrField<proto::Wait>& waits) {
  return waits | std::views::take(kMaxListedWaitCount) |
         std::views::filter([](const proto::Wait& wait) { return proto::Wait::Cause_IsValid(wait.cause()); });
}

}  // namespace

bool IsStalled(const proto::Experience& experience) {
  const proto::Wait& wait = experience.current_wait();
  return !experience.has_ended() && (wait.cause() == proto::Wait::STALL || wait.duration_ms() > kMaxNormalWaitMs);
}

void LogEndedStream(const proto::StreamExperience& stream, std::string_view title, ViewingEstimate estimate) {
  const proto::Experience& experience = stream.experience();
  Json waits = Json::array();
  for (const proto::Wait& wait : ListValidWaits(experience.listed_waits())) {
    waits.push_back({{"cause", kCauseNames.at(wait.cause())},
                     {"position_s", ConvertToSeconds(wait.position_ms())},
                     {"duration_s", ConvertToSeconds(wait.duration_ms())}});
  }
  const auto format_reported_time = [&](uint64_t milliseconds) {
    return estimate.covers_whole_stream ? Json() : Json(ConvertToSeconds(milliseconds));
  };
  const Json record = {{"stream_id", FormatId(StreamId{stream.stream_id()})},
                       {"account", stream.account()},
                       {"title", title},
                       {"end", experience.has_ended() ? "closed" : "lost"},
                       {"position_s", format_reported_time(experience.position_ms())},
                       {"watched_s", format_reported_time(experience.watched_ms())},
                       {"estimated_watched_s", ConvertToSeconds(estimate.watched_duration / 1ms)},
                       {"is_estimated", estimate.covers_whole_stream},
                       {"start_wait_s", ConvertToSeconds(experience.start_wait_ms())},
                       {"seek_count", experience.seek_count()},
                       {"max_seek_wait_s", ConvertToSeconds(experience.max_seek_wait_ms())},
                       {"stall_count", experience.stall_count()},
                       {"stalled_s", ConvertToSeconds(experience.stalled_ms())},
                       {"waits", std::move(waits)}};
  spdlog::info("stream_ended: {}", SerializeJson(record));
}

prometheus::Counter& GetRefusalCounter(prometheus::Registry& registry, const std::string& resource) {
  return prometheus::BuildCounter()
      .Name("stripecast_refusals_total")
      .Help("Refused requests, by the resource that was short.")
      .Register(registry)
      .Add({{"resource", resource}});
}

prometheus::Counter& GetStallCounter(prometheus::Registry& registry) {
  return GetCounter(registry, "stalls_total", "Buffer underruns that viewers have reported to this server.");
}

prometheus::Gauge& GetStalledViewerGauge(prometheus::Registry& registry) {
  return GetGauge(registry, "stalled_viewers", "Viewers that have stalled, or have waited 5 s for a start or seek.");
}

ExperienceMetrics::ExperienceMetrics(prometheus::Registry& registry) : stall_count_(GetStallCounter(registry)) {
  auto& family = prometheus::BuildHistogram()
                     .Name("stripecast_wait_seconds")
                     .Help("Ended waits that viewers have reported to this server.")
                     .Register(registry);
  const prometheus::Histogram::BucketBoundaries boundaries{0.1, 0.25, 0.5, 1, 2, 4, 10, 30};
  for (size_t cause = 0; cause < wait_seconds_.size(); ++cause) {
    wait_seconds_.at(cause) = &family.Add({{"cause", kCauseNames.at(cause)}}, boundaries);
  }
}

void ExperienceMetrics::AddReport(const proto::Experience& experience) const {
  stall_count_.Increment(std::min<uint32_t>(experience.new_stall_count(), kMaxListedWaitCount));
  for (const proto::Wait& wait : ListValidWaits(experience.ended_waits())) {
    wait_seconds_.at(wait.cause())->Observe(ConvertToSeconds(wait.duration_ms()));
  }
}

}  // namespace stripecast
