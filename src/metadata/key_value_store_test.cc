#include <gmock/gmock.h>

#include <boost/process.hpp>
#include <csignal>
#include <filesystem>

#include "io/system_runtime.h"
#include "metadata/etcd_store.h"
#include "metadata/memory_store.h"

namespace stripecast {
namespace {

namespace process = boost::process;

// Runs the same contract against the in-memory store and a real etcd.
class KeyValueStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "memory") {
      store_ = std::make_unique<MemoryStore>(system_->GetRuntime().loop, database_);
      return;
    }
    endpoint_ = FindFreeAddress();
    directory_ = testing::TempDir() + "etcd-" + endpoint_;
    std::filesystem::create_directories(directory_);
    for (int index = 0; index < member_count_; ++index) StartMember(index, index == 0 ? endpoint_ : FindFreeAddress());
    store_ = ConnectToEtcd(initial_password_);
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (!ReadRange(MakePrefixRange("a/"))) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(20ms);
    }
  }

  void TearDown() override {
    if (members_.empty()) return;
    for (process::child& member : members_) {
      kill(member.id(), SIGKILL);
      member.wait();
    }
    std::filesystem::remove_all(directory_);
  }

  void StartMember(int index, const std::string& endpoint) {
    members_.emplace_back(fmt::format("/usr/bin/env etcd --name m{0} --bcrypt-cost 4 --listen-client-urls http://{1} "
                                      "--advertise-client-urls http://{1} --listen-peer-urls unix://localhost:{0} "
                                      "--initial-advertise-peer-urls unix://localhost:{0} {2}",
                                      index, endpoint, flags_),
                          process::start_dir(directory_), process::std_err > process::null);
  }

  std::string FindFreeAddress() {
    return system_->GetRuntime().transport.Listen("127.0.0.1:0", {}).value()->GetAddress();
  }

  // The first endpoint refuses connections.
  std::unique_ptr<KeyValueStore> ConnectToEtcd(const std::string& password, const std::string& cluster_id = "test",
                                               bool is_default_password = false) {
    EtcdOptions options{.endpoints = {FindFreeAddress(), endpoint_}, .password = password};
    if (is_default_password) {
      default_passwords_.current = password;
      options.get_default_passwords = [this] { return default_passwords_; };
    }
    return CreateEtcdStore(system_->GetRuntime(), options, cluster_id).value();
  }

  template <typename T>
  Result<T> AwaitResult(auto start) {
    Result<T> result;
    start([&](Result<T> value) {
      result = std::move(value);
      system_->Stop();
    });
    system_->Run();
    return result;
  }
  Result<RangeResult> ReadRange(const RangeRequest& request) {
    return AwaitResult<RangeResult>([&](auto done) { store_->ReadRange(request, done); });
  }
  Result<Revision> CommitTransaction(const Transaction& transaction) {
    return AwaitResult<Revision>([&](auto done) { store_->Commit(transaction, done); });
  }
  std::vector<std::string> ReadValues(const RangeRequest& request) {
    const RangeResult range = AwaitResult<RangeResult>([&](auto done) { store_->ReadAllPages(request, done); }).value();
    std::vector<std::string> values;
    for (const KeyValue& entry : range.entries) values.push_back(entry.value);
    return values;
  }

  std::unique_ptr<SystemRuntime> system_ = SystemRuntime::Create({}).value();
  MemoryDatabase database_;
  std::string endpoint_;
  std::string directory_;
  EtcdPasswords default_passwords_;
  std::string initial_password_ = "secret";
  int member_count_ = 1;
  std::string flags_ = "--heartbeat-interval 10 --election-timeout 50";
  std::vector<process::child> members_;
  std::unique_ptr<KeyValueStore> store_;
};
INSTANTIATE_TEST_SUITE_P(Stores, KeyValueStoreTest, testing::Values("memory", "etcd"));

TEST_P(KeyValueStoreTest, ReadsPagesAtOneRevision) {
  const std::string binary("\0\xff", 2);
  ASSERT_TRUE(
      CommitTransaction({.mutations = {{"a/1", "one"}, {"a/2", ""}, {"a/3" + binary, binary}, {"a0", "outside"}}}));
  RangeRequest request = MakePrefixRange("a/");
  request.limit = 1;
  const RangeResult first_page = ReadRange(request).value();
  ASSERT_TRUE(first_page.has_more);
  const Revision revision =
      CommitTransaction({.mutations = {{"a/2", std::nullopt}, {"a/4", "four"}, {"a/5", "five"}}}).value();
  EXPECT_THAT(ReadValues(MakeNextPageRange(request, first_page)), testing::ElementsAre("", binary));
  EXPECT_THAT(ReadValues(request), testing::ElementsAre("one", binary, "four", "five"));
  request.min_revision = revision;
  EXPECT_THAT(ReadValues(request), testing::ElementsAre("four", "five"));
  request.revision = revision + 1;
  EXPECT_EQ(ReadRange(request).error().code, ErrorCode::kFailedPrecondition);
}

TEST_P(KeyValueStoreTest, AppliesMutationsOnlyIfAllConditionsHold) {
  const Revision revision = CommitTransaction({{{"a/1", Revision{0}}}, {{"a/1", "one"}}}).value();
  const Condition holding = {"a/1", revision};
  for (const Condition& failing : std::vector<Condition>{{"a/1", Revision{0}}, {"a/1", "two"}, {"a/2", ""}}) {
    EXPECT_EQ(CommitTransaction({{holding, failing}, {{"a/2", "lost"}}}).error().code, ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(CommitTransaction({{holding, {"a/1", "one"}}, {{"a/3", "three"}}}).value(), revision + 1);
  EXPECT_THAT(ReadValues(MakePrefixRange("a/")), testing::ElementsAre("one", "three"));
}

TEST_P(KeyValueStoreTest, DeletesARangeAndWritesItsEndKeyInOneTransaction) {
  ASSERT_TRUE(CommitTransaction({.mutations = {{"a/1", "one"}, {"a/2", "two"}, {"a/3", "three"}, {"a/4", "four"}}}));
  ASSERT_TRUE(CommitTransaction({.mutations = {{.key = "a/2", .end_key = "a/4"}, {"a/4", "new"}}}));
  EXPECT_THAT(ReadValues(MakePrefixRange("a/")), testing::ElementsAre("one", "new"));
}

TEST_P(KeyValueStoreTest, AcceptsTransactionsUpToTheLimits) {
  Transaction transaction;
  for (size_t index = 0; index < kMaxTransactionOperations; ++index) {
    const std::string key = fmt::format("a/{}", index);
    transaction.conditions.push_back({key, Revision{0}});
    transaction.mutations.push_back(
        {key, std::string((kMaxTransactionBytes / kMaxTransactionOperations) - (2 * key.size()), 'x')});
  }
  ASSERT_TRUE(CommitTransaction(transaction));
  EXPECT_EQ(ReadValues(MakePrefixRange("a/")).size(), kMaxTransactionOperations);
  transaction.mutations.back().value->push_back('x');
  EXPECT_EQ(CommitTransaction(transaction).error().code, ErrorCode::kInvalidArgument);
}

class EtcdStoreTest : public KeyValueStoreTest {};
INSTANTIATE_TEST_SUITE_P(Stores, EtcdStoreTest, testing::Values("etcd"));

TEST_P(EtcdStoreTest, RefusesClientsWithoutThePassword) {
  for (const char* password : {"", "wrong"}) {
    store_ = ConnectToEtcd(password);
    EXPECT_THAT(ReadRange(MakePrefixRange("a/")).error().message, testing::HasSubstr("etcd.password"));
    EXPECT_FALSE(CommitTransaction({.mutations = {{"a/1", "one"}}}));
  }
  store_ = ConnectToEtcd("secret");
  EXPECT_THAT(ReadValues(MakePrefixRange("a/")), testing::IsEmpty());
}

TEST_P(EtcdStoreTest, ReplacesAPreviousDefaultPasswordButNoNextOne) {
  const auto is_accepted = [this](const std::string& password) {
    store_ = ConnectToEtcd(password);
    return ReadRange(MakePrefixRange("a/")).has_value();
  };
  store_ = ConnectToEtcd("secret", "test", /*is_default_password=*/true);
  ASSERT_TRUE(ReadRange(MakePrefixRange("a/")));
  default_passwords_ = {.current = "third", .previous = {"second", "secret"}};
  EXPECT_TRUE(CommitTransaction({.mutations = {{"a/1", "one"}}}));
  EXPECT_FALSE(is_accepted("secret"));
  EXPECT_TRUE(is_accepted("third"));

  default_passwords_ = {.previous = {"secret"}, .next = {"third"}};
  store_ = ConnectToEtcd("second", "test", /*is_default_password=*/true);
  EXPECT_THAT(ReadValues(MakePrefixRange("a/")), testing::ElementsAre("one"));
  EXPECT_FALSE(is_accepted("second"));
  EXPECT_TRUE(is_accepted("third"));
}

class OpenEtcdTest : public KeyValueStoreTest {
 protected:
  OpenEtcdTest() { initial_password_.clear(); }
};
INSTANTIATE_TEST_SUITE_P(Stores, OpenEtcdTest, testing::Values("etcd"));

TEST_P(OpenEtcdTest, ADefaultPasswordLocksOutNoOtherCluster) {
  ASSERT_TRUE(CommitTransaction({.mutations = {{"a/1", "one"}}}));
  for (const char* cluster_id : {"earlier", "tes", "test2", "zulu"}) {
    store_ = ConnectToEtcd("default", cluster_id, /*is_default_password=*/true);
    const auto refused = ReadRange(MakePrefixRange("a/"));
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, testing::HasSubstr("dedicated etcd"));
  }
  store_ = ConnectToEtcd("");
  EXPECT_TRUE(ReadRange(MakePrefixRange("a/")));

  store_ = ConnectToEtcd("default", "test", /*is_default_password=*/true);
  EXPECT_TRUE(ReadRange(MakePrefixRange("a/")));
  store_ = ConnectToEtcd("");
  EXPECT_FALSE(ReadRange(MakePrefixRange("a/")));
}

class TwoMemberEtcdTest : public KeyValueStoreTest {
 protected:
  TwoMemberEtcdTest() {
    member_count_ = 2;
    flags_ = "--initial-cluster m0=unix://localhost:0,m1=unix://localhost:1";
  }
};
INSTANTIATE_TEST_SUITE_P(Stores, TwoMemberEtcdTest, testing::Values("etcd"));

TEST_P(TwoMemberEtcdTest, TransactionWithoutMutationsNeedsAQuorum) {
  const Transaction transaction{{{"a/1", Revision{0}}}};
  ASSERT_TRUE(CommitTransaction(transaction));
  kill(members_[1].id(), SIGSTOP);
  waitpid(members_[1].id(), nullptr, WUNTRACED);
  EXPECT_FALSE(CommitTransaction(transaction));
}

class SmallEtcdTest : public KeyValueStoreTest {
 protected:
  SmallEtcdTest() { flags_ += " --quota-backend-bytes 500000"; }
};
INSTANTIATE_TEST_SUITE_P(Stores, SmallEtcdTest, testing::Values("etcd"));

TEST_P(SmallEtcdTest, QuotaAlarmNamesItsRemedyAndAllowsReads) {
  const Result<Revision> result = CommitTransaction({.mutations = {{"a/1", std::string(600'000, 'x')}}});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
  EXPECT_THAT(result.error().message, testing::HasSubstr("alarm disarm"));
  EXPECT_TRUE(ReadRange(MakePrefixRange("a/")));
}

}  // namespace
}  // namespace stripecast
