#include "auth/key_ring.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>
#include <stdexcept>
#include <utility>

#include "base/buffer.h"

namespace stripecast {
namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kKeyLength = 32;

std::string GenerateRandomBytes(size_t length) {
  std::string bytes(length, '\0');
  if (RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(length)) != 1) {
    throw std::runtime_error("cannot generate a key: RAND_bytes failed");
  }
  return bytes;
}

// OpenSSL's HMAC() looks up its algorithms in each call, which takes longer than the hash of a ticket.
std::string ComputeHmac(std::string_view key, std::string_view input) {
  thread_local const auto context = [] {
    const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
    std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> created(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
    std::string digest = "SHA256";
    const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                OSSL_PARAM_construct_end()};
    EVP_MAC_CTX_set_params(created.get(), parameters.data());
    return created;
  }();
  // Without a key, the context starts from the hashes of its last one, which saves two blocks and their setup.
  thread_local std::string last_key;
  const bool has_key =
      !key.empty() && key.size() == last_key.size() && CRYPTO_memcmp(key.data(), last_key.data(), key.size()) == 0;
  last_key.clear();
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  if (EVP_MAC_init(context.get(), has_key ? nullptr : AsBytes(key).data(), has_key ? 0 : key.size(), nullptr) != 1 ||
      EVP_MAC_update(context.get(), AsBytes(input).data(), input.size()) != 1 ||
      EVP_MAC_final(context.get(), reinterpret_cast<uint8_t*>(signature.data()), nullptr, signature.size()) != 1) {
    throw std::runtime_error("cannot sign a credential: OpenSSL's HMAC has failed");
  }
  last_key = key;
  return signature;
}

// `text` is the key's id and the encoded payload.
std::string ComputeSignature(const std::string& key, std::string_view purpose, std::string_view text) {
  return absl::WebSafeBase64Escape(ComputeHmac(key, std::string(purpose).append(".").append(text)));
}

std::string SignWithKey(uint32_t key_id, const std::string& key, std::string_view purpose, std::string_view payload) {
  const std::string text = fmt::format("{}.{}", key_id, absl::WebSafeBase64Escape(std::string(payload)));
  return text + "." + ComputeSignature(key, purpose, text);
}

void InsertKey(uint32_t key_id, const std::string& secret, KeyRing& ring) {
  ring.keys[key_id] = {secret,
                       ring.scope == KeyScope::kGateway ? secret : SignWithKey(key_id, secret, "derived key", "")};
}

const std::string& GetSecret(const KeyRing& ring, uint32_t key_id, KeyScope scope) {
  const KeyRing::Key& key = ring.keys.at(key_id);
  return scope == KeyScope::kGateway ? key.gateway_secret : key.secret;
}

std::string DeriveEtcdPassword(const std::pair<const uint32_t, KeyRing::Key>& key) {
  return SignWithKey(key.first, key.second.secret, "etcd password", "");
}

struct SignedText {
  uint32_t key_id = 0;
  std::string payload;
  std::string_view text;  // The part that the signature covers.
  std::string_view signature;
};

Result<SignedText> ParseSignedText(std::string_view signed_text) {
  const std::vector<absl::string_view> parts =
      absl::StrSplit(absl::string_view(signed_text.data(), signed_text.size()), absl::MaxSplits('.', 2));
  SignedText parsed;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[0], &parsed.key_id) ||
      !absl::WebSafeBase64Unescape(parts[1], &parsed.payload)) {
    return MakeError(ErrorCode::kUnauthenticated, "the credential is missing or malformed");
  }
  parsed.text = signed_text.substr(0, signed_text.size() - parts[2].size() - 1);
  parsed.signature = signed_text.substr(parsed.text.size() + 1);
  return parsed;
}

}  // namespace

KeyRing KeyRing::Generate() {
  KeyRing ring{.cluster_id = absl::BytesToHexString(GenerateRandomBytes(16))};
  ring.active_key_id = ring.AddKey();
  ring.etcd_password = absl::BytesToHexString(GenerateRandomBytes(kKeyLength));
  return ring;
}

Result<KeyRing> KeyRing::Parse(std::string_view json_text) {
  // The parser's own message would quote the file, which holds secrets.
  const auto json = nlohmann::json::parse(json_text, nullptr, /*allow_exceptions=*/false);
  if (json.is_discarded()) return MakeError(ErrorCode::kInvalidArgument, "the key file is not valid JSON");
  try {
    if (json.at("format_version") != kFormatVersion) {
      return MakeError(ErrorCode::kInvalidArgument, "the key file has format version {}; this release reads version {}",
                       json.at("format_version").dump(), kFormatVersion);
    }
    // The conversion of any other number would truncate it, or be undefined.
    const auto is_key_id = [](const nlohmann::json& value) {
      return value.is_number_unsigned() && std::in_range<uint32_t>(value.get<uint64_t>());
    };
    const auto has_key_id = [&is_key_id](const nlohmann::json& entry) { return is_key_id(entry.at("id")); };
    if (!is_key_id(json.at("active_key_id")) ||
        !std::all_of(json.at("keys").begin(), json.at("keys").end(), has_key_id)) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid key file: a key id is not a 32-bit unsigned integer");
    }
    KeyRing ring{.cluster_id = json.at("cluster_id"), .active_key_id = json.at("active_key_id")};
    if (json.value("is_for_gateways", false)) ring.scope = KeyScope::kGateway;
    ring.etcd_password = json.value("etcd_password", "");
    ring.previous_etcd_passwords = json.value("previous_etcd_passwords", std::vector<std::string>());
    for (const auto& entry : json.at("keys")) {
      const uint32_t key_id = entry.at("id");
      std::string key;
      if (!absl::Base64Unescape(entry.at("secret").get<std::string>(), &key) || key.size() < kKeyLength) {
        return MakeError(ErrorCode::kInvalidArgument, "key {} is not {} or more bytes in base64", key_id, kKeyLength);
      }
      InsertKey(key_id, key, ring);
    }
    if (!ring.keys.contains(ring.active_key_id)) {
      return MakeError(ErrorCode::kInvalidArgument, "the key file lacks its active key {}", ring.active_key_id);
    }
    if (ring.etcd_password.empty() && ring.scope == KeyScope::kCluster) {
      ring.etcd_password = DeriveEtcdPassword(*ring.keys.begin());
    }
    return ring;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid key file: {}", error.what());
  }
}

std::string KeyRing::Serialize() const {
  nlohmann::json json{{"format_version", kFormatVersion}, {"cluster_id", cluster_id}, {"active_key_id", active_key_id}};
  if (scope == KeyScope::kGateway) json["is_for_gateways"] = true;
  if (!etcd_password.empty()) json["etcd_password"] = etcd_password;
  if (!previous_etcd_passwords.empty()) json["previous_etcd_passwords"] = previous_etcd_passwords;
  for (const auto& [key_id, key] : keys) {
    json["keys"].push_back({{"id", key_id}, {"secret", absl::Base64Escape(key.secret)}});
  }
  return json.dump(2) + "\n";
}

uint32_t KeyRing::AddKey() {
  const uint32_t key_id = keys.empty() ? 1 : keys.rbegin()->first + 1;
  InsertKey(key_id, GenerateRandomBytes(kKeyLength), *this);
  return key_id;
}

void KeyRing::RemoveKey(uint32_t key_id) {
  if (keys.erase(key_id) == 0 || keys.empty() || key_id > keys.begin()->first || etcd_password.empty()) return;
  previous_etcd_passwords.insert(previous_etcd_passwords.begin(),
                                 std::exchange(etcd_password, DeriveEtcdPassword(*keys.begin())));
}

std::vector<std::string> KeyRing::ListNextEtcdPasswords() const {
  std::vector<std::string> passwords;
  std::ranges::transform(keys | std::views::drop(1), std::back_inserter(passwords), DeriveEtcdPassword);
  return passwords;
}

KeyRing KeyRing::DeriveGatewayRing() const {
  KeyRing ring = *this;
  ring.scope = KeyScope::kGateway;
  ring.etcd_password.clear();
  ring.previous_etcd_passwords.clear();
  for (auto& [key_id, key] : ring.keys) key.secret = key.gateway_secret;
  return ring;
}

std::string KeyRing::Sign(std::string_view purpose, std::string_view payload, KeyScope credential_scope) const {
  return SignWithKey(active_key_id, GetSecret(*this, active_key_id, credential_scope), purpose, payload);
}

Result<std::string> KeyRing::Verify(std::string_view purpose, std::string_view signed_text,
                                    KeyScope credential_scope) const {
  auto parsed = ParseSignedText(signed_text);
  if (!parsed) return ForwardError(parsed);
  if (!keys.contains(parsed->key_id)) {
    return MakeError(ErrorCode::kUnauthenticated, "the {} is signed with unknown key {}", purpose, parsed->key_id);
  }
  // The signature covers the encoded text, and is compared in its encoding, so other encodings of the same bytes fail.
  const std::string expected =
      ComputeSignature(GetSecret(*this, parsed->key_id, credential_scope), purpose, parsed->text);
  if (expected.size() != parsed->signature.size() ||
      CRYPTO_memcmp(expected.data(), parsed->signature.data(), expected.size()) != 0) {
    return MakeError(ErrorCode::kUnauthenticated, "the {} has an invalid signature", purpose);
  }
  return std::move(parsed->payload);
}

uint32_t KeyRing::ReadKeyId(std::string_view signed_text) {
  const auto parsed = ParseSignedText(signed_text);
  return parsed ? parsed->key_id : 0;
}

Result<std::string> KeyRing::ReadUnverifiedPayload(std::string_view signed_text) {
  auto parsed = ParseSignedText(signed_text);
  if (!parsed) return ForwardError(parsed);
  return std::move(parsed->payload);
}

}  // namespace stripecast
