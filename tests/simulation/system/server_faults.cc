#include "tests/simulation/system/server_faults.h"

#include <spdlog/spdlog.h>

namespace stripecast {
namespace {

Callback<> Kill(SimulatedWorld& /*world*/, SimulatedServer& server) {
  server.Kill();
  return [&] { server.Start(); };
}

Callback<> CutPower(SimulatedWorld& /*world*/, SimulatedServer& server) {
  server.CutPower();
  return [&] { server.Start(); };
}

Callback<> Pause(SimulatedWorld& /*world*/, SimulatedServer& server) {
  server.SetPaused(true);
  return [&] { server.SetPaused(false); };
}

void TogglePause(SimulatedWorld& world, SimulatedServer& server, const Lifetime& lifetime, bool is_paused) {
  spdlog::info("{} is {}", server.host().name, is_paused ? "paused" : "running");
  server.SetPaused(is_paused);
  world.Schedule(world.random().DrawDuration(200ms, 4s),
                 lifetime.Bind([&, is_paused] { TogglePause(world, server, lifetime, !is_paused); }));
}

Callback<> PauseRepeatedly(SimulatedWorld& world, SimulatedServer& server) {
  auto lifetime = std::make_unique<Lifetime>();
  TogglePause(world, server, *lifetime, true);
  return [&, lifetime = std::move(lifetime)] { server.SetPaused(false); };
}

Callback<> Partition(SimulatedWorld& world, SimulatedServer& server) {
  constexpr std::array kNamePrefixes{"", "node", "headend", "viewer"};
  constexpr std::array kDirections{Direction::kOutbound, Direction::kInbound, Direction::kBoth};
  Random& random = world.random();
  std::vector<SimulatedHost*> peers = ListHosts(world, random.DrawElement(kNamePrefixes));
  if (random.DrawBoolean(0.3)) std::erase_if(peers, [&](auto) { return random.DrawBoolean(); });
  return PartitionHost(server.host(), peers, random.DrawElement(kDirections));
}

// Divides `rate` until it is between `min_rate` and 256 times as much.
Callback<> ReduceRate(double& rate, double min_rate, Random& random) {
  const double divisor = rate / min_rate / (1 << random.DrawInteger(0, 8));
  rate /= divisor;
  spdlog::info("the rate is {}", rate);
  return [&rate, divisor] { rate *= divisor; };
}

Callback<> ThrottleLink(SimulatedWorld& world, SimulatedServer& server) {
  return ReduceRate(server.host().link_mbit, 0.02, world.random());
}

Callback<> ThrottleDisk(SimulatedWorld& world, SimulatedServer& server) {
  return ReduceRate(server.host().disk_mib_s, 0.004, world.random());
}

Callback<> FillDisk(SimulatedWorld& /*world*/, SimulatedServer& server) {
  SimulatedFileSystem& files = server.host().file_system;
  files.SetCapacity(0);
  return [&] { files.SetCapacity(SimulatedFileSystem::kDefaultCapacity); };
}

Callback<> MakeDiskReadOnly(SimulatedWorld& /*world*/, SimulatedServer& server) {
  server.host().file_system.SetReadOnly(true);
  return [&] { server.host().file_system.SetReadOnly(false); };
}

// The copy takes the slot if the original fails meanwhile, and what it has acknowledged is then lost with it.
Callback<> StartCopy(SimulatedWorld& /*world*/, SimulatedServer& server) {
  SimulatedServer& copy = server.CreateCopy();
  copy.Start();
  return [&copy] { copy.Kill(); };
}

Callback<> EraseDisk(SimulatedWorld& world, SimulatedServer& server) {
  Callback<> restart = CutPower(world, server);
  server.host().file_system = {};
  return restart;
}

Callback<> RestoreOldDisk(SimulatedWorld& /*world*/, SimulatedServer& server) {
  return [&, snapshot = server.host().file_system.CreateSnapshot()] {
    server.CutPower();
    server.host().file_system = snapshot;
    server.Start();
  };
}

Callback<> CorruptReplicas(SimulatedWorld& world, SimulatedServer& server) {
  SimulatedFileSystem& files = server.host().file_system;
  for (const FileInfo& file : files.ListDirectory("replicas").value_or(std::vector<FileInfo>())) {
    while (file.size > 0 && world.random().DrawBoolean(0.7)) {
      spdlog::info("corrupting {}", file.name);
      files.CorruptByte("replicas/" + file.name, world.random().DrawInteger(0, file.size - 1));
    }
  }
  return [] {};
}

}  // namespace

std::span<const ServerFault> GetTransientFaults() {
  static constexpr auto kFaults = std::to_array<ServerFault>({{"kill", Kill},
                                                              {"power loss", CutPower},
                                                              {"pause", Pause},
                                                              {"repeated pauses", PauseRepeatedly},
                                                              {"partition", Partition},
                                                              {"partition", Partition},
                                                              {"slow link", ThrottleLink},
                                                              {"slow disk", ThrottleDisk},
                                                              {"full disk", FillDisk},
                                                              {"read-only disk", MakeDiskReadOnly}});
  return kFaults;
}

std::span<const ServerFault> GetDataFaults() {
  static constexpr auto kFaults = std::to_array<ServerFault>({{"empty disk", EraseDisk},
                                                              {"stale disk", RestoreOldDisk},
                                                              {"copied disk", StartCopy},
                                                              {"corruption", CorruptReplicas}});
  return kFaults;
}

std::vector<SimulatedHost*> ListHosts(SimulatedWorld& world, std::string_view name_prefix) {
  std::vector<SimulatedHost*> hosts;
  for (auto& [name, host] : world.hosts()) {
    if (name.starts_with(name_prefix)) hosts.push_back(&host);
  }
  return hosts;
}

Callback<> PartitionHost(SimulatedHost& host, const std::vector<SimulatedHost*>& peers, Direction direction) {
  std::vector<std::pair<SimulatedHost*, SimulatedHost*>> paths;
  std::string peer_names;
  for (SimulatedHost* peer : peers) {
    if (peer == &host) continue;
    peer_names += " " + peer->name;
    if (direction != Direction::kInbound) paths.emplace_back(&host, peer);
    if (direction != Direction::kOutbound) paths.emplace_back(peer, &host);
  }
  spdlog::info("{} loses packets {}{}", host.name,
               std::array{"to", "from", "to and from"}.at(std::to_underlying(direction)), peer_names);
  for (const auto& [source, destination] : paths) source->blocked_destinations.insert(destination->name);
  return [paths] {
    for (const auto& [source, destination] : paths) source->blocked_destinations.extract(destination->name);
  };
}

}  // namespace stripecast
