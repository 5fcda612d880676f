#pragma once

#include <absl/strings/escaping.h>

#include <string>

namespace stripecast {

// A CatalogStamp in the encoding of version 0.3.0, with a drain, a running rebalance, a preparation, two retired nodes
// and a spare's mount point. `protoc --decode_raw` shows its fields.
inline std::string GetStampOfVersion030() {
  return absl::HexStringToBytes(
      "0802120b09030000000000000010041a160801114d0000000000000020024203683a31486550011a0b0802114e0000000000"
      "000020032a100500000000000000060000000000000030663a120a01611105000000000000002068280130093a160a016211"
      "08000000000000001a042f6d6e74280230034067");
}

}  // namespace stripecast
