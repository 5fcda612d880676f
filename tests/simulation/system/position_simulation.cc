#include "tests/simulation/system/position_simulation.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "tests/simulation/system/invariant.h"
#include "tests/simulation/system/move_faults.h"
#include "tests/simulation/system/server_faults.h"
#include "tests/simulation/system/simulated_gateway.h"

namespace stripecast {
namespace {

constexpr int kUnitCount = 100;
constexpr int kPlayerCount = 6;
constexpr int kFaultCount = 2;
// Head-ends have noticed an outage by then.
constexpr Duration kDetectionTime = 6s;
// Owners have recovered their groups and repeated their copies by then.
constexpr Duration kSettleTime = 15s;
constexpr Duration kMaxRecoveryTime = 5min;

ClusterPlan DrawPlan(Random& random) {
  ClusterPlan plan;
  plan.group_count = random.DrawInteger(2, 4);
  plan.headend_count = random.DrawInteger(1, 2);
  plan.headend.group_size = random.DrawInteger(3, 5);
  plan.node.link_mbit = 1000;
  return plan;
}

// The only stream of one account. A request that failed may or may not have taken effect.
struct Player {
  [[nodiscard]] StreamId GetStreamId() const { return StreamId{playbacks.back().stream_id()}; }

  proto::LinkClaims link;
  std::vector<proto::PlaybackClaims> playbacks;  // The last one reports.
  uint64_t sequence = 0;
  std::set<int64_t> positions_s{0};      // An exact answer has one of these.
  std::set<int64_t> all_positions_s{0};  // A stale one has one of these.
  bool may_be_resumed = false;           // By a request that failed.
  bool has_stopped = false;
  bool may_be_revoked = false;
  bool is_revoked = false;
};

// Sends one request at a time, so each method runs the simulation.
class PositionSimulation {
 public:
  explicit PositionSimulation(SimulatedWorld& world) : world_(world) {
    for (const char* name : {"gateway-0", "gateway-1"}) gateways_.emplace_back(cluster_, name, 1000);
    const SyntheticTitle title = CreateRendition(/*unit_length=*/2000, kUnitCount);
    const IngestRequest request{.name = "film", .renditions = {[&title] { return title.CreateSource(); }}};
    const auto titles = TitleClient::Create(process_.runtime(), *client_, cluster_.token());
    RequireSuccess(world_.Await<IngestResult>([&](auto done) { titles->IngestTitle(request, done); }),
                   "Liveness: an ingest into a healthy cluster");
    PrepareReplicas(cluster_, *client_, "film", static_cast<int>(cluster_.group_count()));
    for (int index = 0; index < kPlayerCount; ++index) AddPlayer();
    CheckInvariant(!players_.empty(), "Liveness: no playback starts in a healthy cluster");
  }

  void RunFault() {
    RunActions(/*has_headend=*/true);
    const uint64_t kind = random_.DrawInteger(0, 2);
    Callback<> end_fault = kind == 0 ? FailHeadends() : (kind == 1 ? FailGroup(DrawGroup()) : CutOffGroup(DrawGroup()));
    world_.RunFor(random_.DrawDuration({}, kDetectionTime));
    RunActions(/*has_headend=*/kind != 0);
    world_.RunFor(random_.DrawDuration({}, 40s));
    end_fault();
    for (GroupIndex group = 0; group < cluster_.group_count(); ++group) {
      bool has_recovered = false;
      cluster_.WaitForGroupStatus(
          group, [](const Json& status) { return status.at("redundancy") == "full"; }, [&] { has_recovered = true; });
      CheckInvariant(world_.RunUntil([&] { return has_recovered; }, kMaxRecoveryTime),
                     "Rebuild: a group did not regain full redundancy");
    }
    world_.RunFor(kSettleTime);
  }

  void LoseGroup() {
    for (Player& player : players_) {
      if (!player.has_stopped && random_.DrawBoolean(0.5)) SendReport(player);
    }
    world_.RunFor(3s);
    const GroupIndex group = DrawGroup();
    FailGroup(group);
    world_.RunFor(kSettleTime);
    RequireSuccess(CallApi("POST", fmt::format("/v1/groups/{}/abandon", group)), "Liveness: an abandonment");
    world_.RunFor(kSettleTime);
    for (Player& player : players_) {
      // The shard has had the time to copy each acknowledged report.
      player.all_positions_s = player.positions_s;
      const bool must_resume = player.has_stopped && !player.may_be_revoked;
      if (!must_resume) RequireSuccess(ListPosition(player), "Isolation: a listing after an abandonment");
      const Result<> resumed = ResumeStream(player, /*allows_stale_position=*/player.is_revoked);
      if (must_resume) RequireSuccess(resumed, "Position: the resume of a stopped stream");
    }
  }

 private:
  GroupIndex DrawGroup() { return random_.DrawInteger(0, cluster_.group_count() - 1); }
  SimulatedGateway& DrawGateway() { return gateways_.at(random_.DrawInteger(0, gateways_.size() - 1)); }

  Callback<> FailHeadends() {
    spdlog::info("fault: kill of all head-ends");
    const std::vector<SimulatedServer*> headends = cluster_.ListServers("headend");
    std::ranges::for_each(headends, &SimulatedServer::Kill);
    return [headends] { std::ranges::for_each(headends, &SimulatedServer::Start); };
  }

  Callback<> FailGroup(GroupIndex group) {
    spdlog::info("fault: kill of group {}", group);
    const std::vector<SimulatedServer*> nodes = cluster_.ListSlotHolders(group);
    std::ranges::for_each(nodes, &SimulatedServer::Kill);
    return [nodes] { std::ranges::for_each(nodes, &SimulatedServer::Start); };
  }

  // The head-ends lose the group, and so may the first gateway. The second one keeps it, and may lose all else.
  Callback<> CutOffGroup(GroupIndex group) {
    spdlog::info("fault: partition of group {}", group);
    std::vector<SimulatedHost*> inner_hosts;
    for (SimulatedServer* node : cluster_.ListSlotHolders(group)) inner_hosts.push_back(&node->host());
    std::vector<SimulatedHost*> outer_hosts = ListHosts(world_, "headend");
    if (random_.DrawBoolean(0.7)) outer_hosts.push_back(&gateways_[0].process.host());
    if (random_.DrawBoolean()) {
      std::ranges::copy_if(ListHosts(world_, "node"), std::back_inserter(outer_hosts),
                           [&](SimulatedHost* host) { return std::ranges::count(inner_hosts, host) == 0; });
      inner_hosts.push_back(&gateways_[1].process.host());
    }
    std::vector<Callback<>> heal_callbacks;
    for (SimulatedHost* host : inner_hosts)
      heal_callbacks.push_back(PartitionHost(*host, outer_hosts, Direction::kBoth));
    is_partitioned_ = true;
    return [this, heal_callbacks = std::move(heal_callbacks)]() mutable {
      for (Callback<>& heal : heal_callbacks) heal();
      is_partitioned_ = false;
    };
  }

  void RunActions(bool has_headend) {
    for (uint64_t count = random_.DrawInteger(4, 20); count > 0; --count) {
      world_.RunFor(random_.DrawDuration({}, 1s));
      Player& player = players_.at(random_.DrawInteger(0, players_.size() - 1));
      const uint64_t choice = has_headend ? random_.DrawInteger(0, 99) : 0;
      if (choice < 55) {
        SendReport(player);
      } else if (choice < 75) {
        std::ignore = ResumeStream(player, /*allows_stale_position=*/random_.DrawBoolean());
      } else if (choice < 85) {
        std::ignore = ListPosition(player);
      } else if (choice < 93) {
        RevokeStream(player);
      } else {
        AddPlayer();
      }
    }
  }

  Result<Json> CallApi(const char* method, const std::string& target) {
    auto response = world_.Await<Json>([&](auto done) { client_->Call({method, target}, done); });
    spdlog::info("{} {}: {}", method, target, response ? response->dump() : response.error().message);
    return response;
  }

  // Returns the position at which the playback starts.
  Result<int64_t> StartPlayback(Player& player, StreamId resumed_id, bool allows_stale_position) {
    SimulatedGateway& gateway = DrawGateway();
    const StartOptions options{.is_aborted = MakeOpenConnection(), .allows_stale_position = allows_stale_position};
    const auto position_s = world_.Await<int64_t>([&](auto done) {
      gateway.starter.StartPlayback(
          player.link, resumed_id, options, [&player, done](const Retryable<StartedPlayback>& started) mutable {
            if (!started) return done(std::unexpected<Error>(started.error()));
            AddSegmentIndexes(started->files.presentation(), player.playbacks.emplace_back(started->claims));
            done(started->presentation_time / 1s);
          });
    });
    spdlog::info("{}: start of stream {} at {} with allows_stale_position={}: {}", player.link.account(),
                 FormatId(resumed_id), gateway.process.host().name, allows_stale_position,
                 position_s ? std::to_string(*position_s) : position_s.error().message);
    return position_s;
  }

  void AddPlayer() {
    Player player;
    player.link.set_link_id(++last_link_id_);
    player.link.set_title("film");
    player.link.set_account(fmt::format("customer-{}", last_link_id_));
    player.link.set_expiry_unix_s((process_.loop().GetWallTime() + 24h).time_since_epoch() / 1s);
    if (StartPlayback(player, StreamId{}, /*allows_stale_position=*/false)) players_.push_back(std::move(player));
  }

  static void CheckPosition(const Player& player, int64_t position_s, bool is_stale, std::string_view source) {
    const std::set<int64_t>& expected = is_stale ? player.all_positions_s : player.positions_s;
    CheckInvariant(expected.contains(position_s), "Position: {} of stream {} has {} s{}; expected one of {}", source,
                   FormatId(player.GetStreamId()), position_s, is_stale ? " as stale" : "", fmt::join(expected, ", "));
  }

  // Seeks, and then plays, pauses or stops.
  void SendReport(Player& player) {
    if (player.may_be_resumed || player.is_revoked) return;
    SimulatedGateway& gateway = DrawGateway();
    const auto position_s = static_cast<int64_t>(2 * random_.DrawInteger(0, kUnitCount - 1));
    const PlayerReport report{.presentation_time = position_s * 1s,
                              .state = static_cast<PlayerState>(random_.DrawInteger(0, 2)),
                              .viewing_state = ViewingState::kSeeking,
                              .sequence = ++player.sequence,
                              .receive_time = gateway.process.loop().Now(),
                              .is_aborted = MakeOpenConnection()};
    // A gateway does not wait for a report that repeats its previous one.
    if (!player.all_positions_s.insert(position_s).second) return;
    const Result<> stored = world_.Await([&](auto done) {
      gateway.process.loop().Post(
          [&, done] { gateway.playbacks.GetPlayback(player.playbacks.back()).ReportPosition(report, done); });
    });
    spdlog::info("{}: report of {} s with state {} at {}: {}", player.link.account(), position_s,
                 std::to_underlying(report.state), gateway.process.host().name,
                 stored ? "acknowledged" : stored.error().message);
    if (stored) player.positions_s.clear();
    player.positions_s.insert(position_s);
    // The other gateway may have moved the stream, and then keeps its reservation for a while.
    player.has_stopped = stored && report.state == PlayerState::kStopped && !is_partitioned_;
  }

  Result<> ResumeStream(Player& player, bool allows_stale_position) {
    const Result<int64_t> position_s = StartPlayback(player, player.GetStreamId(), allows_stale_position);
    CheckInvariant(!position_s || !player.is_revoked, "Access: revoked stream {} was resumed",
                   FormatId(player.GetStreamId()));
    if (position_s) CheckPosition(player, *position_s, allows_stale_position, "a resume");
    if (position_s) player.positions_s.insert(*position_s);
    if (!position_s && allows_stale_position) player.positions_s = player.all_positions_s;
    player.may_be_resumed = !position_s;
    player.has_stopped = false;
    return position_s ? Result<>() : ForwardError(position_s);
  }

  Result<> ListPosition(const Player& player) {
    const auto response = CallApi("GET", fmt::format("/v1/accounts/{}/positions", player.link.account()));
    if (!response) return ForwardError(response);
    const Json& streams = response->at("streams");
    CheckInvariant(streams.size() == 1, "Position: a listing omits stream {}", FormatId(player.GetStreamId()));
    CheckPosition(player, streams[0].at("position_s"), streams[0].at("is_stale"), "a listing");
    CheckInvariant(!player.is_revoked || streams[0].at("state") == "revoked",
                   "Access: stream {} is not listed as revoked", FormatId(player.GetStreamId()));
    return {};
  }

  void RevokeStream(Player& player) {
    player.may_be_revoked = true;
    const std::string target = random_.DrawBoolean() ? fmt::format("/v1/accounts/{}/streams", player.link.account())
                                                     : fmt::format("/v1/streams/{}", FormatId(player.GetStreamId()));
    if (!CallApi("DELETE", target)) return;
    player.is_revoked = true;
    for (SimulatedGateway& gateway : gateways_) {
      for (const proto::PlaybackClaims& claims : player.playbacks) {
        RequestSegment(
            gateway, claims, 0, 0, [id = player.GetStreamId(), &loop = process_.loop()](const auto& segment) {
              // A coroutine calls this, and cannot pass an exception on.
              if (segment)
                loop.Post([id] { CheckInvariant(false, "Access: revoked stream {} got a segment", FormatId(id)); });
            });
      }
    }
  }

  SimulatedWorld& world_;
  Random& random_ = world_.random();
  SimulatedCluster cluster_{world_, DrawPlan(random_)};
  SimulatedProcess process_{world_, "backend"};
  std::unique_ptr<HeadendClient> client_ = cluster_.CreateClient(process_);
  std::deque<SimulatedGateway> gateways_;
  std::deque<Player> players_;
  uint64_t last_link_id_ = 0;
  bool is_partitioned_ = false;
};

}  // namespace

void RunPositionPhases(SimulatedWorld& world) {
  PositionSimulation simulation(world);
  for (int index = 0; index < kFaultCount; ++index) simulation.RunFault();
  simulation.LoseGroup();
}

}  // namespace stripecast
