#pragma once

#include "io/tls/tls_context.h"

namespace stripecast {

// Loads a TlsContext's files again when they change, and reports the expiry of its certificate in the log and as a
// metric. Established connections are not affected. Not thread-safe.
class CertificateWatcher {
 public:
  // `tls` was created from `options`. Every reference must outlive the watcher.
  CertificateWatcher(EventLoop& loop, prometheus::Registry& metrics, const prometheus::Labels& labels,
                     TlsOptions options, TlsContext& tls);

 private:
  void CheckFiles();
  // A failure is repeated at each check, since a certificate may become valid later.
  void ReloadFiles(const std::string& contents);
  void ReportExpiry();

  EventLoop& loop_;
  TlsOptions options_;
  TlsContext& tls_;
  std::string file_contents_;
  std::optional<std::string> refused_contents_;
  bool has_expired_ = false;
  prometheus::Gauge& expiry_gauge_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace stripecast
