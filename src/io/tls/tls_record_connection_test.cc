#include "io/tls/tls_record_connection.h"

#include <gmock/gmock.h>

#include <random>

#include "io/net/connection_wrapper.h"
#include "io/test_runtime.h"
#include "io/tls/openssl_connection.h"
#include "io/tls/tls_context.h"

namespace stripecast {
namespace {

constexpr size_t kFloodLength = 4'000'000;

// One end of a pair of in-memory streams, which transfers a random part of each request. A flood fills every read.
class MemoryConnection final : public ConnectionWrapper {
 public:
  MemoryConnection(std::string& input, std::string& output, std::mt19937& random)
      : ConnectionWrapper(nullptr), input_(input), output_(output), random_(random) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    size_t count = std::min(destinations[0].size(), input_.size());
    if (input_.size() < kFloodLength / 2) count = std::min(count, 1 + (random_() % 100'000));
    std::copy_n(input_.begin(), count, destinations[0].begin());
    input_.erase(0, count);
    return count;
  }
  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    const size_t count = std::min(sources[0].size(), 1000 + (random_() % 300'000));
    output_ += AsText(sources[0].first(count));
    return count;
  }

 private:
  std::string& input_;
  std::string& output_;
  std::mt19937& random_;
};

// Connects a TlsRecordConnection to OpenSSL's record layer. The parameter says whether the former is the server.
class TlsRecordTest : public SystemRuntimeTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { Connect(); }

  void Connect() {
    own_.reset();
    peer_.reset();
    own_input_.clear();
    peer_input_.clear();
    own_session_ = client_context_.CreateClientSession("localhost", 1);
    if (GetParam() && peer_session_) {  // Only a TlsRecordConnection stores its tickets.
      SSL_set_shutdown(peer_session_->ssl(), SSL_SENT_SHUTDOWN);
      SSL_set_session(own_session_->ssl(), SSL_get_session(peer_session_->ssl()));
    }
    peer_session_ = TlsContext::Create(options_).value().CreateServerSession();
    SSL_set_tlsext_max_fragment_length(own_session_->ssl(), max_fragment_length_);
    if (GetParam()) std::swap(own_session_, peer_session_);
    auto own_end = std::make_unique<MemoryConnection>(own_input_, peer_input_, random_);
    auto peer_end = std::make_unique<MemoryConnection>(peer_input_, own_input_, random_);
    const auto advance = [](TlsSession& session, Connection& end, std::string& output) {
      while (session.ReceiveCiphertext(end).value() > 0) {
      }
      const bool is_complete = session.AdvanceHandshake().value();
      output += session.TakeOutput();
      return is_complete;
    };
    for (bool is_own_complete = false, is_peer_complete = false; !is_own_complete || !is_peer_complete;) {
      is_own_complete = is_own_complete || advance(*own_session_, *own_end, peer_input_);
      is_peer_complete = is_peer_complete || advance(*peer_session_, *peer_end, own_input_);
    }
    if (auto options = own_session_->ExportRecordOptions()) {
      options->max_records_per_key = max_records_per_key_;
      own_states_ = {options->read_state, options->write_state};
      own_ = CreateTlsRecordConnection(runtime().loop, std::move(own_end), std::move(*options));
    } else {
      ASSERT_NE(max_fragment_length_, TLSEXT_max_fragment_length_DISABLED);
      own_ = CreateOpenSslConnection(runtime().loop, own_session_, std::move(own_end));
    }
    peer_ = CreateOpenSslConnection(runtime().loop, peer_session_, std::move(peer_end));
  }

  void ExpectTransfer(Connection& sender, Connection& receiver, size_t length) {
    std::vector<uint8_t> expected(length);
    std::ranges::generate(expected, std::ref(random_));
    std::vector<uint8_t> actual(length);
    ByteSpan unsent = expected;
    MutableByteSpan unfilled = actual;
    for (int step = 0; step < 10'000 && !unfilled.empty(); ++step) {
      unsent = unsent.subspan(
          sender.Write(std::array{unsent.first(unsent.size() / 3), unsent.subspan(unsent.size() / 3)}).value());
      const auto part = unfilled.first(std::min(unfilled.size(), 1 + (random_() % 70'000)));
      unfilled = unfilled.subspan(
          receiver.Read(std::array{part.first(part.size() / 3), part.subspan(part.size() / 3)}).value());
    }
    EXPECT_TRUE(actual == expected) << length;
  }

  void ExpectTransfers() {
    for (const size_t length : {1, 15, 16383, 16384, 16385, 1'000'000}) {
      ExpectTransfer(*own_, *peer_, length);
      ExpectTransfer(*peer_, *own_, length);
    }
  }

  static Result<size_t> ReadBytes(Connection& connection) {
    std::array<uint8_t, 100> storage{};
    return connection.Read(std::array{MutableByteSpan(storage)});
  }
  Result<size_t> ReadOwn() { return ReadBytes(*own_); }
  static std::string ReadUntilError(Connection& connection) {
    for (int i = 0; i < 10'000; ++i) {
      if (const auto count = ReadBytes(connection); !count) return count.error().message;
    }
    return "no error";
  }

  uint64_t max_records_per_key_ = 50;
  uint8_t max_fragment_length_ = TLSEXT_max_fragment_length_DISABLED;
  std::mt19937 random_{1};  // NOLINT(cert-msc*): a seeded test.
  TlsOptions options_ = CreateTestCertificate();
  TlsContext client_context_ = TlsContext::Create(options_).value();
  std::array<TlsTrafficState, 2> own_states_;  // For reading and writing, after the handshake.
  std::string own_input_;
  std::string peer_input_;
  std::shared_ptr<TlsSession> own_session_;
  std::shared_ptr<TlsSession> peer_session_;
  std::unique_ptr<Connection> own_;
  std::unique_ptr<Connection> peer_;
};

TEST_P(TlsRecordTest, InteroperatesThroughPaddingAndKeyUpdates) {
  ExpectTransfers();
  SSL_set_block_padding(peer_session_->ssl(), 512);
  for (const int update_type : {SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_NOT_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_session_->ssl(), update_type), 1);
    ExpectTransfer(*peer_, *own_, 1);
    ExpectTransfers();
  }
}

TEST_P(TlsRecordTest, ResumesRepeatedlyWithARestartedServer) {
  for (const int expected_reuse : {0, 1, 1}) {
    EXPECT_EQ(SSL_session_reused(own_session_->ssl()), expected_reuse);
    ExpectTransfers();
    Connect();
  }
}

TEST_P(TlsRecordTest, VerifiesTheServerAgainAfterAReload) {
  ExpectTransfers();
  ASSERT_TRUE(client_context_.ReloadFiles(options_, runtime().loop.GetWallTime()));
  peer_session_.reset();
  Connect();
  EXPECT_EQ(SSL_session_reused(own_session_->ssl()), 0);
}

TEST_P(TlsRecordTest, DeliversNothingOfAnAlteredRecord) {
  for (size_t index = 0; index < 4 + kTlsRecordOverhead; ++index) {
    ExpectTransfer(*peer_, *own_, 1);
    ASSERT_EQ(peer_->Write(std::array{AsBytes("text")}), 4U);
    own_input_.at(index) ^= 1;
    own_input_.append(1000, 0);
    EXPECT_FALSE(ReadOwn()) << index;
    Connect();
  }
}

TEST_P(TlsRecordTest, RejectsAReplayedRecord) {
  ExpectTransfer(*peer_, *own_, 1);
  ASSERT_EQ(peer_->Write(std::array{AsBytes("text")}), 4U);
  own_input_ += own_input_;
  EXPECT_EQ(ReadOwn(), 4U);
  EXPECT_THAT(ReadOwn().error().message, testing::HasSubstr("authentication"));
}

TEST_P(TlsRecordTest, ReportsCloseNotify) {
  peer_.reset();
  EXPECT_THAT(ReadOwn().error().message, testing::HasSubstr("closed"));
}

TEST_P(TlsRecordTest, SendsCloseNotify) {
  ExpectTransfers();
  own_.reset();
  EXPECT_FALSE(ReadBytes(*peer_));
  EXPECT_NE(SSL_get_shutdown(peer_session_->ssl()) & SSL_RECEIVED_SHUTDOWN, 0);
  EXPECT_THAT(ReadBytes(*peer_).error().message, testing::HasSubstr("closed"));
}

TEST_P(TlsRecordTest, SendsNoAlertInsideAnIncompleteWrite) {
  const Buffer data = Buffer::AllocateZeroed(10'000'000);
  ASSERT_LT(own_->Write(std::array{data.span()}).value(), data.size());
  const size_t written_length = peer_input_.size();
  own_.reset();
  EXPECT_EQ(peer_input_.size(), written_length);
}

TEST_P(TlsRecordTest, SendsAnAlertForAnAlteredRecord) {
  ASSERT_EQ(peer_->Write(std::array{AsBytes("text")}), 4U);
  own_input_.back() ^= 1;
  EXPECT_FALSE(ReadOwn());
  own_.reset();
  EXPECT_THAT(ReadBytes(*peer_).error().message, testing::HasSubstr("bad record mac"));
}

TEST_P(TlsRecordTest, RejectsApplicationDataInsideAHandshakeMessage) {
  own_input_.clear();
  own_ = CreateTlsRecordConnection(runtime().loop, std::make_unique<MemoryConnection>(own_input_, peer_input_, random_),
                                   {});
  TlsRecordCipher cipher({});
  for (const TlsContentType type : {TlsContentType::kHandshake, TlsContentType::kApplicationData}) {
    std::array<uint8_t, 1 + kTlsRecordOverhead> record{};
    cipher.SealRecord({type, AsBytes("\x18")}, record);
    own_input_ += AsText(record);
  }
  EXPECT_THAT(ReadOwn().error().message, testing::HasSubstr("interrupts"));
}

TEST_P(TlsRecordTest, EndsAFloodOfKeyUpdates) {
  ExpectTransfers();
  for (int i = 0; i < 1000; ++i) {
    ASSERT_EQ(SSL_key_update(peer_session_->ssl(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    ASSERT_EQ(peer_->Write(std::array{AsBytes("a")}), 1U);
  }
  EXPECT_THAT(ReadUntilError(*own_), testing::HasSubstr("too many handshake messages"));
}

TEST_P(TlsRecordTest, EndsAFloodOfKeyUpdatesInOpenSslsRecordLayer) {
  max_records_per_key_ = 0;
  Connect();
  for (int i = 0; i < 1000; ++i) ASSERT_EQ(own_->Write(std::array{AsBytes("a")}), 1U);
  EXPECT_THAT(ReadUntilError(*peer_), testing::HasSubstr("too many handshake messages"));
}

// OpenSSL limits only consecutive empty records, so each is followed by one with data.
TEST_P(TlsRecordTest, EndsAFloodOfEmptyRecordsInBothRecordLayers) {
  const auto append_records = [](const TlsTrafficState& state, std::string_view first_content, std::string& input) {
    TlsRecordCipher cipher(state);
    for (int i = 0; i < 2000; ++i) {
      std::array<uint8_t, 1 + kTlsRecordOverhead> record{};
      const TlsContent content{TlsContentType::kApplicationData, AsBytes(i % 2 == 0 ? first_content : "a")};
      input += AsText(ByteSpan(record).first(cipher.SealRecord(content, record)));
    }
  };
  for (const auto& [content, expected_error] : {std::pair("a", "no error"), {"", "empty records"}}) {
    Connect();
    // A server's first record is the ticket of a new session.
    if (!GetParam() && SSL_session_reused(own_session_->ssl()) == 0) ++own_states_[0].sequence_number;
    append_records(own_states_[0], content, own_input_);
    append_records(own_states_[1], content, peer_input_);
    EXPECT_THAT(ReadUntilError(*own_), testing::HasSubstr(expected_error));
    EXPECT_THAT(ReadUntilError(*peer_), testing::HasSubstr(expected_error));
  }
}

TEST_P(TlsRecordTest, ReturnsFromAReadDuringAFloodOfPadding) {
  ExpectTransfers();
  SSL_set_block_padding(peer_session_->ssl(), kMaxTlsContentLength);
  size_t sent_count = 0;
  for (; own_input_.size() < kFloodLength; ++sent_count) {
    while (peer_->Write(std::array{AsBytes("a")}).value() == 0) {
    }
  }
  size_t received_count = ReadOwn().value();
  EXPECT_GT(own_input_.size(), kFloodLength - 100'000);
  for (int i = 0; i < 10'000; ++i) received_count += ReadOwn().value();
  EXPECT_EQ(received_count, sent_count);
}

TEST_P(TlsRecordTest, LeavesANegotiatedFragmentLengthToOpenSsl) {
  max_fragment_length_ = TLSEXT_max_fragment_length_512;
  peer_session_.reset();
  client_context_ = TlsContext::Create(options_).value();
  Connect();
  ExpectTransfers();
}

INSTANTIATE_TEST_SUITE_P(Roles, TlsRecordTest, testing::Bool());

}  // namespace
}  // namespace stripecast
