#include "tools/load/workload.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

namespace stripecast {
namespace {

// A slow viewer's downlink over the library's lowest bitrate.
constexpr double kSlowDownlinkRatio = 0.7;

// The multiples of the golden ratio cover [0, 1) evenly, so any range of viewers and any shard has the scenario's mix.
PlayerKind ChoosePlayer(const nlohmann::json& viewers, size_t plan_index) {
  const nlohmann::json fractions = viewers.value("players", nlohmann::json::object());
  double position = std::fmod(static_cast<double>(plan_index) * std::numbers::phi, 1);
  PlayerKind chosen = PlayerKind::kLibrary;
  for (const PlayerKind kind : {PlayerKind::kLibrary, PlayerKind::kHttpTuned, PlayerKind::kHttpDefault}) {
    const double fraction = fractions.value(std::string(GetPlayerName(kind)), 0.0);
    if (fraction > 0 && position >= 0) chosen = kind;
    position -= fraction;
  }
  return chosen;
}

}  // namespace

std::string_view GetPlayerName(PlayerKind kind) {
  constexpr std::array kNames = {"library", "http_tuned", "http_default"};
  return kNames.at(std::to_underlying(kind));
}

bool ViewerPlan::HasReconnect() const {
  return std::ranges::count(script, ScriptedAction::Kind::kReconnect, &ScriptedAction::kind) > 0;
}

Workload::Workload(const nlohmann::json& scenario)
    : library_(scenario), duration_(FromSeconds(scenario.at("duration_s"))) {
  const nlohmann::json& viewers = scenario.at("viewers");
  action_rates_ = {.seek = viewers.at("seeks_per_minute").get<double>() / 60,
                   .pause = viewers.at("pauses_per_minute").get<double>() / 60,
                   .leave = 1 / viewers.at("session_mean_s").get<double>()};
  abandon_fraction_ = viewers.value("abandon_fraction", 0.0);
  account_count_ = viewers.value("accounts", uint64_t{0});
  max_streams_ = viewers.value("max_streams", 0U);
  using Pointer = nlohmann::json::json_pointer;
  group_count_ = scenario.value(Pointer("/cluster/groups"), 1U);
  allows_stalls_ = scenario.value(Pointer("/expect/stalls_allowed"), false);
  LoadRandom random(~scenario.at("seed").get<uint64_t>());
  RankTitles(viewers.at("zipf_exponent"), random);
  AddViewers(viewers, {.starts_at_random_position = true}, viewers.at("count"), viewers.at("ramp_s"), random);

  std::multimap<Duration, nlohmann::json> events;
  for (const nlohmann::json& event : scenario.value("events", nlohmann::json::array())) {
    for (int index = 0; index < event.value("repeat", 1); ++index) {
      events.emplace(FromSeconds(event.at("at_s").get<double>() + (index * event.value("every_s", 0.0))), event);
    }
  }
  for (const auto& [time, event] : events) ApplyEvent(viewers, event, time, random);
}

bool Workload::NeedsGroup(const ViewerPlan& plan) const {
  return group_count_ > 1 && (allows_stalls_ || plan.HasReconnect());
}

std::string Workload::ChooseAccount(size_t plan_index, bool has_unstopped_stream, LoadRandom& random) const {
  const bool shares_limit = max_streams_ > 0 && account_count_ < plans_.size();
  if (!has_accounts() || (shares_limit && has_unstopped_stream)) return fmt::format("viewer-{}", plan_index);
  if (account_count_ <= plans_.size()) return fmt::format("account-{}", plan_index % account_count_);
  const uint64_t choice_count = ((account_count_ - plan_index - 1) / plans_.size()) + 1;
  return fmt::format("account-{}", plan_index + (random.GenerateBits() % choice_count * plans_.size()));
}

uint32_t Workload::ChooseTitle(LoadRandom& random) const {
  const auto rank =
      std::ranges::lower_bound(cumulative_weights_, random.GenerateUniform() * cumulative_weights_.back());
  return titles_by_rank_[rank - cumulative_weights_.begin()];
}

void Workload::RankTitles(double zipf_exponent, LoadRandom& random) {
  double total_weight = 0;
  for (uint32_t rank = 0; rank < library_.title_count(); ++rank) {
    cumulative_weights_.push_back(total_weight += std::pow(rank + 1, -zipf_exponent));
    titles_by_rank_.push_back(rank);
    std::swap(titles_by_rank_.back(), titles_by_rank_[random.GenerateIndex(rank + 1)]);
  }
}

void Workload::AddViewers(const nlohmann::json& viewers, const ViewerPlan& first, uint32_t count, double period_s,
                          LoadRandom& random) {
  for (uint32_t index = 0; index < count; ++index) {
    ViewerPlan& plan = plans_.emplace_back(first);
    plan.seed = random.GenerateBits();
    plan.player = ChoosePlayer(viewers, plans_.size() - 1);
    plan.arrival_time += FromSeconds(period_s * (index + random.GenerateUniform()) / count);
    plan.is_slow = random.GenerateUniform() < viewers.at("slow_fraction").get<double>();
    plan.downlink_mbit =
        plan.is_slow ? kSlowDownlinkRatio * library_.min_bitrate_mbit() : viewers.value("downlink_mbit", 0.0);
  }
}

void Workload::ApplyEvent(const nlohmann::json& viewers, const nlohmann::json& event, Duration time,
                          LoadRandom& random) {
  const std::string action = event.at("action");
  const double period_s = event.value("over_s", 0.0);
  if (action == "flash_crowd") {
    ViewerPlan first = {.arrival_time = time};
    if (event.contains("title_rank")) first.title = titles_by_rank_.at(event.at("title_rank").get<size_t>() - 1);
    AddViewers(viewers, first, event.at("count"), period_s, random);
  } else if (action == "seek_burst" || action == "reconnect") {
    const auto kind = action == "reconnect" ? ScriptedAction::Kind::kReconnect : ScriptedAction::Kind::kSeek;
    const double fraction = event.at("fraction");
    const auto seek_distance =
        event.contains("forward_s") ? std::optional(FromSeconds(event.at("forward_s"))) : std::nullopt;
    for (ViewerPlan& plan : plans_) {
      if (random.GenerateUniform() >= fraction) continue;
      const Duration action_time = time + FromSeconds(period_s * random.GenerateUniform());
      plan.script.insert(std::ranges::upper_bound(plan.script, action_time, {}, &ScriptedAction::time),
                         {action_time, kind, seek_distance});
    }
  }
}

}  // namespace stripecast
