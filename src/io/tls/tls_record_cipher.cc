#include "io/tls/tls_record_cipher.h"

#define LINUX  // NOLINT(*-macro-usage): intel-ipsec-mb aligns gcm_key_data only if this is defined.
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace stripecast {
namespace {

// Twice the 48 blocks that the VAES code handles at once.
constexpr size_t kStepLength = 1536;

// A unit is too long for the L2 cache, and the cipher's loop too long for the processor to load ahead of it. A prefetch
// never faults, so it may pass the end of the content, where the next record usually begins.
void PrefetchStep(const uint8_t* source) {
  constexpr size_t kDistance = 4 * kStepLength;
  constexpr size_t kCacheLineLength = 64;
  const uintptr_t start = reinterpret_cast<uintptr_t>(source) + kDistance;
  for (uintptr_t address = start; address < start + kStepLength; address += kCacheLineLength)
    __builtin_prefetch(reinterpret_cast<const void*>(address), 0, 2);  // NOLINT(performance-no-int-to-ptr)
}

// The AES-GCM functions use only its function table, so threads may share it.
IMB_MGR* GetManager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

using MacContext = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

MacContext CreateMacContext() {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  MacContext context(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0), OSSL_PARAM_construct_end()};
  EVP_MAC_CTX_set_params(context.get(), parameters.data());
  return context;
}

// HKDF-Expand-Label with an empty context, for an `output` of at most one hash.
void ExpandLabel(ByteSpan secret, std::string_view label, MutableByteSpan output) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input = std::string{0, static_cast<char>(output.size()), static_cast<char>(full_label.size())} +
                            full_label + std::string{0, 1};
  std::array<uint8_t, EVP_MAX_MD_SIZE> block{};
  // Fetching the algorithms costs several times as much as the hash, so each thread keeps a context.
  thread_local const MacContext kContext = CreateMacContext();
  if (EVP_MAC_init(kContext.get(), secret.data(), secret.size(), nullptr) != 1 ||
      EVP_MAC_update(kContext.get(), AsBytes(input).data(), input.size()) != 1 ||
      EVP_MAC_final(kContext.get(), block.data(), nullptr, block.size()) != 1)
    throw std::bad_alloc();
  std::copy_n(block.begin(), output.size(), output.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

}  // namespace

TlsRecordCipher::TlsRecordCipher(const TlsTrafficState& state) : state_(state), key_(std::make_unique<gcm_key_data>()) {
  DeriveKey();
}

TlsRecordCipher::~TlsRecordCipher() {
  OPENSSL_cleanse(state_.secret.data(), state_.secret.size());
  OPENSSL_cleanse(key_.get(), sizeof *key_);
}

bool TlsRecordCipher::IsSupported() { return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul"); }

size_t TlsRecordCipher::SealRecord(const TlsContent& content, MutableByteSpan output) {
  const size_t length = content.bytes.size();
  const auto type = std::to_underlying(content.type);
  output[0] = std::to_underlying(TlsContentType::kApplicationData);
  output[1] = output[2] = 3;
  boost::endian::store_big_u16(&output[3], length + kTlsRecordOverhead - kTlsHeaderLength);
  const MutableByteSpan body = output.subspan(kTlsHeaderLength);
  const IMB_MGR* manager = GetManager();
  gcm_context_data context{};
  IMB_AES128_GCM_INIT(manager, key_.get(), &context, TakeNonce().data(), output.data(), kTlsHeaderLength);
  for (size_t offset = 0; offset < length; offset += kStepLength) {
    const uint8_t* const source = &content.bytes[offset];
    if (length > kStepLength) PrefetchStep(source);
    IMB_AES128_GCM_ENC_UPDATE(manager, key_.get(), &context, &body[offset], source,
                              std::min(kStepLength, length - offset));
  }
  IMB_AES128_GCM_ENC_UPDATE(manager, key_.get(), &context, &body[length], &type, 1);
  IMB_AES128_GCM_ENC_FINALIZE(manager, key_.get(), &context, &body[length + 1], kTlsTagLength);
  return length + kTlsRecordOverhead;
}

Result<TlsContent> TlsRecordCipher::OpenRecord(ByteSpan record, MutableByteSpan output) {
  size_t length = record.size() - kTlsRecordOverhead;
  const ByteSpan body = record.subspan(kTlsHeaderLength);
  uint8_t type = 0;
  std::array<uint8_t, kTlsTagLength> tag{};
  const IMB_MGR* manager = GetManager();
  gcm_context_data context{};
  IMB_AES128_GCM_INIT(manager, key_.get(), &context, TakeNonce().data(), record.data(), kTlsHeaderLength);
  IMB_AES128_GCM_DEC_UPDATE(manager, key_.get(), &context, output.data(), body.data(), length);
  IMB_AES128_GCM_DEC_UPDATE(manager, key_.get(), &context, &type, &body[length], 1);
  IMB_AES128_GCM_DEC_FINALIZE(manager, key_.get(), &context, tag.data(), tag.size());
  if (CRYPTO_memcmp(tag.data(), &body[length + 1], tag.size()) != 0) {
    return MakeError(ErrorCode::kUnavailable, "TLS: a record has failed its authentication");
  }
  while (type == 0 && length > 0) type = output[--length];  // The content type precedes any padding.
  return TlsContent{TlsContentType{type}, output.first(length)};
}

void TlsRecordCipher::UpdateKey() {
  ExpandLabel(state_.secret, "traffic upd", state_.secret);
  state_.sequence_number = 0;
  DeriveKey();
}

void TlsRecordCipher::DeriveKey() {
  std::array<uint8_t, 16> key{};
  ExpandLabel(state_.secret, "key", key);
  ExpandLabel(state_.secret, "iv", initial_nonce_);
  IMB_AES128_GCM_PRE(GetManager(), key.data(), key_.get());
  OPENSSL_cleanse(key.data(), key.size());
}

TlsRecordCipher::Nonce TlsRecordCipher::TakeNonce() {
  Nonce nonce = initial_nonce_;
  uint8_t* const suffix = &nonce[nonce.size() - sizeof(uint64_t)];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ state_.sequence_number++);
  return nonce;
}

}  // namespace stripecast
