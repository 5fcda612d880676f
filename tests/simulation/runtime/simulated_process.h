#pragma once

#include "io/runtime.h"
#include "tests/simulation/runtime/simulated_cpu_meter.h"
#include "tests/simulation/runtime/simulated_disk.h"
#include "tests/simulation/runtime/simulated_transport.h"

namespace stripecast {

// The Runtime and Disk of one process; the counterpart of SystemRuntime.
//
//   SimulatedWorld world(seed);
//   SimulatedProcess process(world, "node-0");
//   auto server = RpcServer::Listen(process.runtime(), "node-0:7000", keys);
//   world.RunFor(10s);
//
// To crash and restart it: call Kill or CutPower, destroy its components, destroy it, and create another on the host.
class SimulatedProcess {
 public:
  // Powers the host on.
  SimulatedProcess(SimulatedWorld& world, const std::string& host_name) : loop_(world, world.GetHost(host_name)) {
    host().is_powered = true;
  }
  ~SimulatedProcess() { Kill(); }

  Runtime runtime() { return {loop_, transport_, metrics_, deleter_}; }
  SimulatedLoop& loop() { return loop_; }
  Disk& disk() { return *disk_; }
  const CpuMeter& cpu_meter() { return cpu_meter_; }
  SimulatedHost& host() { return loop_.host(); }

  // As with SIGSTOP: the clock advances and the kernel still accepts connections and data.
  void SetPaused(bool is_paused) { loop_.SetPaused(is_paused); }
  // As with SIGKILL: peers see the connections close when the components are destroyed, and unsynced writes survive.
  void Kill() { loop_.Kill(); }
  // Peers see only silence, and unsynced writes may be lost or torn.
  void CutPower() {
    Kill();
    host().is_powered = false;
    host().file_system.LoseUnsyncedData(loop_.world().random());
  }

 private:
  prometheus::Registry metrics_;
  SimulatedLoop loop_;
  SimulatedCpuMeter cpu_meter_{loop_};
  SimulatedTransport transport_{loop_};
  std::unique_ptr<Disk> disk_ = CreateSimulatedDisk(loop_);
  DeferredDeleter deleter_{loop_};
};

}  // namespace stripecast
