#pragma once

#include <cstdint>
#include <string>

#include "erasure/stripe_map.h"
#include "headend/admission/admission_options.h"
#include "headend/catalog/catalog_options.h"
#include "io/net/address_syntax.h"
#include "metadata/etcd_store.h"

namespace stripecast {

// The settings of a head-end. VisitFields names the keys of its configuration file.
struct HeadendOptions {
  std::string name;                       // Stable across restarts; unique in the cluster.
  std::string machine;                    // A rolling restart takes the processes of one machine together.
  std::string listen = "127.0.0.1:7400";  // Nodes and other head-ends.
  std::string http_listen = "127.0.0.1:7401";
  std::string advertise_host;  // Replaces the host of both addresses in what others are given.
  uint32_t group_size = 8;     // Both are for new groups.
  uint32_t parity_count = 1;
  // The faults that admission reserves for in a group that this head-end forms or takes over; 0 means its parity_count.
  uint32_t reserved_faults = 0;
  Duration spare_delay = 15s;  // How long a slot is suspected before a spare takes it.
  // Replaces a shorter spare_delay while the holder's whole machine is down and the group survives another fault.
  Duration machine_spare_delay = 300s;
  EtcdOptions etcd;
  AdmissionOptions admission;
  CatalogOptions catalog;
  int64_t process_id = 0;           // Set by the program, for status output.
  std::string url_scheme = "http";  // Likewise.

  void VisitFields(auto&& visit) {
    visit("name", name);
    visit("machine", machine);
    visit("listen", listen, kListenSyntax);
    visit("http_listen", http_listen, kListenSyntax);
    visit("advertise_host", advertise_host, kHostSyntax);
    visit("group_size", group_size, kMinGroupSize, kMaxGroupSize);
    visit("parity_count", parity_count, 1, kMaxParityCount);
    visit("reserved_faults", reserved_faults, 0, kMaxParityCount);
    visit("spare_delay_s", spare_delay);
    visit("machine_spare_delay_s", machine_spare_delay);
    visit("etcd", etcd);
    visit("admission", admission);
    visit("catalog", catalog);
  }
};

}  // namespace stripecast
