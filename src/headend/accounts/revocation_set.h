#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "protocol/record_id.h"
#include "protocol/stream_record.h"

namespace stripecast {

// A revocation whose time is further ahead is from no head-end whose clock the others tolerate. It would revoke the
// URLs that are signed until then, and outlast its record.
constexpr Duration kMaxRevocationLead = 24h;

// Returns false for the mark of an import or a removal, which has the form of a revocation.
bool RevokesUrls(const proto::StreamRecord& revocation);

// Returns the ids of the revocations that can cover `ticket`.
std::vector<StreamId> ListRevocationIds(const proto::Ticket& ticket);

// Returns the issue time of a link or a stream whose account was last revoked at `revocation_unix_ms`, or never if that
// is 0. No earlier revocation covers it, and every later one does, even if the head-ends' clocks differ by two hours.
int64_t GetIssueTime(int64_t revocation_unix_ms, WallTime now);

// Returns the time for an account's next revocation, which covers everything that has been issued for it.
int64_t GetNextRevocationTime(int64_t revocation_unix_ms, WallTime now);

// Returns Ticket.issue_unix_ms, which 0.2.0 did not set.
int64_t GetTicketIssueTime(const proto::Ticket& ticket);

// Revocations of links and accounts. A stream that one of them covers is revoked, whatever its own record says.
class RevocationSet {
 public:
  // Ignores the record of a stream.
  void AddRecord(const proto::StreamRecord& record);
  void AddRecords(const StreamRecordMap& records);

  // Returns the time of the revocation with `id`, or 0 if there is none.
  [[nodiscard]] int64_t FindTime(StreamId id) const;
  // Returns the time of the last revocation of `account` or of all links, or 0 if there is none.
  [[nodiscard]] int64_t GetRevocationTime(std::string_view account) const;
  [[nodiscard]] bool CoversTicket(const proto::Ticket& ticket) const;
  // For a `ticket` with only a link's fields. The revocation of all links ends no stream: a revocation has ended the
  // active streams that it covers in their own groups.
  [[nodiscard]] bool CoversLink(const proto::Ticket& ticket) const;
  // Sets is_revoked if `record` is that of a covered stream.
  void ApplyToRecord(proto::StreamRecord& record) const;

 private:
  std::map<StreamId, int64_t> times_unix_ms_;
};

}  // namespace stripecast
