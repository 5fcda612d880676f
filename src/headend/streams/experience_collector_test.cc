#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "headend/streams/stream_test_fixture.h"
#include "node/push/experience_inbox.h"

namespace stripecast {
namespace {

TEST_F(StreamServiceTest, EachViewerIsLoggedOnceThroughChangesOfOwner) {
  TestNode& node = *nodes[0][0];
  ExperienceInbox inbox(
      {node.process.runtime(), node.process.disk(), node.options, keys, *node.rpc_server, *node.rpc_client});
  for (const bool has_ended : {false, true}) {
    proto::Ticket ticket;
    ticket.set_stream_id(has_ended ? 1 : 2);
    ticket.set_account(has_ended ? "closed-viewer" : "lost-viewer");
    proto::Experience experience;
    experience.set_sequence(1);
    experience.set_has_ended(has_ended);
    inbox.AddReport(ticket, experience);
  }
  const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_st>(1000);
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("test", sink));
  for (const size_t headend : {1, 0, 1, 0, 1}) {
    world.RunFor(15s);
    SetOwner(0, headend);
  }
  world.RunFor(1min);
  spdlog::set_default_logger(previous_logger);
  for (const std::string_view account : {"closed-viewer", "lost-viewer"}) {
    const auto has_account = [account](const std::string& line) { return line.contains(account); };
    EXPECT_EQ(std::ranges::count_if(sink->last_formatted(), has_account), 1) << account;
  }
}

}  // namespace
}  // namespace stripecast
