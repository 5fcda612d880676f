#include "cli/config/node_config.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kTwoDisks = "[[disks]]\nname = 'a'\n[[disks]]\nname = 'b'\n";

MachineConfig ParseConfig(std::string_view machine_keys, std::string_view second_disk_keys = "") {
  return ReadMachineConfig(
      ParseToml(fmt::format("name = 'm'\n{}\n{}{}", machine_keys, kTwoDisks, second_disk_keys), "machine.toml"));
}

TEST(NodeConfigTest, EachDiskGetsANameAShareAndTheNextPorts) {
  const MachineConfig config = ParseConfig(
      "link_mbit = 10000\ncache_mib = 7\nhttp_listen = '[::]:0'\nunit_listen = '0.0.0.0:7800'\n"
      "public_url = 'https://m.example.net:7800/'");
  EXPECT_EQ(SelectNode(config, "a").listen, "127.0.0.1:7500");
  const NodeOptions& node = SelectNode(config, "b");
  EXPECT_EQ(node.name, "m-b");
  EXPECT_EQ(node.machine, "m");
  EXPECT_EQ(node.data_directory, "/var/lib/stripecast/b");
  EXPECT_EQ(node.link_mbit, 5000);
  EXPECT_EQ(node.machine_link_mbit, 10000);
  EXPECT_EQ(node.cache_mib, 7);
  EXPECT_EQ(node.listen, "127.0.0.1:7501");
  EXPECT_EQ(node.http_listen, "[::]:0");
  EXPECT_EQ(node.unit_listen, "0.0.0.0:7801");
  EXPECT_EQ(node.public_url, "https://m.example.net:7801");
}

TEST(NodeConfigTest, ADiskOverridesTheKeysOfItsMachine) {
  const MachineConfig config = ParseConfig("disk_mib_s = 2000\ndelivery = {slice_kib = 64, chain_slice_kib = 32}",
                                           "node_name = 'old'\ndisk_mib_s = 200\ndelivery.slice_kib = 16");
  EXPECT_EQ(config.nodes[0].disk_mib_s, 2000);
  EXPECT_EQ(config.nodes[1].disk_mib_s, 200);
  EXPECT_EQ(config.nodes[1].name, "old");
  EXPECT_EQ(config.nodes[1].delivery.slice_kib, 16);
  EXPECT_EQ(config.nodes[1].delivery.chain_slice_kib, 32);
}

TEST(NodeConfigTest, RefusesConflictingOrMisplacedKeys) {
  const std::vector<std::array<const char*, 3>> cases = {
      {"", "[[disks]]\nname = 'a'", "name of disk a and name of disk a are both"},
      {"", "node_name = 'm-a'", "are both the node m-a"},
      {"", "data_directory = '/var/lib/stripecast/./a/'", "data_directory of disk a and data_directory of disk b"},
      {"viewer_listen = '127.0.0.1:7501'", "", "viewer_listen of disk a and listen of disk b"},
      {"listen = '0.0.0.0:65535'", "", "needs a port of at most 65534"},
      {"public_url = 'https://m.example.net'", "", "needs a port"},
      {"", "[[disks]]", "machine.toml:7: disks.name: invalid name"},
      {"", "link_mbit = 5", "machine.toml:7: disks.link_mbit: unknown key"},
      {"", "failure_domain = 'rack'", "disks.failure_domain: unknown key"},
      {"data_directory = '/data'", "", "machine.toml:2: data_directory: unknown key"}};
  for (const auto& keys : cases) {
    EXPECT_THAT([&] { ParseConfig(keys[0], keys[1]); }, ThrowsMessage<std::exception>(HasSubstr(keys[2])));
  }
  for (const char* text : {"name = 'm'\ndisks = []", "[[disks]]\nname = 'a'"}) {
    EXPECT_THAT([&] { ReadMachineConfig(ParseToml(text, "machine.toml")); },
                ThrowsMessage<std::exception>(HasSubstr("machine.toml:")));
  }
}

TEST(NodeConfigTest, AWrongDiskNameListsTheDisks) {
  const MachineConfig config = ParseConfig("");
  EXPECT_THAT([&] { SelectNode(config, ""); }, ThrowsMessage<std::exception>(HasSubstr("a, b; select one")));
  EXPECT_THAT([&] { SelectNode(config, "c"); }, ThrowsMessage<std::exception>(HasSubstr("machine m has no disk c")));
}

TEST(NodeConfigTest, TheFileOfOneNodeHasNoMachine) {
  const MachineConfig config = ReadMachineConfig(ParseToml("name = 'n'\nlink_mbit = 100", "node.toml"));
  const NodeOptions& node = SelectNode(config, "");
  EXPECT_EQ(node.name, "n");
  EXPECT_EQ(node.machine, "");
  EXPECT_EQ(node.link_mbit, 100);
  EXPECT_EQ(node.listen, "127.0.0.1:7410");
  EXPECT_THAT([&] { SelectNode(config, "a"); }, ThrowsMessage<std::exception>(HasSubstr("has no [[disks]]")));
}

}  // namespace
}  // namespace stripecast
