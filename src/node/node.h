#pragma once

#include <memory>

#include "auth/key_ring.h"
#include "io/cpu_meter.h"
#include "io/disk/disk.h"
#include "io/runtime.h"
#include "node/node_options.h"

namespace stripecast {

class Membership;

// A whole storage node. Destruction stops it at once, like a crash.
class Node {
 public:
  // Binds the listeners and starts recovery. `on_fatal_error` runs if the node cannot continue, for example on a disk
  // of another cluster. `unit_transport` is that of `options.unit_listen`. The referents must outlive the node.
  static Result<std::unique_ptr<Node>> Start(Runtime runtime, Transport& unit_transport, Disk& disk,
                                             const CpuMeter& cpu_meter, const KeyRing& keys, NodeOptions options,
                                             Callback<Error> on_fatal_error);
  virtual ~Node() = default;

  // Returns null during recovery.
  [[nodiscard]] virtual const Membership* GetMembership() const = 0;
};

}  // namespace stripecast
