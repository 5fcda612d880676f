#include <random>

#include "base/checksum.h"
#include "io/net/connection_wrapper.h"
#include "io/tls/tls_record_connection.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/simulation/runtime/simulated_process.h"

namespace stripecast {
namespace {

// What a peer that has the traffic secret sends.
struct PeerStream {
  std::string ciphertext;
  std::string application_data;  // Of the records before the first forged byte.
  bool is_valid = true;          // It has only application data and key updates.
};

// Each step of `script` is a command byte, a length byte, and that many bytes of content.
PeerStream BuildStream(ByteSpan script) {
  PeerStream stream;
  TlsRecordCipher cipher({});
  bool is_forged = false;
  const auto append_record = [&](TlsContentType type, ByteSpan content) {
    std::vector<uint8_t> record(content.size() + kTlsRecordOverhead);
    stream.ciphertext += AsText(ByteSpan(record).first(cipher.SealRecord({type, content}, record)));
  };
  for (int step = 0; step < 64 && script.size() >= 2; ++step) {
    const uint8_t command = script[0];
    std::string content(AsText(script.subspan(2, std::min<size_t>(script[1], script.size() - 2))));
    script = script.subspan(2 + content.size());
    if (command & 0x80) content.resize(kMaxTlsContentLength - content.size(), static_cast<char>(step));
    switch (command % 4) {
      case 0:
        append_record(TlsContentType::kApplicationData, AsBytes(content));
        if (!is_forged) stream.application_data += content;
        if (content.empty()) stream.is_valid = false;  // Empty records are limited.
        break;
      case 1: {  // A KeyUpdate, which may request one. These are limited too.
        const std::array<uint8_t, 5> message{24, 0, 0, 1, static_cast<uint8_t>(command >> 2 & 1)};
        append_record(TlsContentType::kHandshake, message);
        cipher.UpdateKey();
        if (step > 2) stream.is_valid = false;
        break;
      }
      case 2:
        append_record(command & 4 ? TlsContentType::kAlert : TlsContentType::kHandshake, AsBytes(content));
        stream.is_valid = false;
        break;
      default:
        stream.ciphertext += content;
        is_forged = is_forged || !content.empty();
        stream.is_valid = false;
    }
  }
  return stream;
}

size_t GenerateLength(std::mt19937_64& random) { return 1 + (random() % (random() % 2 == 0 ? 32 : 70'000)); }

// Delivers `input` in reads of pseudorandom lengths, then fails. It discards its output.
class InputConnection final : public ConnectionWrapper {
 public:
  InputConnection(ByteSpan input, std::mt19937_64& random)
      : ConnectionWrapper(nullptr), input_(input), random_(random) {}

  Result<size_t> Read(std::span<const MutableByteSpan> destinations) override {
    if (input_.empty()) return MakeError(ErrorCode::kUnavailable, "the peer closed the connection");
    const size_t count = std::min({destinations[0].size(), input_.size(), GenerateLength(random_)});
    std::copy_n(input_.begin(), count, destinations[0].begin());
    input_ = input_.subspan(count);
    return count;
  }
  Result<size_t> Write(std::span<const ByteSpan> sources) override { return sources[0].size(); }

 private:
  ByteSpan input_;
  std::mt19937_64& random_;
};

}  // namespace

// The record layer returns a prefix of the authentic application data, and all of it if the stream is valid.
void TestInput(ByteSpan input) {
  const PeerStream stream = BuildStream(input);
  std::mt19937_64 random(ComputeChecksum(input));
  SimulatedWorld world;
  SimulatedProcess process(world, "host");
  const size_t initial_length = std::min<size_t>(random() % 64, stream.ciphertext.size());
  TlsRecordOptions options{.initial_input = stream.ciphertext.substr(0, initial_length)};
  if (random() % 2 == 0) options.on_ticket_record = [](ByteSpan) {};
  const auto connection = CreateTlsRecordConnection(
      process.loop(), std::make_unique<InputConnection>(AsBytes(stream.ciphertext).subspan(initial_length), random),
      std::move(options));

  std::string received;
  for (size_t read_count = 0;; ++read_count) {
    CheckProperty(read_count <= 2 * stream.ciphertext.size() + 64);
    // Separate allocations let the sanitizer see a write past either destination.
    std::vector<uint8_t> first(GenerateLength(random));
    std::vector<uint8_t> second(GenerateLength(random));
    const auto count = connection->Read(std::array{MutableByteSpan(first), MutableByteSpan(second)});
    if (!count) break;
    first.insert(first.end(), second.begin(), second.end());
    CheckProperty(*count <= first.size());
    received += AsText(ByteSpan(first).first(*count));
  }
  CheckProperty(stream.application_data.starts_with(received));
  CheckProperty(!stream.is_valid || received == stream.application_data);
}

}  // namespace stripecast
