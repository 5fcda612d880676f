#include "io/tls/certificate_watcher.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "base/quote.h"

namespace stripecast {
namespace {

constexpr Duration kCheckInterval = 2s;

std::string ReadFiles(const TlsOptions& options) {
  std::ostringstream contents;
  for (const std::string& path : {options.certificate_file, options.private_key_file, options.ca_file}) {
    contents << std::ifstream(path).rdbuf();
    contents.clear();  // A missing or empty file sets the failbit.
  }
  return contents.str();
}

}  // namespace

CertificateWatcher::CertificateWatcher(EventLoop& loop, prometheus::Registry& metrics, const prometheus::Labels& labels,
                                       TlsOptions options, TlsContext& tls)
    : loop_(loop),
      options_(std::move(options)),
      tls_(tls),
      file_contents_(ReadFiles(options_)),
      expiry_gauge_(prometheus::BuildGauge()
                        .Name("stripecast_certificate_expiry_timestamp_seconds")
                        .Help("The Unix time at which the first certificate of this server's chain expires.")
                        .Register(metrics)
                        .Add(labels)),
      timer_(loop.CreateTimer([this] { CheckFiles(); })) {
  ReportExpiry();
  if (tls.HasCertificate() || !options_.ca_file.empty()) timer_->StartAfter(kCheckInterval);
}

void CertificateWatcher::CheckFiles() {
  const auto contents = std::make_shared<std::string>();
  loop_.RunOnWorker([contents, options = options_] { *contents = ReadFiles(options); },
                    lifetime_.Bind([this, contents] {
                      if (*contents != file_contents_) ReloadFiles(*contents);
                      ReportExpiry();
                      timer_->StartAfter(kCheckInterval);
                    }));
}

void CertificateWatcher::ReloadFiles(const std::string& contents) {
  if (const auto loaded = tls_.ReloadFiles(options_, loop_.GetWallTime())) {
    spdlog::info("reloaded the certificate {} and the authority {}", QuoteText(options_.certificate_file),
                 QuoteText(options_.ca_file));
    file_contents_ = contents;
    refused_contents_.reset();
  } else if (std::exchange(refused_contents_, contents) != contents) {
    spdlog::error("keeping the previous certificate: {}", loaded.error().message);
  }
}

void CertificateWatcher::ReportExpiry() {
  expiry_gauge_.Set(tls_.HasCertificate() ? ToSeconds(tls_.expiry_time().time_since_epoch()) : HUGE_VAL);
  const bool had_expired = std::exchange(has_expired_, tls_.expiry_time() <= loop_.GetWallTime());
  if (has_expired_ && !had_expired) {
    spdlog::error("the certificate {} or its issuer has expired, so clients refuse new connections; replace the file",
                  options_.certificate_file);
  }
}

}  // namespace stripecast
