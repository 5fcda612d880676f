#pragma once

#include "io/tls_context.h"

namespace stripecast {

// Loads a TlsContext's files again when they change, and reports the expiry of its certificate in the log and as a
// metric. Established connections are not affected. Not thread-safe.
class CertificateWatcher {
 public:
  // `tls` was created from `options`. Every reference must outlive the watcher.
  CertificateWatcher(EventLoop& loop, prometheus::Registry& metrics, TlsOptions options, TlsContext& tls);

 private:
  void CheckFiles();
  void ReportExpiry();

  EventLoop& loop_;
  TlsOptions options_;
  TlsContext& tls_;
  std::string file_contents_;
  bool has_expired_ = false;
  prometheus::Gauge& expiry_gauge_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
