// Reads a plan as JSON from standard input, plays its HLS URLs on one thread, and prints what the viewers observed.
// The plan has "server", "ca_file", "ramp_s", "duration_s", "is_greedy" and "viewers", each with "title" and "path".

#include <deque>
#include <iostream>

#include "io/system_runtime.h"
#include "protocol/api_error.h"
#include "tools/hls_load/hls_viewer.h"

namespace stripecast {
namespace {

Json RunPlan(const Json& plan) {
  const auto system = SystemRuntime::Create({.ca_file = plan.at("ca_file")}).value();
  const Duration duration = FromSeconds(plan.at("duration_s"));
  const TimePoint start_time = system->GetRuntime().loop.Now();
  LoadTally tally;
  std::deque<HlsViewer> viewers;
  for (const Json& viewer : plan.at("viewers")) {
    const Duration delay = FromSeconds(plan.at("ramp_s")) * std::ssize(viewers) / std::ssize(plan.at("viewers"));
    viewers.emplace_back(system->GetRuntime(),
                         HlsViewer::Options{plan.at("server"), viewer.at("title"), viewer.at("path"), delay,
                                            duration - delay, plan.at("is_greedy")},
                         tally);
  }
  const auto end_timer = system->GetRuntime().loop.CreateTimer([&] { system->Stop(); });
  end_timer->StartAfter(duration);
  system->Run();
  for (HlsViewer& viewer : viewers) viewer.CheckBuffer();
  return {{"started_viewer_count", tally.started_viewer_count},
          {"stall_count", tally.stall_count},
          {"failed_request_count", tally.failed_request_count},
          {"mismatched_segment_count", tally.mismatched_segment_count},
          {"byte_count", tally.byte_count},
          {"min_slack_and_time_s", {ToSeconds(tally.min_slack.first), ToSeconds(tally.min_slack.second - start_time)}},
          {"max_start_wait_s", ToSeconds(tally.max_start_wait)}};
}

}  // namespace
}  // namespace stripecast

int main() { std::cout << stripecast::RunPlan(stripecast::Json::parse(std::cin)) << '\n'; }
