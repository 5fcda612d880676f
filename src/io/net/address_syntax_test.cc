#include "io/net/address_syntax.h"

#include <gtest/gtest.h>

namespace stripecast {
namespace {

void ExpectSyntax(StringSyntax syntax, const std::vector<std::string>& valid, const std::vector<std::string>& invalid) {
  for (const std::string& text : valid) EXPECT_TRUE(syntax.is_valid(text)) << text;
  for (const std::string& text : invalid) EXPECT_FALSE(syntax.is_valid(text)) << text;
}

TEST(AddressSyntaxTest, AcceptsOnlyTheFormsThatEachKeyCanUse) {
  ExpectSyntax(kHostSyntax, {"", "storage_1.example.net.", "10.0.0.1", "fd00::1", "[fd00::1]"},
               {"host:7411", "https://host", "host ", "[fd00::1]:7411"});
  ExpectSyntax(kListenSyntax, {"0.0.0.0:0", "[::]:7410", "localhost:7410"},
               {"", ":7410", "7410", "host", "host:74110", "[]:7410", "http://host:7410"});
  ExpectSyntax(kServerSyntax, {"host:7400", "[::1]:7400"}, {"host", "host:0", "https://host:7400", "a:1,b:1"});
  ExpectSyntax(kHttpServerSyntax, {"host", "host:7401", "https://host", "http://host:7401/", "https://[::1]"},
               {"", "https://", "tcp://host:7401", "https://host:7401/v1", "host:74010"});
}

}  // namespace
}  // namespace stripecast
