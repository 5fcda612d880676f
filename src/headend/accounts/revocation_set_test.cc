#include "headend/accounts/revocation_set.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

TEST(AllLinksRevocationTest, CoversEarlierLinksButNoStream) {
  proto::StreamRecord revocation;
  revocation.mutable_ticket()->set_stream_id(std::to_underlying(GetAllLinksRevocationId()));
  revocation.set_link_revocation_unix_ms(1000);
  RevocationSet set;
  set.AddRecord(revocation);
  proto::Ticket ticket;
  ticket.set_account("customer");
  ticket.set_link_id(1);
  ticket.set_issue_unix_ms(1000);
  EXPECT_TRUE(set.CoversLink(ticket));
  EXPECT_FALSE(set.CoversTicket(ticket));
  ticket.set_issue_unix_ms(GetIssueTime(set.GetRevocationTime("customer"), WallTime()));
  EXPECT_FALSE(set.CoversLink(ticket));
}

}  // namespace
}  // namespace stripecast
