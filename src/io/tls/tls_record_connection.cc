#include "io/tls/tls_record_connection.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <atomic>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <optional>

#include "io/net/connection_wrapper.h"
#include "io/tls/tls_input_limits.h"
#include "io/tls/tls_record_writer.h"

namespace stripecast {
namespace {

constexpr size_t kMaxRecordLength = kMaxTlsContentLength + kTlsRecordOverhead;

constexpr uint8_t kNewSessionTicketType = 4;
constexpr size_t kMessageHeaderLength = 4;
constexpr size_t kMaxMessageLength = size_t{16} << 10;
constexpr std::string_view kKeyUpdate{"\x18\0\0\1\0", 5};
constexpr std::string_view kKeyUpdateWithRequest{"\x18\0\0\1\1", 5};

class RecordReader {
 public:
  RecordReader(EventLoop& loop, TlsRecordOptions& options)
      : loop_(loop),
        message_budget_(loop.Now()),
        cipher_(options.read_state),
        ciphertext_(std::move(options.initial_input)),
        on_ticket_record_(std::move(options.on_ticket_record)) {}

  Result<size_t> Read(Connection& connection, std::span<const MutableByteSpan> destinations) {
    size_t room = 0;
    for (const MutableByteSpan destination : destinations) room += destination.size();
    size_t total_count = 0;
    ByteSpan input = AsBytes(ciphertext_);
    const size_t max_received_length = GetMaxCiphertextPerRead(destinations);
    size_t received_length = 0;
    bool may_receive = true;
    for (MutableByteSpan destination : destinations) {
      while (!destination.empty() && status_ && (HasInput(input) || may_receive)) {
        if (!HasInput(input)) {
          const size_t partial_length = input.size();
          const bool is_batch_full = ReceiveBatch(connection, room - total_count, input);
          received_length += input.size() - partial_length;
          may_receive = is_batch_full && received_length < max_received_length;
          continue;
        }
        const size_t count = plaintext_.empty() ? OpenRecord(input, destination) : TakePlaintext(destination);
        destination = destination.subspan(count);
        total_count += count;
      }
    }
    if (input.data() != AsBytes(ciphertext_).data()) std::string(AsText(input)).swap(ciphertext_);
    if (!status_ && total_count == 0) return ForwardError(status_);
    return total_count;
  }

  [[nodiscard]] bool IsReadable() const { return !status_ || HasInput(AsBytes(ciphertext_)); }
  // The alert with which to end the connection; absent if the peer has ended it abruptly or with an error.
  [[nodiscard]] std::optional<uint8_t> final_alert() const { return final_alert_; }
  // Returns whether the peer has asked for a key update since the last call. Thread-safe.
  bool TakeUpdateRequest() { return is_update_requested_.exchange(false); }

 private:
  // Returns kTlsHeaderLength for a length out of range, so that such a record fails at once.
  static size_t GetRecordLength(ByteSpan input) {
    const size_t length = kTlsHeaderLength + boost::endian::load_big_u16(&input[3]);
    return length < kTlsRecordOverhead || length > kMaxRecordLength ? kTlsHeaderLength : length;
  }

  [[nodiscard]] bool HasInput(ByteSpan input) const {
    return !plaintext_.empty() || (input.size() >= kTlsHeaderLength && input.size() >= GetRecordLength(input));
  }

  // Extends the partial record `input` by about `room` bytes, and returns whether more may be available.
  bool ReceiveBatch(Connection& connection, size_t room, ByteSpan& input) {
    const MutableByteSpan batch =
        GetTlsBatchBuffer().first(std::min(GetTlsBatchBuffer().size(), room + kMaxRecordLength));
    std::memmove(batch.data(), input.data(), input.size());
    const auto count = connection.Read(std::array{batch.subspan(input.size())});
    if (!count) Fail(count.error(), std::nullopt);
    input = batch.first(input.size() + count.value_or(0));
    return input.size() == batch.size();
  }

  // Removes the first record from `input`, and returns how many bytes it has added to `destination`.
  size_t OpenRecord(ByteSpan& input, MutableByteSpan destination) {
    const ByteSpan record = input.first(GetRecordLength(input));
    input = input.subspan(record.size());
    if (record.size() < kTlsRecordOverhead) return Fail("a record has an invalid length", SSL_AD_DECODE_ERROR);
    const size_t max_length = record.size() - kTlsRecordOverhead;
    Buffer overflow = max_length > destination.size() ? Buffer::Allocate(max_length) : Buffer();
    const auto content = cipher_.OpenRecord(record, overflow.empty() ? destination : overflow.mutable_span());
    if (!content) return Fail(content.error(), SSL_AD_BAD_RECORD_MAC);
    if (!messages_.empty() && content->type != TlsContentType::kHandshake) {
      return Fail("another record interrupts a handshake message", SSL_AD_UNEXPECTED_MESSAGE);
    }
    switch (content->type) {
      case TlsContentType::kApplicationData:
        on_ticket_record_ = nullptr;
        if (content->bytes.empty() && !message_budget_.TryCharge(1, loop_.Now())) {
          return Fail(PostHandshakeBudget::kErrorMessage, SSL_AD_UNEXPECTED_MESSAGE);
        }
        if (overflow.empty()) return content->bytes.size();
        plaintext_ = overflow.Slice(0, content->bytes.size());
        return 0;
      case TlsContentType::kHandshake:
        if (on_ticket_record_) on_ticket_record_(record);
        return HandleMessages(content->bytes);
      case TlsContentType::kAlert:
        return HandleAlert(content->bytes);
    }
    return Fail("a record has an unknown content type", SSL_AD_UNEXPECTED_MESSAGE);
  }

  size_t HandleAlert(ByteSpan alert) {
    if (alert.size() != 2) return Fail("an alert has an invalid length", SSL_AD_DECODE_ERROR);
    if (alert[1] == SSL_AD_CLOSE_NOTIFY) return Fail("the peer closed the connection", SSL_AD_CLOSE_NOTIFY);
    return Fail(fmt::format("the peer sent the alert \"{}\"", SSL_alert_desc_string_long(alert[1])), std::nullopt);
  }

  size_t TakePlaintext(MutableByteSpan destination) {
    const size_t count = std::min(destination.size(), plaintext_.size());
    std::copy_n(plaintext_.span().begin(), count, destination.begin());
    plaintext_ = count == plaintext_.size() ? Buffer() : plaintext_.Slice(count, plaintext_.size() - count);
    return count;
  }

  size_t HandleMessages(ByteSpan bytes) {
    if (bytes.empty()) return Fail("a handshake record is empty", SSL_AD_UNEXPECTED_MESSAGE);
    messages_ += AsText(bytes);
    while (messages_.size() >= kMessageHeaderLength) {
      const size_t length = kMessageHeaderLength + boost::endian::load_big_u24(&AsBytes(messages_)[1]);
      if (length > kMaxMessageLength) return Fail("a handshake message is too long", SSL_AD_DECODE_ERROR);
      if (messages_.size() < length) break;
      if (!message_budget_.TryCharge(1, loop_.Now())) {
        return Fail(PostHandshakeBudget::kErrorMessage, SSL_AD_UNEXPECTED_MESSAGE);
      }
      // A key update must end its record.
      if (messages_ == kKeyUpdate || messages_ == kKeyUpdateWithRequest) {
        cipher_.UpdateKey();
        on_ticket_record_ = nullptr;
        if (messages_ == kKeyUpdateWithRequest) is_update_requested_ = true;
      } else if (messages_.front() != kNewSessionTicketType) {
        return Fail("unexpected message after the handshake", SSL_AD_UNEXPECTED_MESSAGE);
      }
      messages_.erase(0, length);
    }
    messages_.shrink_to_fit();
    return 0;
  }

  // Both return a byte count of 0.
  size_t Fail(std::string_view reason, std::optional<uint8_t> alert) {
    return Fail(MakeError(ErrorCode::kUnavailable, "TLS: {}", reason).error(), alert);
  }
  size_t Fail(const Error& error, std::optional<uint8_t> alert) {
    status_ = std::unexpected(error);
    final_alert_ = alert;
    return 0;
  }

  EventLoop& loop_;
  PostHandshakeBudget message_budget_;
  TlsRecordCipher cipher_;
  std::string ciphertext_;
  Buffer plaintext_;      // Of a record that did not fit in its destination.
  std::string messages_;  // An incomplete handshake message.
  Result<> status_;
  std::optional<uint8_t> final_alert_ = SSL_AD_CLOSE_NOTIFY;
  Callback<ByteSpan> on_ticket_record_;
  std::atomic<bool> is_update_requested_ = false;
};

class TlsRecordConnection final : public ConnectionWrapper {
 public:
  TlsRecordConnection(EventLoop& loop, std::unique_ptr<Connection> connection, TlsRecordOptions options)
      : ConnectionWrapper(std::move(connection)),
        loop_(loop),
        reader_(loop, options),
        write_cipher_(options.write_state),
        max_records_per_key_(options.max_records_per_key) {}

  ~TlsRecordConnection() override {
    const std::optional<uint8_t> description = reader_.final_alert();
    if (!description || !writer_.IsFlushed()) return;
    const uint8_t level = *description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
    const std::array<uint8_t, 2> alert{level, *description};
    std::array<uint8_t, sizeof alert + kTlsRecordOverhead> record{};
    write_cipher_.SealRecord({TlsContentType::kAlert, alert}, record);
    std::ignore = inner()->Write(std::array{ByteSpan(record)});
  }

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    return reader_.Read(*inner(), destinations);
  }

  Result<size_t> Write(std::span<const ByteSpan> sources) override {
    return writer_.Write(*inner(), sources, [this](ByteSpan content, MutableByteSpan output) {
      size_t length = 0;
      if (reader_.TakeUpdateRequest() || write_cipher_.sequence_number() >= max_records_per_key_) {
        length = write_cipher_.SealRecord({TlsContentType::kHandshake, AsBytes(kKeyUpdate)}, output);
        write_cipher_.UpdateKey();
      }
      return length + write_cipher_.SealRecord({TlsContentType::kApplicationData, content}, output.subspan(length));
    });
  }

  void WaitReadable(Callback<> on_ready) override {
    if (!reader_.IsReadable()) return inner()->WaitReadable(std::move(on_ready));
    loop_.Post(lifetime_.Bind(std::move(on_ready)));
  }

 private:
  EventLoop& loop_;
  RecordReader reader_;
  TlsRecordWriter writer_;
  TlsRecordCipher write_cipher_;
  uint64_t max_records_per_key_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Connection> CreateTlsRecordConnection(EventLoop& loop, std::unique_ptr<Connection> connection,
                                                      TlsRecordOptions options) {
  return std::make_unique<TlsRecordConnection>(loop, std::move(connection), std::move(options));
}

}  // namespace stripecast
