#pragma once

#include <string>
#include <vector>

#include "io/system_runtime.h"
#include "tools/load/library.h"

namespace stripecast {

// HTTP servers that hold each unit as one object: the systems that the benchmark compares Stripecast with.
struct SegmentStore {
  std::vector<std::string> servers;  // "host:port".
  // If false, the servers share their storage: a unit is written to one and read from any.
  bool has_two_copies = false;
  // A download that receives nothing for this long continues on another server.
  double progress_timeout_s = 1;
  TlsOptions tls = {.mode = "off"};

  // Returns the indexes of the servers from which `unit` can be read.
  [[nodiscard]] std::vector<size_t> ListServers(const GeneratedTitle& title, UnitIndex unit) const;
};

std::string GetSegmentPath(const GeneratedTitle& title, UnitIndex unit);

// Stores every unit of `library` with PUT requests. Throws if one keeps failing.
void UploadSegments(const SegmentStore& store, const Library& library);

}  // namespace stripecast
