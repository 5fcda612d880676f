#include "node/positions/disk_version.h"

namespace stripecast {
namespace {

// The servers of a cluster that loses power stop within this time.
constexpr Duration kOutageTimeout = 2s;

}  // namespace

DiskVersion::DiskVersion(EventLoop& loop, PositionLog& log)
    : loop_(loop), log_(log), outage_timer_(loop.CreateTimer([this] {
        if (has_caught_up_ || has_written_) SetVersion(0);
      })) {}

void DiskVersion::Restart() {
  sync_lifetime_.Reset();
  initial_version_ = log_.disk_version();
  synced_version_ = 0;
  written_version_.reset();
  stored_version_.reset();
  has_caught_up_ = has_written_ = false;
  outage_timer_->Cancel();
}

void DiskVersion::RecordWrite() {
  has_written_ = true;
  if (!outage_timer_->IsRunning()) SetVersion(0);
}

void DiskVersion::HandlePage(const proto::HintPage& page) {
  stored_version_ = page.has_disk_version() ? std::optional(page.disk_version()) : std::nullopt;
  if (!page.is_durable()) return;
  outage_timer_->StartAfter(kOutageTimeout);
  if (!has_caught_up_) return;
  // A random first version differs from those before a loss of etcd.
  const bool is_first = page.disk_version() == 0 && log_.disk_version() == 0;
  SetVersion(std::max(log_.disk_version(), (is_first ? loop_.GenerateRandom() / 2 : page.disk_version()) + 1));
}

bool DiskVersion::IsCurrent() const {
  const uint64_t stored = stored_version_.value_or(0);
  return stored != 0 && (initial_version_ == stored || initial_version_ == stored + 1);
}

void DiskVersion::SetVersion(uint64_t version) {
  if (std::exchange(written_version_, version) == version) return;
  sync_lifetime_.Reset();
  synced_version_ = 0;
  log_.SetDiskVersion(version);
  log_.Sync(sync_lifetime_.Bind([this, version](const Result<>& synced) {
    if (!synced) return written_version_.reset();
    synced_version_ = version;
  }));
}

}  // namespace stripecast
