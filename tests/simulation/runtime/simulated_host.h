#pragma once

#include <map>
#include <set>
#include <string>

#include "tests/simulation/runtime/file_system.h"
#include "tests/simulation/runtime/simulated_cpu.h"
#include "tests/simulation/runtime/simulated_link.h"

namespace stripecast {

class SimulatedSocket;

// A machine: what outlives its processes. Change the fields at any time to inject a fault; the clock's fields apply to
// processes that start later.
struct SimulatedHost {
  [[nodiscard]] bool CanSendTo(const SimulatedHost& other) const {
    return is_powered && other.is_powered && !blocked_destinations.contains(other.name);
  }

  // Up to 500 parts per million of drift, and a minute of wall clock error.
  void DrawClockError(Random& random) {
    clock_rate = 0.9995 + (1e-6 * static_cast<double>(random.DrawInteger(0, 1000)));
    wall_clock_error = random.DrawDuration(-1min, 1min);
  }

  std::string name;
  bool is_powered = true;

  double clock_rate = 1;
  Duration wall_clock_error{};

  double link_mbit = 1000;  // In each direction.
  QueueOptions queue;
  bool reports_local_drops = true;  // False as under fq_codel, whose drops look like losses on the path.
  double loss_rate = 0;             // Of the packets from and to this host.
  SimulatedHost* router = nullptr;  // Packets for this host first cross its link, which other hosts may share.
  size_t max_unsent_length = size_t{128} << 10;
  size_t receive_window = size_t{512} << 10;
  // A packet's one-way delay is the sum of both hosts' delays, plus a random part of their jitters.
  Duration network_delay = 50us;
  Duration network_jitter = 50us;
  std::multiset<std::string> blocked_destinations;  // Packets from this host to these hosts are dropped.

  CpuCosts cpu_costs;
  CpuQuota* cpu_quota = nullptr;

  double disk_mib_s = 500;
  Duration disk_read_overhead{};  // The time that each read occupies the disk besides its transfer.
  Duration max_disk_latency = 1ms;
  bool has_transient_read_errors = false;  // As when a process has no file descriptor left.
  SimulatedFileSystem file_system;

  // State of the network model.
  int send_limit_count = 0;  // The calls of SetMaxSendRate that have set a limit.
  SimulatedLink egress{link_mbit, queue};
  SimulatedLink ingress{link_mbit, queue};
  std::map<uint32_t, Callback<std::shared_ptr<SimulatedSocket>>> listeners;  // By port.
};

// A simulator with hosts. An address is "<host name>:<port>".
class SimulatedWorld : public Simulator {
 public:
  using Simulator::Simulator;

  // Creates the host on first use.
  SimulatedHost& GetHost(const std::string& name) {
    SimulatedHost& host = hosts_[name];
    host.name = name;
    return host;
  }
  std::map<std::string, SimulatedHost>& hosts() { return hosts_; }

  std::string_view running_host_name;  // Of the process whose callback is running, for logs.

 private:
  std::map<std::string, SimulatedHost> hosts_;
};

}  // namespace stripecast
