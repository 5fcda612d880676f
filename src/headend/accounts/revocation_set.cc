#include "headend/accounts/revocation_set.h"

namespace stripecast {
namespace {

// An issue time follows the clock at this distance, so that it does not depend on a revocation that is about to expire.
constexpr Duration kMaxClockSkew = 2h;

int64_t GetUnixMilliseconds(WallTime time) { return time.time_since_epoch() / 1ms; }

}  // namespace

bool RevokesUrls(const proto::StreamRecord& revocation) {
  return revocation.is_revoked() || GetStreamId(revocation) == GetAllLinksRevocationId();
}

std::vector<StreamId> ListRevocationIds(const proto::Ticket& ticket) {
  std::vector<StreamId> ids;
  if (!ticket.account().empty()) ids.push_back(GetRevocationId(/*link_id=*/0, ticket.account()));
  for (const uint64_t link_id : {ticket.link_id(), ticket.first_link_id()}) {
    if (link_id != 0) ids.push_back(GetRevocationId(link_id, ""));
  }
  if (!ids.empty()) ids.push_back(GetAllLinksRevocationId());
  return ids;
}

int64_t GetIssueTime(int64_t revocation_unix_ms, WallTime now) {
  return GetNextRevocationTime(revocation_unix_ms, now - kMaxClockSkew);
}

int64_t GetNextRevocationTime(int64_t revocation_unix_ms, WallTime now) {
  return std::max(revocation_unix_ms + 1, GetUnixMilliseconds(now));
}

int64_t GetTicketIssueTime(const proto::Ticket& ticket) {
  return ticket.issue_unix_ms() != 0 ? ticket.issue_unix_ms() : Duration(ticket.admission_unix_us()) / 1ms;
}

void RevocationSet::AddRecord(const proto::StreamRecord& record) {
  if (!IsLinkRevocation(record)) return;
  int64_t& time_unix_ms = times_unix_ms_[GetStreamId(record)];
  time_unix_ms = std::max(time_unix_ms, record.link_revocation_unix_ms());
}

void RevocationSet::AddRecords(const StreamRecordMap& records) {
  for (const auto& [id, record] : records) AddRecord(record);
}

int64_t RevocationSet::FindTime(StreamId id) const {
  const auto entry = times_unix_ms_.find(id);
  return entry == times_unix_ms_.end() ? 0 : entry->second;
}

int64_t RevocationSet::GetRevocationTime(std::string_view account) const {
  return std::max(FindTime(GetRevocationId(/*link_id=*/0, account)), FindTime(GetAllLinksRevocationId()));
}

bool RevocationSet::CoversTicket(const proto::Ticket& ticket) const {
  if (times_unix_ms_.empty()) return false;
  for (const uint64_t link_id : {ticket.link_id(), ticket.first_link_id()}) {
    if (link_id != 0 && times_unix_ms_.contains(GetRevocationId(link_id, ""))) return true;
  }
  const int64_t revocation_unix_ms =
      ticket.account().empty() ? 0 : FindTime(GetRevocationId(/*link_id=*/0, ticket.account()));
  return revocation_unix_ms != 0 && GetTicketIssueTime(ticket) <= revocation_unix_ms;
}

bool RevocationSet::CoversLink(const proto::Ticket& ticket) const {
  const int64_t revocation_unix_ms = FindTime(GetAllLinksRevocationId());
  return CoversTicket(ticket) || (revocation_unix_ms != 0 && ticket.issue_unix_ms() <= revocation_unix_ms);
}

void RevocationSet::ApplyToRecord(proto::StreamRecord& record) const {
  if (record.ticket().resume_epoch() != 0 && CoversTicket(record.ticket())) record.set_is_revoked(true);
}

}  // namespace stripecast
