#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "io/net/address_syntax.h"

namespace stripecast {

struct DeliveryOptions {
  // Just below multiples of the largest offloaded TCP segment, so that a slice needs no extra small packet.
  uint32_t slice_kib = 508;       // Of units sent to viewers.
  uint32_t chain_slice_kib = 63;  // Of partial XORs, for each 1,250 Mbit/s of the link up to 10,000.
  // Seeks, starts and rebuild go first only while every scheduled unit keeps this much slack. It must cover a failover:
  // the viewer's silence timeout, a chain and a transfer.
  double slack_guard_s = 1.5;

  void VisitFields(auto&& visit) {
    visit("slice_kib", slice_kib, 4, 32768);
    visit("chain_slice_kib", chain_slice_kib, 4, 32768);
    visit("slack_guard_s", slack_guard_s);
  }
};

// The settings of a storage node. VisitFields names the keys of its configuration file.
struct NodeOptions {
  std::string name;  // Stable across restarts and disk replacements; unique in the cluster.
  std::string data_directory;
  std::string failure_domain;
  std::string listen = "127.0.0.1:7410";  // Other nodes, head-ends and ingest.
  std::string viewer_listen = "127.0.0.1:7411";
  std::string http_listen = "127.0.0.1:7412";
  // Serves units to players, which triples what the servers' links deliver to them; empty turns that off. It is off
  // because it needs a public name and certificate; set it with `public_url`. See journal/direct-delivery.md.
  std::string unit_listen;
  std::string public_url;             // The origin at which players reach `unit_listen`.
  std::string unit_certificate_file;  // Of `unit_listen`; empty selects the certificate of the other listeners.
  std::string unit_private_key_file;
  std::string advertise_host;          // Replaces the host of `listen` in the address that peers are given.
  std::string viewer_advertise_host;   // Likewise for `viewer_listen`; defaults to advertise_host.
  std::vector<std::string> headends;   // Their `listen` addresses.
  double link_mbit = 1000;             // The raw rate of the link, in each direction.
  double disk_mib_s = 1000;            // The sustained read rate of the disk.
  double disk_iops = 0;                // Its random reads a second; 0 selects the default of GetDiskIops.
  uint32_t cache_mib = 128;            // The unit cache.
  uint32_t reserved_memory_mib = 128;  // Made resident at the start, up to what the link sends in 0.5 s.
  Duration scrub_interval = 168h;      // Every stored piece is verified once in this period.
  int64_t process_id = 0;              // Set by the program, for status output.
  std::string mount_point;             // Set by the program; see NodeProperties.
  DeliveryOptions delivery;
  // Set from a machine's configuration file; see NodeProperties.
  std::string machine;
  std::string disk;
  double machine_link_mbit = 0;
  // Set by the program if the node has siblings; see MachineLink.
  std::atomic<int64_t>* machine_link_clock = nullptr;

  void VisitFields(auto&& visit) {
    visit("name", name);
    visit("data_directory", data_directory);
    visit("failure_domain", failure_domain);
    visit("listen", listen, kListenSyntax);
    visit("viewer_listen", viewer_listen, kListenSyntax);
    visit("http_listen", http_listen, kListenSyntax);
    visit("unit_listen", unit_listen, kListenSyntax);
    visit("public_url", public_url, kOriginSyntax);
    visit("unit_certificate_file", unit_certificate_file);
    visit("unit_private_key_file", unit_private_key_file);
    visit("advertise_host", advertise_host, kHostSyntax);
    visit("viewer_advertise_host", viewer_advertise_host, kHostSyntax);
    visit("headends", headends, kServerSyntax);
    visit("link_mbit", link_mbit, 1.0);
    visit("disk_mib_s", disk_mib_s, 0.01);
    visit("disk_iops", disk_iops, 1.0);
    visit("cache_mib", cache_mib);
    visit("reserved_memory_mib", reserved_memory_mib);
    visit("delivery", delivery);
    visit("scrub_interval_s", scrub_interval);
  }
};

}  // namespace stripecast
