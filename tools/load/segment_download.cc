#include "tools/load/segment_download.h"

#include <algorithm>

#include "base/hash.h"

namespace stripecast {

constexpr Duration kAvoidanceDuration = 10s;
constexpr Duration kRetryDelay = 50ms;

ServerPool::ServerPool(Runtime runtime, const SegmentStore& store, std::vector<int>& active_request_counts)
    : runtime_(runtime),
      store_(store),
      active_request_counts_(active_request_counts),
      avoidance_end_times_(store.servers.size()),
      idle_connections_(store.servers.size()) {}

size_t ServerPool::SelectServer(const std::vector<size_t>& candidates) {
  const TimePoint now = runtime_.loop.Now();
  const uint64_t seed = runtime_.loop.GenerateRandom();
  return std::ranges::min(candidates, {}, [&](size_t server) {
    return std::tuple(std::max(avoidance_end_times_[server], now), active_request_counts_[server],
                      MixHash(seed, server));
  });
}

std::unique_ptr<Connection> ServerPool::AcquireConnection(size_t server) {
  ++active_request_counts_[server];
  if (idle_connections_[server]) return std::move(idle_connections_[server]);
  return runtime_.transport.Connect(store_.servers[server]);
}

void ServerPool::ReleaseConnection(size_t server, std::unique_ptr<Connection> connection) {
  --active_request_counts_[server];
  idle_connections_[server] = std::move(connection);
}

void ServerPool::RecordFailure(size_t server) {
  avoidance_end_times_[server] = runtime_.loop.Now() + kAvoidanceDuration;
}

SegmentDownload::SegmentDownload(EventLoop& loop, const SegmentStore& store, ServerPool& pool,
                                 const GeneratedTitle& title, UnitIndex unit, Callback<Buffer> done)
    : pool_(pool),
      progress_timeout_(FromSeconds(store.progress_timeout_s)),
      candidates_(store.ListServers(title, unit)),
      path_(GetSegmentPath(title, unit)),
      data_(Buffer::Allocate(title.ComputeUnitLength(unit))),
      done_(std::move(done)),
      timer_(loop.CreateTimer([this] { connection_ ? FailAttempt() : StartAttempt(); })) {
  StartAttempt();
}

SegmentDownload::~SegmentDownload() {
  if (connection_) pool_.ReleaseConnection(server_, nullptr);
}

void SegmentDownload::StartAttempt() {
  server_ = pool_.SelectServer(candidates_);
  connection_ = pool_.AcquireConnection(server_);
  const std::string range = received_length_ > 0 ? fmt::format("Range: bytes={}-\r\n", received_length_) : "";
  unsent_request_ = fmt::format("GET {} HTTP/1.1\r\nHost: segments\r\n{}\r\n", path_, range);
  response_header_.clear();
  is_in_body_ = false;
  timer_->StartAfter(progress_timeout_);
  connection_->WaitWritable([this] { WriteRequest(); });
}

void SegmentDownload::FailAttempt() {
  connection_.reset();
  pool_.ReleaseConnection(server_, nullptr);
  pool_.RecordFailure(server_);
  timer_->StartAfter(++failure_count_ > 1 ? kRetryDelay : 0s);
}

void SegmentDownload::WriteRequest() {
  const Result<size_t> byte_count = connection_->Write(std::array{AsBytes(unsent_request_)});
  if (!byte_count) return FailAttempt();
  unsent_request_.erase(0, *byte_count);
  if (!unsent_request_.empty()) return connection_->WaitWritable([this] { WriteRequest(); });
  connection_->WaitReadable([this] { ReadResponse(); });
}

void SegmentDownload::ReadResponse() {
  const MutableByteSpan destination = data_.mutable_span().subspan(received_length_);
  const Result<size_t> byte_count = connection_->Read(std::array{destination});
  if (!byte_count) return FailAttempt();
  if (is_in_body_) {
    received_length_ += *byte_count;
  } else if (!ConsumeHeader(destination.first(*byte_count))) {
    return FailAttempt();
  }
  if (received_length_ < data_.size()) {
    if (*byte_count > 0) timer_->StartAfter(progress_timeout_);
    return connection_->WaitReadable([this] { ReadResponse(); });
  }
  timer_->Cancel();
  pool_.ReleaseConnection(server_, std::move(connection_));
  std::exchange(done_, nullptr)(data_);
}

bool SegmentDownload::ConsumeHeader(ByteSpan bytes) {
  constexpr std::string_view kHeaderEnd = "\r\n\r\n";
  response_header_ += AsText(bytes);
  const size_t header_length = response_header_.find(kHeaderEnd);
  if (header_length == std::string::npos) return true;
  if (!response_header_.starts_with(received_length_ > 0 ? "HTTP/1.1 206" : "HTTP/1.1 200")) return false;
  const ByteSpan body = AsBytes(response_header_).subspan(header_length + kHeaderEnd.size());
  std::ranges::copy(body, data_.mutable_span().data() + received_length_);
  received_length_ += body.size();
  is_in_body_ = true;
  return true;
}

}  // namespace stripecast
