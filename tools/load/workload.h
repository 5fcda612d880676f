#pragma once

#include <optional>
#include <vector>

#include "tools/load/library.h"
#include "tools/load/random.h"

namespace stripecast {

// What a scenario's event makes one viewer do.
struct ScriptedAction {
  enum class Kind : uint8_t { kSeek, kReconnect };
  Duration time;
  Kind kind;
  std::optional<Duration> seek_distance;  // Without it, a seek goes to a random position.
};

enum class PlayerKind : uint8_t { kLibrary, kHttpTuned, kHttpDefault };

// Returns the name of `kind` in scenario files and histories.
std::string_view GetPlayerName(PlayerKind kind);

// One of the viewers that are offered at once. Its sessions follow each other. Times count from the scenario's start.
struct ViewerPlan {
  uint64_t seed = 0;
  PlayerKind player = PlayerKind::kLibrary;
  Duration arrival_time{};
  bool starts_at_random_position = false;  // For the first session, like `title`.
  std::optional<uint32_t> title;
  bool is_slow = false;
  double downlink_mbit = 0;            // 0 is unlimited.
  std::vector<ScriptedAction> script;  // In time order.

  [[nodiscard]] bool HasReconnect() const;
};

// The mean number of each random action for each second of playback.
struct ActionRates {
  double seek = 0;
  double pause = 0;
  double leave = 0;

  [[nodiscard]] double GetTotal() const { return seek + pause + leave; }
};

// The viewers of a scenario. A plan depends only on the seed and the viewer's index, not on how viewers are sharded.
class Workload {
 public:
  explicit Workload(const nlohmann::json& scenario);

  [[nodiscard]] const Library& library() const { return library_; }
  [[nodiscard]] Duration duration() const { return duration_; }
  [[nodiscard]] const ActionRates& action_rates() const { return action_rates_; }
  [[nodiscard]] double abandon_fraction() const { return abandon_fraction_; }
  [[nodiscard]] bool has_accounts() const { return account_count_ > 0; }
  [[nodiscard]] uint32_t max_streams() const { return max_streams_; }  // 0 is unlimited.
  // Whether the checker needs the group of each stream of `plan`, to excuse stalls and resumes only in a failed group.
  [[nodiscard]] bool NeedsGroup(const ViewerPlan& plan) const;
  // Includes flash crowds.
  [[nodiscard]] const std::vector<ViewerPlan>& plans() const { return plans_; }

  // Draws a title index from the Zipf distribution.
  uint32_t ChooseTitle(LoadRandom& random) const;
  // Draws an account for a session of the viewer `plan_index`. Viewers share accounts only if there are fewer accounts
  // than viewers, and then evenly, so that no account has more than max_streams() sessions at once. A stream that
  // was not stopped still counts toward that limit, and the viewer's next one could displace another viewer's. So a
  // viewer that `has_unstopped_stream` in a shared account continues in an additional one.
  std::string ChooseAccount(size_t plan_index, bool has_unstopped_stream, LoadRandom& random) const;

 private:
  void RankTitles(double zipf_exponent, LoadRandom& random);
  // Adds `count` viewers like `first`, which arrive evenly over `period_s`.
  void AddViewers(const nlohmann::json& viewers, const ViewerPlan& first, uint32_t count, double period_s,
                  LoadRandom& random);
  void ApplyEvent(const nlohmann::json& viewers, const nlohmann::json& event, Duration time, LoadRandom& random);

  Library library_;
  Duration duration_;
  ActionRates action_rates_;
  double abandon_fraction_ = 0;
  uint64_t account_count_ = 0;
  uint32_t max_streams_ = 0;
  uint32_t group_count_ = 1;
  bool allows_stalls_ = false;
  std::vector<uint32_t> titles_by_rank_;  // Shuffled, so that the order of ingest says nothing about popularity.
  std::vector<double> cumulative_weights_;
  std::vector<ViewerPlan> plans_;
};

}  // namespace stripecast
