#pragma once

#include <nlohmann/json_fwd.hpp>

#include "io/system_runtime.h"
#include "tools/load/http/server_selector.h"

namespace stripecast {

struct SegmentStoreOptions {
  std::vector<std::string> servers;  // "host:port", group by group.
  // If false, the servers share their storage: a file is written to one and read from any.
  bool has_two_copies = false;
  double progress_timeout_s = 0.75;  // The silence timeout of `http_tuned`.
  TlsOptions tls = {.mode = "off"};
};

// HTTP servers that hold a library as static HLS files: the systems that the benchmark compares Stripecast with.
//
// The files of every title are spread over all servers, so that popularity overloads none. Both copies of a file are in
// one of the scenario's groups, so that the store survives one fault in every group, as Stripecast does.
class SegmentStore {
 public:
  // Throws unless the titles of `scenario` are MP4.
  SegmentStore(const SegmentStoreOptions& options, const nlohmann::json& scenario);

  [[nodiscard]] size_t server_count() const { return servers_.size(); }
  [[nodiscard]] size_t copy_count() const { return has_two_copies_ ? 2 : 1; }
  // Returns the servers from which a file can be read. It is written to the first copy_count() of them.
  [[nodiscard]] std::vector<ServerHandle> ListServers(const GeneratedTitle& title, FileLocation location) const;

 private:
  std::vector<ServerHandle> servers_;
  bool has_two_copies_;
  size_t group_count_;
};

}  // namespace stripecast
