#pragma once

#include "tools/load/segment_store.h"

namespace stripecast {

// One viewer's connections to the servers of a SegmentStore, and its choice among them.
class ServerPool {
 public:
  // `active_request_counts` is shared by all viewers. Real players lack that knowledge, so it favors the store.
  ServerPool(Runtime runtime, const SegmentStore& store, std::vector<int>& active_request_counts);

  // Returns the least loaded of `candidates` that has not failed recently, or else the one that failed first.
  size_t SelectServer(const std::vector<size_t>& candidates);
  std::unique_ptr<Connection> AcquireConnection(size_t server);
  // `connection` is kept for the next request unless it is null.
  void ReleaseConnection(size_t server, std::unique_ptr<Connection> connection);
  void RecordFailure(size_t server);

 private:
  Runtime runtime_;
  const SegmentStore& store_;
  std::vector<int>& active_request_counts_;
  std::vector<TimePoint> avoidance_end_times_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;
};

// Downloads one unit. After an error or a progress timeout it continues on another server with a Range request, without
// limit. Destruction cancels it, also from inside `done`.
class SegmentDownload {
 public:
  SegmentDownload(EventLoop& loop, const SegmentStore& store, ServerPool& pool, const GeneratedTitle& title,
                  UnitIndex unit, Callback<Buffer> done);
  ~SegmentDownload();

 private:
  void StartAttempt();
  void FailAttempt();
  void WriteRequest();
  void ReadResponse();
  // Returns false if the header is complete and has the wrong status.
  bool ConsumeHeader(ByteSpan bytes);

  ServerPool& pool_;
  Duration progress_timeout_;
  std::vector<size_t> candidates_;
  std::string path_;
  Buffer data_;
  Callback<Buffer> done_;
  size_t received_length_ = 0;
  int failure_count_ = 0;

  size_t server_ = 0;
  std::unique_ptr<Connection> connection_;  // Null between attempts.
  std::string unsent_request_;
  std::string response_header_;
  bool is_in_body_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace stripecast
