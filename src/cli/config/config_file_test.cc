#include "cli/config/config_file.h"

#include <gmock/gmock.h>

#include "io/system_runtime.h"

namespace stripecast {
namespace {

using testing::ElementsAre;
using testing::StartsWith;
using testing::ThrowsMessage;

struct TestOptions {
  bool is_enabled = false;
  uint32_t group_size = 8;
  uint32_t cache_mib = 1;
  double link_mbit = 1000;
  Duration timeout = 1s;
  std::vector<std::string> servers = {"default"};
  TlsOptions tls;

  void VisitFields(auto&& visit) {
    visit("enabled", is_enabled);
    visit("group_size", group_size, 3, 16);
    visit("cache_mib", cache_mib);
    visit("link_mbit", link_mbit);
    visit("timeout_s", timeout);
    visit("servers", servers);
    visit("tls", tls);
  }
};

TestOptions ParseOptions(std::string_view text) {
  TestOptions options;
  TableReader::ReadTable(ParseToml(text, "test.toml"), options);
  return options;
}

TEST(ConfigFileTest, ReadsEachTypeAndKeepsDefaults) {
  const TestOptions options = ParseOptions(
      "enabled = true\ngroup_size = 16\nlink_mbit = 25\ntimeout_s = 0.25\nservers = ['a', 'b']\n[tls]\nmode = 'off'");
  EXPECT_TRUE(options.is_enabled);
  EXPECT_EQ(options.group_size, 16);
  EXPECT_EQ(options.cache_mib, 1);
  EXPECT_EQ(options.link_mbit, 25);
  EXPECT_EQ(options.timeout, 250ms);
  EXPECT_THAT(options.servers, ElementsAre("a", "b"));
  EXPECT_EQ(options.tls.mode, "off");
}

TEST(ConfigFileTest, ErrorsNameFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\ngroup_sise = 8", "test.toml:2: group_sise: unknown key; expected one of enabled, group_size"},
      {"[tls]\n\nca = 'x'", "test.toml:3: tls.ca: unknown key"},
      {"group_size = 17", "test.toml:1: group_size: expected an integer from 3 to 16, found 17"},
      {"group_size = 4.5", "test.toml:1: group_size: expected an integer"},
      {"cache_mib = -1", "test.toml:1: cache_mib: expected an integer from 0 to 4294967295"},
      {"cache_mib = 4294967296", "test.toml:1: cache_mib: expected an integer"},
      {"link_mbit = nan", "test.toml:1: link_mbit: expected a number"},
      {"link_mbit = true", "test.toml:1: link_mbit: expected a number"},
      {"timeout_s = '5s'", "test.toml:1: timeout_s: expected a number"},
      {"enabled = 1", "test.toml:1: enabled: expected true or false"},
      {"servers = 'a'", "test.toml:1: servers: expected an array of strings"},
      {"servers = ['a',\n1]", "test.toml:2: servers: expected a string"},
      {"tls = 'off'", "test.toml:1: tls: expected a table"},
      {"\nservers = [", "test.toml:2: "},
  };
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT([&] { ParseOptions(text); }, ThrowsMessage<std::runtime_error>(StartsWith(expected_message)));
  }
}

}  // namespace
}  // namespace stripecast
