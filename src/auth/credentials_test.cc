#include "auth/credentials.h"

#include <gmock/gmock.h>

namespace stripecast {
namespace {

TEST(KeyRingTest, RejectsEveryAlteredOrTruncatedText) {
  const KeyRing keys = KeyRing::Generate();
  const std::string text = keys.Sign("purpose", "payload");
  EXPECT_EQ(keys.Verify("purpose", text).value(), "payload");
  EXPECT_FALSE(keys.Verify("other", text));
  EXPECT_FALSE(KeyRing::Generate().Verify("purpose", text));
  for (size_t i = 0; i < text.size(); ++i) {
    std::string altered = text;
    altered[i] ^= 1;
    EXPECT_FALSE(keys.Verify("purpose", altered)) << i;
    EXPECT_FALSE(keys.Verify("purpose", text.substr(0, i))) << i;
  }
}

TEST(KeyRingTest, OldTokenIsValidUntilItsKeyIsRemoved) {
  KeyRing keys = KeyRing::Generate();
  const std::string old_token = IssueToken(keys, Role::kAdmin);
  const uint32_t old_key_id = std::exchange(keys.active_key_id, keys.AddKey());
  keys = KeyRing::Parse(keys.Serialize()).value();
  const std::string new_token = IssueToken(keys, Role::kIngest);
  EXPECT_EQ(VerifyToken(keys, old_token).value(), Role::kAdmin);
  keys.keys.erase(old_key_id);
  EXPECT_EQ(VerifyToken(keys, old_token).error().code, ErrorCode::kUnauthenticated);
  EXPECT_EQ(VerifyToken(keys, new_token).value(), Role::kIngest);
}

TEST(KeyRingTest, AFileWithoutAPasswordForEtcdHasOneThatARotationReplaces) {
  const auto generate_old_file = [] {
    KeyRing keys = KeyRing::Generate();
    keys.etcd_password.clear();
    return keys.Serialize();
  };
  const std::string file = generate_old_file();
  KeyRing keys = KeyRing::Parse(file).value();
  const std::string password = keys.etcd_password;
  EXPECT_GE(password.size(), 32);
  EXPECT_EQ(KeyRing::Parse(file)->etcd_password, password);
  EXPECT_NE(KeyRing::Parse(generate_old_file())->etcd_password, password);
  EXPECT_EQ(KeyRing::Parse(keys.DeriveGatewayRing().Serialize())->etcd_password, "");

  const uint32_t old_key_id = std::exchange(keys.active_key_id, keys.AddKey());
  keys.RemoveKey(keys.AddKey());
  EXPECT_EQ(keys.etcd_password, password);
  const std::vector<std::string> next_passwords = keys.ListNextEtcdPasswords();
  keys.RemoveKey(old_key_id);
  const KeyRing rotated = KeyRing::Parse(keys.Serialize()).value();
  EXPECT_NE(rotated.etcd_password, password);
  EXPECT_EQ(std::vector{rotated.etcd_password}, next_passwords);
  EXPECT_EQ(rotated.previous_etcd_passwords, std::vector{password});
  EXPECT_FALSE(rotated.DeriveGatewayRing().Serialize().contains("etcd"));
}

TEST(KeyRingTest, ParseNamesTheDefect) {
  const auto get_error = [](const std::string& text) { return KeyRing::Parse(text).error().message; };
  EXPECT_EQ(get_error(R"({"format_version": 1, "active_key_id": 1e30, "keys": []})"),
            "invalid key file: a key id is not a 32-bit unsigned integer");
  EXPECT_THAT(get_error("{"), testing::HasSubstr("not valid JSON"));
  EXPECT_THAT(get_error(R"({"format_version": 2})"), testing::HasSubstr("version 2"));
  EXPECT_THAT(get_error(KeyRing{"id", 1, {{1, {"short"}}}}.Serialize()), testing::HasSubstr("32 or more bytes"));
  EXPECT_THAT(get_error(KeyRing{"id", 2, {{1, {std::string(32, 'k')}}}}.Serialize()),
              testing::HasSubstr("active key 2"));
}

TEST(CredentialsTest, RolesIncludeOnlyTheirSubordinates) {
  const auto list_included_roles = [](Role role) {
    std::vector roles{Role::kBackend, Role::kIngest, Role::kAdmin, Role::kServer};
    std::erase_if(roles, [&](Role required_role) { return !CheckRole(role, required_role); });
    return roles;
  };
  EXPECT_THAT(list_included_roles(Role::kBackend), testing::ElementsAre(Role::kBackend));
  EXPECT_THAT(list_included_roles(Role::kIngest), testing::ElementsAre(Role::kIngest));
  EXPECT_THAT(list_included_roles(Role::kAdmin), testing::ElementsAre(Role::kBackend, Role::kIngest, Role::kAdmin));
  EXPECT_THAT(list_included_roles(Role::kServer), testing::SizeIs(4));
}

TEST(CredentialsTest, TicketExpiresAndIsNoToken) {
  const KeyRing keys = KeyRing::Generate();
  proto::Ticket ticket;
  ticket.set_stream_id(7);
  ticket.set_expiry_unix_s(1000);
  const std::string text = SignTicket(keys, ticket);
  EXPECT_EQ(VerifyTicket(keys, text, WallTime(1000s)).value().stream_id(), 7);
  EXPECT_EQ(VerifyTicket(keys, text, WallTime(1001s)).error().code, ErrorCode::kUnauthenticated);
  EXPECT_FALSE(VerifyToken(keys, text));
  EXPECT_FALSE(VerifyTicket(keys, IssueToken(keys, Role::kServer), {}));
}

TEST(CredentialsTest, GatewayRingSignsOnlyBackendTokens) {
  const KeyRing keys = KeyRing::Generate();
  KeyRing gateway_keys = KeyRing::Parse(keys.DeriveGatewayRing().Serialize()).value();
  EXPECT_EQ(VerifyToken(keys, IssueToken(gateway_keys, Role::kBackend)).value(), Role::kBackend);
  for (const KeyScope claimed_scope : {KeyScope::kGateway, KeyScope::kCluster}) {
    gateway_keys.scope = claimed_scope;
    for (const Role role : {Role::kIngest, Role::kAdmin, Role::kServer}) {
      EXPECT_FALSE(VerifyToken(keys, IssueToken(gateway_keys, role)));
    }
    EXPECT_FALSE(VerifyTicket(keys, SignTicket(gateway_keys, {}), {}));
  }
}

}  // namespace
}  // namespace stripecast
