#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/buffer.h"

namespace stripecast {

// Incremental SHA-256. Digests are 64 lowercase hexadecimal digits everywhere in the system.
class Sha256 {
 public:
  Sha256();
  void Update(ByteSpan bytes);
  // Call at most once.
  [[nodiscard]] std::string FinishDigest();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

std::string ComputeSha256(ByteSpan bytes);

}  // namespace stripecast
