#pragma once

#include <prometheus/histogram.h>

#include <array>

#include "base/metrics.h"
#include "base/time.h"
#include "protocol/experience.pb.h"

namespace stripecast {

inline constexpr int kMaxListedWaitCount = 16;
// A viewer reports at least this often, and whenever a wait begins or ends.
inline constexpr Duration kExperienceInterval = 10s;
inline constexpr Duration kExperiencePollInterval = 1s;
// A viewer is lost after this many polls without a report, which allows for two lost reports and a reconnect.
inline constexpr uint32_t kMaxSilentPollCount = 4 * kExperienceInterval / kExperiencePollInterval;

// Returns whether the viewer has stalled, or has waited over 5 s for a start or seek.
bool IsStalled(const proto::Experience& experience);

// What a gateway has inferred from a player's requests before its first report.
struct ViewingEstimate {
  Duration watched_duration{};  // Not part of Experience.watched_ms.
  bool covers_whole_stream = false;
};

// Logs the record "stream_ended", which docs/monitoring.md describes.
void LogEndedStream(const proto::StreamExperience& stream, std::string_view title, ViewingEstimate estimate = {});

prometheus::Counter& GetRefusalCounter(prometheus::Registry& registry, const std::string& resource);
prometheus::Counter& GetStallCounter(prometheus::Registry& registry);
prometheus::Gauge& GetStalledViewerGauge(prometheus::Registry& registry);

// Exports the stalls and waits that viewers report. Thread-safe.
class ExperienceMetrics {
 public:
  explicit ExperienceMetrics(prometheus::Registry& registry);

  // Each report must be added once in the whole cluster. It may come from an untrusted viewer.
  void AddReport(const proto::Experience& experience) const;

 private:
  prometheus::Counter& stall_count_;
  std::array<prometheus::Histogram*, proto::Wait::Cause_ARRAYSIZE> wait_seconds_{};  // By cause.
};

}  // namespace stripecast
