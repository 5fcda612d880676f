#include "base/sha256.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>

namespace stripecast {

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) { EVP_DigestInit(context_.get(), EVP_sha256()); }

void Sha256::Update(ByteSpan bytes) { EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()); }

std::string Sha256::FinishDigest() {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  EVP_DigestFinal(context_.get(), digest.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string ComputeSha256(ByteSpan bytes) {
  Sha256 sha256;
  sha256.Update(bytes);
  return sha256.FinishDigest();
}

}  // namespace stripecast
